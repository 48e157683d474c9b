# Repair remembered copies that were gone

Status: fixed.

Found by: `MonthsSimulationTest.nothingKeepsGrowingInSixteenDays`, in which the instances of `CopyObservations` rose from 4 to between 16 and 24.

## Cause

Repair keeps in mind each copy that a node has and the catalog does not list, a *stray*, as a source of last resort. It forgot one only when an inventory showed it and it could be deleted. So a stray that was gone already stayed until its segment was deleted, or the catalog's leader changed.

Two threads take inventories, one by routine and one for surplus. If both read the same page, the first has the strays forgotten and deleted. The second then finds them new and unverified, and notes them again. In a trace of the failing run, all 15 that were left at the end had been forgotten and noted again. A copy that vanishes with a wiped disk stays likewise.

The fault is older than the failure. The balancer moves small segments by the dozen after a node's absence, and each move makes a stray. We suppose that [parting the coordinators' logs](state-came-to-share-three-disks.md), which leaves more of them, brought it out. But it also depends on the schedule: our first trace read the clock, and that run passed.

Beside the memory, it could mislead: with all listed nodes dead, repair listed the node that no longer had a copy.

## Fix

Each complete inventory of a node now also removes the strays that it does not show. Only those that were known before the node was asked are judged, so a copy that is unlisted meanwhile is kept. A false stray thus lasts until the node's next inventory, at most ten minutes.

| guess or option | verdict |
|---|---|
| Suspects of segments that stay open | Wrong. All that stayed in the trace were strays of sealed segments |
| One inventory of a node at a time | Not built. It cures the race, but not the wiped disk |

**Cost.** One pass over repair's observations for each inventory. There are none in a cluster at rest.

## Test

`UnlistedCopiesTest.oneThatIsGoneIsForgottenAndSoNeverListed` failed without the fix.

## Also seen, and left

- In the first trace, some sealed segments were verified on the node that had died at *every* inventory, until they were trimmed. We believe that their last frame ends in zeros, which `CopyStore.unpaddedSize` takes for padding, but did not confirm it. It costs a read of that copy every ten minutes, and nothing is lost.
- Until the catalog notices a dead node of four, the coordinator takes the logs' exposure for curable, and places them anew up to ten times in vain. With this test's limits that is hours, and with the shipped ones seconds.

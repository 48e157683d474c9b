# On three racks, an append can wait just over a second when a rack loses power

Id: F60. Status: open.

Found by: the file service's simulation, in one of the closing run's thousand fresh seeds (4200773).

## What a user sees

A cluster has three racks, and one loses power. A write then waits 1.08 s, where the simulation allows a second for a fault that should be masked. Nothing is lost.

## What is known

In that seed the rack held a file node and a member of the catalog, and another rack's disk had been failing until a second before.
On three racks [a writer needs the catalog in order to leave a rack](bug-unused-spares-blocked-the-fence.md), so it may have waited for an election. That is a guess: the wait was not traced, and no fix was tried. The limit is unchanged.

## Test

`LeadersRackTest.noAppendWaitsOverASecondWhenTheLeadersRackLosesPower` is marked as a known bug. It cuts the power of the catalog leader's rack up to 40 times under the storage drill's load, for two seconds in every three, with the same limit of one second.

`FileServiceRunTest` still runs seed 4200773, but [the catalog's new records](bug-two-old-disks-look-like-a-shorter-log.md) gave it another schedule, and it passes **with no cure**. We looked for a new test in three ways:

| attempt | result |
|---|---|
| 90 scripted cuts of the leader's rack, most within a second of another fault | The append waited 0.27 to 0.68 s |
| Other seeds with three racks | About ten were read, and the longest wait was 0.89 s. We stopped, since any seed would be lost again with the next change of schedule |
| Repeated cuts under the drill's load, with syncs of 8 ms and three or five members | Of 49 seeds, 44 ended with an append of 1.01 to 1.73 s, all within 19 cuts. That is about one cut in seven |

So the failing disk is not needed, and the wait can be well over 1.08 s. Each of those cuts came a second after another rack's return.

The other five seeds ended first with a fence over its limit of 3 s: four took 3.0 to 3.6 s, and one 12 s. The script does not wait for repair between cuts, and until then a fence may need the rack that is down (`MaskedWaits.excuseFences`).
That is the likely cause, but it was not traced. The test judges only appends.

# An independent test of the cluster's time

A tester who wrote none of the code tried to break [horizons](../decisions/horizons.md) and [anchored clocks](../decisions/anchored-clocks.md). No expired cell came back. Four faults were found by reading, and then staged in virtual time. Each test below failed without its fix.

## One fast clock outvoted four sound ones (C48, narrowed)

Rule 2 believes a clock that leads by as long as it called in vain. One machine of five was cut off ten times for 0.3 s, while its clocks ran at ten times their rate. Every server took each lead, file nodes or not, and none gave it back.
Timestamps ended 24 s ahead, and cells with a limit of 15 s expired 6.5 s early. The design's page had said that such a clock is outvoted after the spell.

The argument was that this looks like a suspension of all the others. It does so only at first: the wall clock of a woken machine is soon put forward, and that of a sound one is not.

| option | verdict |
|---|---|
| Two machines that agree always win | Not built. It would undo the cure of C91 |
| The leader wins only if another's wall clock shows its time, and otherwise loses | Not built. It would be outvoted before a woken machine's wall clock is put right |
| **The same, but the time stays undecided meanwhile** | Taken. On three and on five machines nothing was early or ahead. It cost one cold start or none, and on five machines 2 to 4% of the answers |

It has a price. If all machines but one were suspended, and no wall clock of theirs is put right within about 4 s, there is a cold start, which may leave the time behind. That takes several faulty clocks, and loses nothing.
And by reading, while no coordinator runs to make that cold start, servers that hear such a leader refuse tables with a limit on age.

With two machines the lead is still believed, and such leads add up. The same rule would cure that, but one suspension could then put timestamps behind. Tests: `FastClockTest`, whose `norOneSoundOne` is expected to fail.

## Raising a limit erased young cells (fixed)

A raised limit ended at each server's own reading of the time, which nobody had confirmed. With one of two machines at sixty times its rate, raising a limit from a minute to an hour hid a cell that was a few seconds old, for good.
The latest reading of any server counted for the whole table.

It now ends at the confirmed time. That alone would keep cells that had expired since a stale confirmation. So a server whose confirmed time is over 2 s old says so, and the coordinator asks again. Test: `FastClockTest.aLimitThatIsRaisedMeanwhileHidesNoYoungCell`.

## A coordinator that kept stalling never made its cold start (fixed)

This needed no faulty clock. The wait before a cold start counted only the time between two polls with no gap in it. With a stall between any two polls nothing counted, and no server was ever told the time.
It now counts at every tick. These are the seconds until a server is told the time, with stalls of 0.6 s:

| runs between stalls | `eca08f7b` | before the fix | now |
|---|---|---|---|
| 0.1 s | 4.9 | over 200 | 44.1 |
| 0.2 s | 4.0 | over 200 | 17.6 |
| 0.3 s | 4.5 | 11.7 | 11.7 |
| 0.5 s | 4.4 | 13.2 | 8.8 |

It is still slower than it was. To count the gaps too would let leaps of the clock put the running time ahead. Test: `AnchoredClocksTest.aCoordinatorThatKeepsStallingStillMakesItsColdStart`.

## A cluster that is suspended as a whole stamps in the past (C44, open)

C44 was said to need HDFS, or restarted file nodes. A laptop that sleeps needs neither. Half a minute after waking, timestamps were still behind.
Linux counts a sleep in `CLOCK_BOOTTIME`, so reading that should cure the laptop, though not a virtual machine that its host has stopped. Test: `AnchoredClocksTest.aClusterThatWasSuspendedAsAWholeWakesToTrueTimestamps`, which is expected to fail.

## The arguments that no cure exists

These verdicts come from reading. All of these bugs stay in the README.

| bug | verdict |
|---|---|
| C1, C4, C5, C6: most wall clocks are wrong or away | It holds while they are wrong. But that a *shard* must keep its timestamps ahead afterwards does not follow: the promise is for a row. Rows that were not written meanwhile could get true ones, at the cost of a read before each put |
| C44 | Curable in part, by the kernel's clocks: see above, and the design's own page |
| C48 | Curable in part: above, and by logging the anchors of file nodes. It holds where no second clock answers |
| C91 | "Only an unanswered call tells" is false. The woken machines' wall clocks are put forward, and after a leap nobody else's are. So timestamps could follow them at once. For expiry it holds, as long as no wall clock may age a cell |
| S13 | Curable, as its page says |

## The checks that were carried over

No limit or length was loosened in `RunningTimeTest`, `SlowLinkTest`, `StoppedClocksRun`, `ClusterClockTest`, `ServerClockTest` or `SchemasTest`, and no case went. Two remarks:

- `reportsThatWaitedForABusyCoordinatorDoNotSetTheTimeBack` passed with its bug planted, so that every heartbeat voted as of its arrival. The rig's polls replace those votes, and an unused cluster mends its time at once. A new case beside it catches that bug. The old test was not tried with it.
- Very brief suspensions of one of two machines were made up for by the old rules, and are now a known bug (C91). The design's page says so.

## What held

| trial | result |
|---|---|
| `MixedFaultsRun` with file nodes on the servers' machines. Wrong wall clocks, 30 seeds from 9100, before the fixes. Stops and leaps, 30 from 9200, before and after them | No cell was back or a second early, and no stamp 3 s off. Expiry was up to 106 s late, in runs with cold starts. The run excuses no outage, and we did not trace those |
| The same with fast clocks, 15 seeds from 9300, after the fixes | Seeds 9306 and 9309 were 8.5 s and 3.5 s early. Both have two machines, and were [later traced to C48](../bugs/very-fast-clock-is-believed.md). With more machines the worst was 0.12 s |
| One to three machines: stalls of the coordinator, of a server or of everything, a long pause of everything, restarts behind a slow link | Nothing was back, early or ahead |
| A clock that runs fast in bursts, behind a link that is delayed by 0.1 s | With three or five machines cells were up to 1.7 s early, and stamps 2.3 s ahead. That is within the promised 5 s. With two and no file nodes, stamps were 6.4 s ahead |
| Real processes on one machine, before the fixes: a raised limit and a backfill under it, a split, a merge, compactions, two restarts | Every answer was right |

Full disks were not tried. By reading, the horizon at a step back also goes by an unconfirmed time. Harm would take a fast clock just as most wall clocks are followed back.

# With no coordinator, a server that nobody can confirm refuses tables with a limit on age

Id: S13. Status: open.

Found by: a tester of the cluster's time, with real processes. It is what is left of [S12](restarted-witness-confirmed-nothing.md).

## What a user saw

Requests to tables with a limit on age fail with "the request needs the cluster's time, which could not be confirmed or recorded" while all of this holds:
- No coordinator answers.
- None of the server's witnesses answers with the cluster's time.
- No restarted witness, and no file node of another machine, has a wall clock within 250 ms of the server's time. HDFS shows no clock. If the server was suspended, no right clock agrees with it.

Other tables are served, but for writes if the server has also been paused for over 2 s. Nothing is lost. Start a coordinator.

## Why it stayed at first

Take two runs. In one, the others have just died. In the other, this machine was suspended for an hour, and they are cut off from it. The server sees the same in both, since its own clocks stood still.
If it serves in the first, it serves in the second: it shows cells that have expired, and stamps puts that expire as soon as it hears the others again. So without another machine's clock it must refuse, or be wrong.
Where a clock answers and disagrees, the server cannot tell which of the two is wrong. A majority of several could decide that, and has not been built.

## What is cured, and what is left

With [anchored clocks](../decisions/anchored-clocks.md) the monotonic clocks of file nodes confirm the time, also after a suspension and whatever their wall clocks show (`RunningTimeWithFileNodesTest.theLastServerServesWithNoCoordinatorByTheClocksOfFileNodes`). It stays on HDFS.

**An attempt with the NameNode's clock.** The times of new files would show its wall clock. In the simulation we gave storage such a clock, and let it stand still with the server's, as it does if they share a host.
The woken server then answered by its stale time, where `RunningTimeTest.noWallClockConfirmsTheTimeOfAServerThatWasSuspended` demands a refusal. Its stamps would be as stale, and expire early.
HDFS names no rack for a NameNode, and an address does not show a shared host. So this trades an outage that any coordinator ends for a risk of loss, and we did not build it for HDFS. It would be sound if an operator named the NameNode's rack, which has not been tried.

**Test.** `RunningTimeTest.theLastServerServesWithNoCoordinatorThoughStorageShowsNoClock` is expected to fail.

# A monotonic clock that stands still, or leaps, can expire cells early

Id: C11, C13. Status: open.

[A cell's age is measured by monotonic clocks](cluster-time.md), so that no wall clock can expire it early. That leaves the monotonic clocks themselves.

## What a user sees

If a server's virtual machine is suspended while no coordinator runs, the cells that it writes after waking, until a coordinator is back, expire early by as long as it was suspended. Cells everywhere can also expire early if a machine's monotonic clock leaps ahead, as only a faulty hypervisor or processor makes it.
Both matter only to families with a limit on age. Keep a standby coordinator running, and restart a server that was suspended while there was none.

## A clock that stood still (C11)

The server's copy of the running time is behind by the length of the stop, and it stamps cells by that. The next answer to a heartbeat moves it forwards, and those cells are at once older by as much.
With a coordinator the harm is small: after some seconds of silence the server's log is fenced, and after a shorter stop it is put right within a quarter of a second. Without one, nothing limits it.

`RunningTimeTest.whatAServerStampsAfterItsClocksStoodStillLivesAsLongAsAnyCell` stops a server for two minutes. A put to a family that keeps cells for one minute is gone ten seconds after it was acknowledged.

By reading, the opposite happens if the only coordinator is suspended together with some of the servers. After ten seconds the other servers go back to its time, and cells that they had found expired show again.

We weighed these cures, and built none.

| cure | why not |
|---|---|
| Record the server's lag as a former line, as a step does | Lines hold for the whole cluster. Cells that had expired on the other servers would come back. |
| Keep that line on the one server | Its cells expire early once their shard moves away, and others' come back when a shard moves in. It would have to be stored with each shard, through splits and merges. |
| Notice that the wall clock has been put right | That happens some time after waking, and a wrong wall clock looks the same. |
| Before stamping, learn the time from another machine, by a call sent after the request arrived | This would be right. It adds a round trip to every write of such a family, and storage would have to keep the time while no coordinator runs. It is the one left to try. |

## A clock that leaps (C13)

A new coordinator takes the latest running time that any server reports in its first minute, because reports may have waited. So one server whose monotonic clock has leapt takes the cluster with it: `ClusterClockTest.aServerWhoseMonotonicClockHasLeaptDoesNotLeadANewCoordinatorAstray`.

A vote there would not be enough. That server has already hidden its own cells, it marks its time in storage for the next cold start, and a leap on the active coordinator reaches every server at once. A cure needs a majority behind each advance of the running time.
We found one way in which a *wall* clock could get into a server's running time, and [closed it](bug-running-time-went-wrong.md).

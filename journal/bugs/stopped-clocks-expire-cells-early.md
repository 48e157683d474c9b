# A monotonic clock that stood still, or leapt, expired cells early

Id: C11, C13. Status: fixed.

Found by: an independent reviewer, by reading and in virtual time.

[A cell's age is measured by monotonic clocks](../decisions/cluster-time.md), so that no wall clock can expire it early. That left the monotonic clocks themselves.

**A clock that stood still (C11).** A server was suspended for two minutes while no coordinator ran. It woke with its time that far behind, and stamped a put by it.
A coordinator came back and moved its time forwards, and the put, in a family that keeps cells for a minute, was gone ten seconds after it was acknowledged.

**A clock that leapt (C13).** A server whose clock leapt an hour hid its own cells, marked that time in storage, and passed it to the next coordinator. A leap on the active coordinator reached every server at once.

**Cause.** Each process believed its own monotonic clock, whatever it did.

**Fix.** [A process counts only time that it saw pass, and witnesses confirm it](../decisions/cluster-time.md#monotonic-clocks-that-stop-or-leap) before a request to a table with a limit on age is served.

**Tests.** In `RunningTimeTest`: `whatAServerStampsAfterItsClocksStoodStillLivesAsLongAsAnyCell`, `aServerWhoseMonotonicClockHasLeapt…`, `aLeapOfTheActiveCoordinatorsMachine…` and `aSmallLeapOfOneServer…`. Each failed without the fix.

**All live servers on one machine.** A tester with real processes found that the first fix missed this. They were each other's witnesses and bore out each other's leap, and the coordinator followed them from another machine.
Now no witness is on a server's own machine. Such servers ask the coordinator, as the only server does. If it is silent they take a later time from each other, but bear out no gap. That costs each request 100 ms while no coordinator runs, and a new field, `neighbours`.
As a second defence, a coordinator does not follow one server far ahead if that server's own wall clock shows the coordinator's time.
`RunningTimeTest.aLeapOfTheMachineThatHasEveryServer…` and `ClusterClockTest.aServerWhoseMonotonicClockHasLeapt…` failed without this. The same tester found [C24](late-wakers-aged-new-cells.md).

[What it cost](../decisions/cluster-time.md#what-it-cost) is told with the design. [Leaps of under 2 s on the coordinator's machine](small-leaps-add-up.md) were fixed later.

| weighed earlier | why not |
|---|---|
| Record the server's lag as a former line, as a step does | Lines hold for the whole cluster. Cells that had expired on the other servers would come back. |
| Keep that line on the one server | It would have to be stored with each shard, through moves, splits and merges. |
| Notice that the wall clock has been put right | That happens some time after waking, and a wrong wall clock looks the same. |

So was [C42](leap-of-the-only-machine-of-servers.md), a leap of the only machine of servers when the active coordinator is there too.

# A leap of the only machine of servers expires cells if the active coordinator is there too

Id: C42. Status: fixed.

Found by: a tester, with real processes, who attacked the fix of [C13](stopped-clocks-expire-cells-early.md).

## How it showed

One machine has every server and the active coordinator. Its monotonic clock leaps by two hours. Cells with a limit on age expire, counters start again, and new puts are stamped two hours ahead, though a standby on a second machine has the right time (2 runs of 5; the others were not examined). With the active coordinator on the second machine, nothing was lost (1 run).

## Cause

`Witnesses.askAlone` lets the active coordinator bear out the gap, though it shares the server's clock. The server then reports no open gap, and the coordinator takes the time over from it.

## Fix

The third of [the invariants](../decisions/cluster-time.md#four-invariants). A coordinator bears out the gap of a server on its own machine only if the wall clock of another machine has shown it since, or the cluster has no other machine.
Otherwise a file node's wall clock settles the gap, or else a cold start gives it up, 10 s later at most. The server refuses writes and tables with a limit on age meanwhile.

## Test

`RunningTimeTest.aLeapOfTheMachineThatHasEveryServerAndTheActiveCoordinatorExpiresNothing`, which was marked as a known bug.

The tester's case was run once more with real processes, and held.

# A leap of the only machine of servers expires cells if the active coordinator is there too

Id: C42. Status: open.

Found by: a tester, with real processes, who attacked the fix of [C13](bug-stopped-clocks-expire-cells-early.md).

## What a user sees

One machine has every server and the active coordinator. Its monotonic clock leaps by two hours. Cells with a limit on age expire, counters start again, and new puts are stamped two hours ahead, though a standby on a second machine has the right time (2 runs of 5; the others were not examined). With the active coordinator on the second machine, nothing was lost (1 run).

## Cause

`Witnesses.askAlone` lets the active coordinator bear out the gap, though it shares the server's clock. The server then reports no open gap, and the coordinator takes the time over from it.

## Left to try

A coordinator on the server's own machine should bear out a gap only as far as some wall clock shows it too. This has not been tried.

## Test

`RunningTimeTest.aLeapOfTheMachineThatHasEveryServerAndTheActiveCoordinatorExpiresNothing` is expected to fail.

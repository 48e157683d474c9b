# With servers on two machines and the coordinator on a third, a fast clock is believed

Id: C62. Status: fixed.

Found by: the developer, by reading. It is the part of [C45](fast-clock-among-two-machines.md) that seemed curable.

## What a user saw

One of the three machines' monotonic clocks runs fast, and cells with a limit on age expire early. In virtual time, at twice the rate for 20 s, they were 20 s early if it was the coordinator's clock, and 9 s if it was a server's and the table was in use.
Run servers on three machines.

## Cause

Two sound clocks could outvote it, but only servers count. A server with witnesses on just one machine follows the coordinator, and takes any lead of that machine.

## The fix that was undone

In `cef3e3a4` a server no longer followed a coordinator that was a little ahead of both it and its witness, and asked the coordinator about a lone witness's lead. That cured the test.

A tester then suspended both servers' machines for a second, eight times, as a host may do to two virtual machines. With real processes, timestamps ended 8.8 s behind, and cells showed 6 s past their limit. Before the fix the error had stayed within 1.2 s.
The two faults [give the same readings](brief-suspensions-of-most-machines-add-up.md), so only one of them can be met. A suspension is ordinary, and a fast clock takes faulty hardware, so we undid the fix.
The test of the suspensions then still failed, because [the fix for C60](fast-coordinator-outran-the-heartbeats.md) also let two servers outvote the coordinator. That now takes servers on three machines.

## The fix

With [anchored clocks](../decisions/anchored-clocks.md) the clocks of any two machines outvote a third, whatever runs there. The readings of the two faults are the same, but suspended machines also fail to answer for just that long, which the rule now heeds.

**Tests.** `RunningTimeTest.withServersOnTwoMachinesAndTheCoordinatorOnAThirdNoFastClockIsBelieved` and `briefSuspensionsOfBothMachinesWithAServerDoNotAddUp` both pass.

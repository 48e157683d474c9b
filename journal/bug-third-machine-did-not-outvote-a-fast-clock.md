# With servers on two machines and the coordinator on a third, a fast clock was believed

Id: C62. Status: fixed.

Found by: the developer, by reading. It is the part of [C45](bug-fast-clock-among-two-machines.md) that could be cured.

## How it showed

In virtual time, one of the three machines' monotonic clocks ran at twice its rate for 20 s. Cells with a limit on age expired 20 s early if it was the coordinator's, and 9 s early if it was a server's and the table was in use.

## Cause

Two sound clocks could have outvoted it, but only servers counted. A server with witnesses on just one machine followed the coordinator, and took any lead of that machine.

## Fix

- A server does not follow a coordinator that is a little ahead of both it and its witness (`ServerClock.outvoted`). Both servers then refuse that time, and the coordinator goes back.
- If the only machine that answers is a little ahead, the server also asks the coordinator. If that is on a third machine, the lead counts only as far as it shows it too (`Witnesses.withAThirdClock`).

**Tests.** `RunningTimeTest.withServersOnTwoMachinesAndTheCoordinatorOnAThirdNoFastClockIsBelieved`. `eitherOfTwoServersThatWasSuspendedBrieflyHidesWhatExpiredMeanwhile` guards the other side.

## What it cost

A round in which the only witness leads by 20 ms to 2 s takes one more call, and waits up to 100 ms for it. A server with one witness takes a small lead of the coordinator up to a heartbeat later.
The coordinator's answer as a witness now names its machine, in a field that servers already used.

**Limit.** A coordinator takes any server's lead in its first minute, and for 10 s after it was found behind. It then [outvotes no server](bug-fast-clock-among-two-machines.md) (C45).

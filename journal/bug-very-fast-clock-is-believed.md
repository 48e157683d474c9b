# A monotonic clock that runs at several times its rate expires cells early

Id: C48. Status: open.

Found by: the developer, in virtual time, while attacking the fix of [C46](bug-quick-small-leaps-add-up.md).

## What a user sees

One machine's monotonic clock gains over 2 s within about half a second, smoothly or in leaps of under half a second. Cells with a limit on age then expire early on every server, and timestamps are as far ahead.
In virtual time, three times the true rate cost nothing. Five times, for 20 s, cost up to 48 s. It takes a faulty hypervisor or processor. Stop that machine.

## Cause

No look at the clock is late, so the process sees no gap. Outvoting it takes one or two heartbeats, and by then its lead is over 2 s. Such a lead is believed on one machine's word.

## What was tried

The fix of C46 leaves out what a process did not see pass. Here the process sees all of it pass, so that fix does not reach this case.

Believing a far lead only from two machines was weighed, and not built. Of three machines, one that gains 3 s shows the same readings as two that were suspended for 3 s, as two virtual machines of one host can be.
Today those two catch up with the third. Under that rule they would outvote it, and cells that it had hidden would come back. That fault seems the likelier one.

**Test.** `RunningTimeTest.aClockThatRunsSmoothlyAtManyTimesItsRateExpiresNothingEarly` is expected to fail.

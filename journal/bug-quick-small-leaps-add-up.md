# Small leaps in quick succession still expire cells early

Id: C46. Status: open.

Found by: a tester, with real processes, who attacked the fix of [C22](bug-small-leaps-add-up.md).

## What a user sees

One machine's monotonic clock gains over 2 s within about half a second, in leaps of under 2 s each. Cells with a limit on age then expire early on every server, and timestamps are as far ahead. Ten leaps of 1.5 s, 400 ms apart, cost 8 s. One leap a second costs nothing.
It takes a faulty hypervisor or processor. Stop that machine.

## Cause

No single leap counts as a gap. Outvoting it takes one or two heartbeats, and if the next leap comes first, the lead is over 2 s. Such a lead is believed on one machine's word.

## Left to try

Believe a far lead only from two machines wherever two answer, on the servers and on the coordinator. That has not been tried.

**Test.** `RunningTimeTest.smallLeapsInQuickSuccessionDoNotAddUp` is expected to fail.

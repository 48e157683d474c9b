# Small leaps in quick succession expired cells early

Id: C46. Status: fixed.

Found by: a tester, with real processes, who attacked the fix of [C22](small-leaps-add-up.md).

## How it showed

One machine's monotonic clock gains over 2 s within about half a second, in leaps of under 2 s each. Cells with a limit on age then expire early on every server, and timestamps are as far ahead. Ten leaps of 1.5 s, 400 ms apart, cost 8 s. One leap a second costs nothing.
It takes a faulty hypervisor or processor.

## Cause

No single leap counts as a gap. Outvoting it takes one or two heartbeats, and if the next leap comes first, the lead is over 2 s. Such a lead is believed on one machine's word.

## Fix

The lead is kept from growing that far. A process expects to look at its clock four times a second, so a look after more than half a second is late. Late looks now share an allowance of 1 s, which time that is seen to pass earns back (`Gaps`).
A look beyond the allowance is a gap: it counts only as far as another machine bears it out. That holds where there are two other machines. With fewer, the limit is 2 s as before.
A server also used to count the first 250 ms of every gap, which added up in the same way. That is now 31 ms.

**Tests.** In `RunningTimeTest`, `smallLeapsInQuickSuccessionDoNotAddUp`, which was marked as a known bug, and `norDoThoseOfAWholeMachine`. `shortPausesOfEveryProcessInQuickSuccessionLoseNoTime` guards the other side.

## What it cost

A pause of 1 to 2 s, or two of over half a second close together, is now treated like a longer one. A server's next requests wait for a round of witnesses. If nobody answers, its timestamps in tables with no limit on age are behind by that pause.
A coordinator takes the time from the next heartbeat, and reads the marks. If no server has the time then, it makes a cold start.

**A failed attempt.** With an allowance of 2 s, a coordinator added its own lead to that of the server on its machine, and 50 leaps of 1.5 s still cost 25 s.

**Limit.** Leaps too small to make a look late [still add up](very-fast-clock-is-believed.md) if they come fast enough (C48).

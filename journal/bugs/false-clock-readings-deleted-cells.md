# A reader's false clock readings deleted cells

Id: GU1. Status: fixed.

Found by: an independent test of roles and limits at `67bf8071`.

**How it showed.** After seven calls to `ClientClocks/Compare`, a table whose cells were to last 30 days was empty for good. The server had to count as alone, as any does when it wakes from a pause.

**Cause.** `ClockGain` subtracted a caller's numbers without a check, so by overflow the caller could choose any gain. `TimeSteps.afterGain` overflowed too, and two gains put a former line a year ahead of the present one.

**Fix.** Each of these would have stopped it:

- A clock beyond 2^60 microseconds is refused, or passed over in a write. A reading counts only within the range that the node has given out.
- No gain reaches back past the last moment at which another machine had a say. Without that, a caller could show one clock in two short spells of solitude, and have all the time between them taken off every age. We found that while fixing the overflow.
- `TimeSteps` saturates, and never goes by a line above the present one. That also disarms a wrapped line that is stored already, and a gain that an older server reports.
- Under TLS [only a writer's clock counts](a-monitor-stopped-expiry.md). That was later widened to a connected reader's.

The coordinator does not bound a server's gain again, since it cannot know for how long that server was alone. Cells that were deleted do not come back.

**Tests.** `FalseClocksTest.readingsThatWouldOverflowExpireNothing` and `timeThatOtherMachinesHaveConfirmedCannotBeDisputedLater`, and two cases of `TimeStepsTest`, were seen to fail.

**Cost.** One more uncontended lock each time another machine confirms the time. It was not measured.

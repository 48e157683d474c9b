# A server that woke from a suspension stamped in the past, though its wall clock showed it

Id: C61. Status: fixed.

Found by: the developer, by reading. It is the part of [C44](woken-machine-stamps-in-the-past.md) that could be cured.

## How it showed

A server's machine was suspended for 45 s, and woke with its wall clock right, as Linux does after a sleep. The first puts to a table with no limit on age were stamped 45 s in the past, so they could stay hidden behind older ones that a client had stamped.

## Cause

The monotonic clock stands still in a suspension, so the process saw no gap. Only tables with a limit on age asked witnesses before each request.

## Fix

If the wall clock has moved against the monotonic clock by over 100 ms since the last round of witnesses, a write waits for one more (`Witnesses.mayHaveBeenSuspended`). The wall clock only prompts the question, and decides nothing. The write goes on even if nobody answers.

**Test.** `RunningTimeTest.aServerWhoseWallClockShowsThatItWasSuspendedAsksBeforeItStampsAnyTable`.

## What it cost

Each call that writes reads both clocks once more. After a jump of its wall clock, a server's writes wait for one round: a round trip, or up to about 2 s if nobody answers.

**Limit.** If the wall clock stood still too, or nobody answers, [timestamps are still behind](woken-machine-stamps-in-the-past.md) (C44).

# A flood that had only stalled was let go

Ids: TN6, TN7 for what is left. Status: fixed for stalls.

**How it showed.** After disks had stalled for 3 s, a caller wrote 1.48 times its limit over 10 s.

**Cause.** Silence filled its bucket in the coordinator, so it counted as within its limit. Every server then allowed it the whole limit.

**Fix.** For 10 s of silence it stays over its limit, at no more than the level that it usually had. Its first requests after so short a pause may wait a little.

`RateModel`, as parts of the limit in the 10 s after the stall, in three seeds of an uneven flood:

| servers | stall | before | after |
|---|---|---|---|
| 6 | 1.5 to 8 s | 1.11 to 1.57 | 1.04 to 1.16 |
| 60 | 1.5 or 3 s | 1.24 to 1.60 | 0.94 to 1.10 |
| 60 | 8 s | 1.24 to 1.43 | 1.16 to 1.33 |
| 600 | 1.5 s | 1.19 to 1.28 | the same |
| 600 | 3 s | 1.64 to 1.76 | 1.13, 1.64, 1.76 |
| 600 | 8 s | 1.71 to 1.82 | 0.99 to 1.03 |

**Test.** `RatesOfAFleetTest.aFloodThatHasOnlyStalledIsStillHeld`. Its stalls of 3 and 8 s had 1.27 and 1.32 before.

## A stall that is never silent

On many servers the waiting clients take about 3 s to drain. Ever fewer servers have a waiter, so the level rises, and all servers were told it. When the flood returned it passed 7.7 times the limit in one second.
The coordinator cannot tell that from a flood that has moved to one server, where the level must rise. Demanding 1.25 s with no waiter before a caller is let go changed no figure.

But a server knows whether its own waiters have gone. There are two changes:

- **A server whose waiters left in the last 4 s follows a rising level slowly,** doubling in about 2 s. One that has a waiter follows at once, so a flood that has moved loses nothing.
- **The coordinator lowers the level as soon as reports show that servers make 2.5 times the limit,** and not at its next round. The first servers to report then get a high level, and each later one less.

These are the highest parts of the limit in the 10 s after a stall, in three seeds of an uneven flood and one of an even one. The two middle columns have the first form of the server's rule.

| servers | stall | before | only the server's | only the coordinator's | both, as they are now |
|---|---|---|---|---|---|
| 6 | 0.7 to 8 s | 1.24 | 1.15 | 1.16 | 1.13 |
| 60 | 1.5 s | 1.38 | 1.23 | 1.15 | 1.09 |
| 60 | 2.2 s | 2.07 | 1.63 | 1.32 | 1.13 |
| 60 | 8 s | 1.16 | 1.53 | 1.13 | 1.13 |
| 600 | 1.5 s | 1.28 | 1.15 | 1.22 | 1.07 |
| 600 | 2.2 s | 1.53 | 1.24 | 1.44 | 1.12 |
| 600 | 3 s | 1.76 | 1.27 | 1.52 | 1.15 |

All 72 runs lie between 0.94 and 1.15. Eleven kinds of flood with no stall kept their means to within 0.03. The lowest 5 s of an uneven one fell from 0.84 to 0.80. None of this was run on real processes.

That first form held every idle server back. One client that visits many servers then met the first, guessed level everywhere, and got 0.06 of its limit for 5 s. Holding only those with a recent waiter left 0.58. So the rule also waits until the caller has been over its limit for 5 s.

`RatesOfAFleetTest.soIsOneOnManyServers` failed in all three cases before.

## What is left

**TN6: a flood that begins with no coordinator** gets 9 times its limit on 600 servers. A server alone cannot tell it from a caller within its limit whose traffic has moved there, and [fixed shares starve that one](../decisions/cluster-wide-limits.md#with-no-coordinator).
The cure is for another node to add up the reports meanwhile, such as a server that the coordinator has named. We did not build it: with a standby the gap is a takeover's length.

**TN7: a flood that spreads from one server to all** meets the level for one server everywhere. At 5 times the limit hardly anybody waits, so the level takes several rounds to fall, and the first 5 s have 1.9 of the limit.
Dropping to an even split whenever the rate is over three times the limit gave 1.55. It also took the lowest 5 s of a flood of large changes from 0.80 to 0.76, so we left it out.

Both are expected failures in `RatesOfAFleetTest`.

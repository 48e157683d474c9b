# Slow links put off a start or a takeover

Id: N26. Status: fixed in part.

Found by: [the closing runs](../runs/closing-runs.md#leads), on real processes.

**How it shows.** With round trips of 400 ms everywhere, a start of everything took 76 s.

Before the fixes, these were the simulated times to the first answer after one of two machines has died, with a storage that needs one round trip for any call.

| the survivor's round trip to storage | no limit on age | with a limit on age |
|---|---|---|
| 0.7 s | not run | 15 s |
| 1 s | 26 s | none in 3 minutes |
| 1.4 s | 41 s | none in 3 minutes |

With round trips of 2 s between any two of three machines, neither kind of table answered in the 3 minutes after a start. With 1.8 s they took 25 and 32 s.

**Causes and fixes.** Logs in virtual time showed three.

1. **Making a log took eleven round trips,** since its maker waited for every spare segment. A start makes two logs in a row. A rival standby gives a new log 4.5 s to be claimed, so it also stepped over the first taker, and began again. Now the maker begins no further spare after a second, and the rest are made in the background.
   The cost: on storage that slow, a new log may need the catalog to leave a rack in its first seconds.
2. **A coordinator resigned while every server was joining it.** It had heard no heartbeat for 10 s, and a join did not count. Now it does.
3. **The last machine never made its cold start.** A round of questions about clocks that takes over a second looks like the work of a fast clock, and counts for nothing. Here the dead machine's *refusal* took that second. Now a round counts if every call was answered or refused, since a fast clock causes timeouts, and no refusals.

These are simulated times from a start of everything to the first answers of two tables, one of them with a limit on age.

| round trips | before | with the first fix | with all |
|---|---|---|---|
| 0.4 s | 29 s | | |
| 0.7 s | 67 s | | |
| 0.9 s | 93 s | 37 s | |
| 1.2 s | 126 s | | 58 s |
| 1.4 s | | 98 s | 64 s |
| 1.6 and 1.8 s | | | none in 3 minutes |

The survivor of two machines now serves a table with a limit on age after 27 s over round trips of 1 s, and after 41 s over 1.4 s. At 1.8 s it takes over a minute. Real processes were not run again.

**Tried and dropped.** A standby gives each lookup of the log 100 ms at first, so over such links each fails several times. Adding the last lookup's time to that gained 5 s at 1.4 s, and nothing at 0.9 s.

**What is open.** A standby takes some twenty round trips to decide on a takeover. From 1.6 s on, which is near the 2 s of silence that count as death, the catalog reports file nodes as silent and the coordinators' log is never sealed. That has not been traced.

**Tests.** `DistantNodesTest.overRoundTripsOf900Millis` and `SlowLinkTest.alsoATableWithALimitOnAge` were the expected failures, and pass unchanged. `IsolationTest` fails without the second fix, and `DistantNodesTest.overRoundTripsOf1600Millis` is the expected failure.

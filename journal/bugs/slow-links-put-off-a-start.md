# Slow links put off a start or a takeover

Id: N26. Status: open.

Found by: [the closing runs](../runs/closing-runs.md#leads), on real processes.

**How it shows.** With round trips of 400 ms everywhere, a start of everything took 76 s. In the simulation that now takes under a minute, and one over round trips of 900 ms does not.

These are simulated times to the first answer after one of two machines has died, with a storage that needs one round trip for any call.

| the survivor's round trip to storage | no limit on age | with a limit on age |
|---|---|---|
| 0.7 s | not run | 15 s |
| 1 s | 26 s | none in 3 minutes |
| 1.4 s | 41 s | none in 3 minutes |

With round trips of 2 s between any two of three machines, neither kind of table answered in the 3 minutes after a start. With 1.8 s they took 25 and 32 s.

**Cause.** A start is many calls in a row. The sudden ends above suggest that some limit on a call is never lengthened, but they have not been traced.

**Tests.** `DistantNodesTest.overRoundTripsOf900Millis` and `SlowLinkTest.alsoATableWithALimitOnAge` are the expected failures.

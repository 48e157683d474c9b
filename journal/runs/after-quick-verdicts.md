# Where quick verdicts, columns, snapshots and backups left us

## What should come next

**Before any more work on speed**, [an independent reader](promise-check-version-6.md) refuted parts of our arguments that no cure exists. C4 has an unbuilt cure in `requireAgreedAge`, and C48 one on paper, by a writing client's clock.
C44's second case has one that was rejected for its cost, and K34's argument does not cover a catalog that is down. Then:

1. **[An outage of 113 s](#the-outage) in the independent check.** It lost nothing, is not fixed, and may be a regression: that seed later gave 62 s here and 19 s at version 5, under unequal load.
   Two changed checks are also [weaker than they were](../changed-checks.md): `NewOwnerTest`, and the file service's simulations, which no longer run at version 5.
2. **The second after detection.** [`twentieth`](twentieth-with-quick-verdicts.md) gained only in detection, and its fence and bystanders got worse. The warm path and reopening before the bookkeeping are not built.
   A zone's loss took 2.3 s on a cut-down shape. `drill false-alarms` misses 4 of its 12 targets, and a stalled disk costs 0.6 to 1.2 s more than at version 5.
3. **Everyday requests** are at [under half of HBase's rate, and batches have lost 11%](requests-at-version-6.md). See [the server](../decisions/server-request-path.md) and [the client](../decisions/client-request-path.md). The log is not compressed, rows are not encoded from cursors, and scans are not batched.
   Recording logs' lengths now makes 13 commits a second in the catalog, where it made 2, and may burden every run on one machine.
4. **Failures on starved processors that nobody has traced.** `hostile` (seed 1399893053) and `stuck-lock --queued 3000` (1114705366) each had servers evicted. `failover` (1400919377) waited 18 s in two cases, whose clusters had stalled before their faults. `FalseAlarmsTest` failed once, on a wait before any fault.
5. **Many clients.** Storms of connections are not shed, a turn of the core can exceed 100 ms, K19 and C70 are open, and `drill fleet` has not been run at 2,000 servers.
6. **Not begun:** bulk load, filters on keys, the gateway's backups, the guide to moving from HBase, taking the drills off a node's class path, and refusing package cycles in every module. The last two move many files, so they should come before any branch is opened.
7. **Not run:** most unchanged planted bugs; 1,000 fresh seeds (48 passed on the last code, eight from each of 6602100 to 6602600); HBase beside any of this; and the detector on a real network. The main simulation has no file nodes, so it never reaches a quick verdict.

Six planted bugs were run again on the last code. Four were caught. `ack-before-sync` and `confirm-by-a-round-under-way` had no verdict when we stopped them after 270 s.

## The outage

`racks`, seed 964278577, at `8dde67fe`, shared four cores with a second cluster. Servers were killed every few seconds, and each new one was given over 100 shards while calls to storage took 1 to 3 s.
`PlacementQueue.shareOpens` then took the unfinished opens away every 5 to 7 s, and their reading began again elsewhere. That rule is older than this work.

## Lessons

All speed work waited for six cures of losses. Five had landed after about 40 minutes, but the sixth had stalled unseen, and was handed on only then. It then took eight minutes. A gate needs a look at each part's progress, and not only at its end.
The detector and the client's event loop were drafted before the last cure landed, though both were merged after it.

Timings on a machine with a load of 100 to 270 varied threefold, and said little. The first run on a quiet machine contradicted several of them.

# Operations that never ended, and held up the drop

Id: C10, K15, K12. Status: fixed.

Found by: the independent hunt at `0c425d1a`.

**How it showed.** A split of a shard that could not open stayed at "rolling back" for ever, an alteration of its table never ended, and the drop that would have cured
it all was queued behind them (C10, K15). On full disks, a drop waited behind a split for ten minutes, and behind a compaction for a year (K12).

**Cause.** An undo, or a step after the commit, waited until the shard *served*. An alteration waited until every shard of the table did. And nothing but its
deadline ended an operation whose flush could not be done.

**Fix.**
- Such a step now ends once the shard is left to open and is found closed, which means that a try has failed or that no server can be had (`ShardSteps`). The shard's assignment goes on trying, without any lock.
- An alteration passes over a closed shard once its former owner's lease is over, since every open brings the schema (`SchemaSpreader`).
- An operation that has waited 60 s for the flush or compaction of an offline shard is rolled back, and says why (`StalledFlushes`). So is one that has waited 60 s
  on full disks while any other operation is queued. With none queued it goes on, since a compaction may be freeing space.

**Tests.** All nine cases of `StuckOperationsTest` failed on the code before the fix.

The hunt's reproduction `FullDisksStopDrop` now holds, behind a split and behind a compaction. `InnocentQuarantine`, which showed C10, no longer reaches it, since its shard now opens.

**Cost.** A split or merge may now be reported as completed, and any operation as rolled back, while its shard is still offline. That happens only if opening it has failed, or if no server could be had at once.
On full disks the drop still waits a minute for each operation ahead of it that needs room and takes its turn after another.

**Still so.** A shard whose dead server's log cannot be fenced holds up an undo, an alteration and a drop alike, until the log is back or is given up with `lost abandon`.

## Attempts to break it

An independent reviewer ran 200 random mixes in virtual time. Each had up to 25 splits, merges, moves, alterations, compactions and drains, many with short deadlines, and restarts of servers and coordinators,
while a sixth to a half of all shards could not open. Every operation had to end while they were still offline. Then they were cured, and the usual checks looked for lost writes and for anything half done.

At first, 73 of 120 mixes failed, all with a **drain that stayed at "rolling back" for ever**. That had two causes, which are both fixed, and all 200 now pass.

- The undo waited until each shard that had been taken away served. It now passes over one that is left to open and is found closed (`Drainer`).
- No drain moved anything during a recovery, and a shard that cannot open keeps its recovery going for ever. So one such shard stopped the drains of all servers. A drain now waits a minute at most (`Balancer`).

The two tests of drains in `StuckOperationsTest` failed before. Automatic balancing, splits and merges still stand still for as long as such a recovery lasts.

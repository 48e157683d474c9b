# Closing busy shards with one checkpoint, and by one rule

## The problem

A shard that had taken over 128 KB since its flush, or met a full allowance, flushed again as it closed. A range stayed paused until its last shard had ([RV4](../bugs/truncation-pauses-busy-shards.md)).
A file costs all nodes together [about 11 ms of processor time](data-at-rest.md#what-a-flush-costs), however small it is, so thousands take tens of seconds.

Operations also had four rules for a server that died while they closed shards. A merge or range delete failed, a bulk load began again, a restore kept all shards closed for 45 s, and a split or move waited for ever.

## One file for many shards

| option | verdict, by reasoning |
|---|---|
| A larger handover | The edits lie in the coordinator's heap and log, for a day if an undo keeps them |
| The same raw edits in a file | The server has them only as runs by then, and the log is trimmed to its last checkpoint |
| A sorted file that many shards share, each at an offset | It would also speed up snapshots. But manifests, backups, drafts, the cache and salvage all take a path for one file |
| Refer to the server's ordinary checkpoint | Nothing is written twice. But its files are shared with every table, and go with the next round, so they would need counted references |
| **A checkpoint of its own, recorded as a dead server's** | Chosen. Opening, splitting, undo, the list of holders and `abandon` already know a dead log with runs and no tail |

The coordinator gives a handover the next incarnation's number when it records it. A file needs its name before that, so the id is made of the writer's incarnation and a counter, with bit 62 set.
Our first design named it after one of the closing epochs. But if that shard had been discarded first, the sweep could have taken the file from the others.
The price is that a file which is never reported stays until its writer's incarnation ends.

All of a file's shards are recorded in one record. One by one, the first could have been opened and flushed, and the file deleted, before the last referred to it. [Lost closes are adopted one by one](../bugs/adopted-close-lost-its-checkpoint.md), so the collector spares their file.

The only new work for an heir is a run whose rows a range delete has cleared: it takes the run's dedup table and leaves its cells, also when it salvages one.

**Tests.** The two expected failures of RV4 in `BusyShardsTest` pass as they were, and its tests of undo and loads now run with both kinds of handover. `ClosingCheckpointTest` has restarts, a file that cannot be written, a salvage and a death.
The stand-ins of the crash tests close every other epoch this way. A handover is now also limited to a 32nd of `--flush-shard-mb`, so the main simulation, whose thresholds are small, takes both ways: seeds 200 to 206 made 68 handovers and 128 closing checkpoints.
The planted `cleared-runs-are-read` is caught by three of the first seven seeds of snapshots. No pause was timed on real processes.

## One rule

`ShardPause` closes a range under one deadline of 45 s. If a shard's server has died, the others serve again until it has caught up, and then close anew. That needs no second flush of them, so the rule keeps no state, and no procedure's stored form has changed.

A merge still gives up at once if one of its two servers dies. We first had it wait too, but two crash tests demand that rollback, and nobody needs a merge enough to pause a shard twice. A drop still closes by itself, since it does so after its commit and opens nothing. The flush before a pause also has two forms still: splits, merges and moves wait for admission, and the others walk the table.

## The rule in brief

A move, split, merge, range delete, restore or bulk load flushes while its shards serve, and then pauses them by one rule (`ShardPause`). Each shard [hands over](coordinator-pauses.md#handing-over-the-last-edits) up to 128 KB of later edits through the coordinator, while that has room.
The runs of all others go into one *closing checkpoint*, which their next owners read like a dead server's.

# Snapshots, undo and range deletes

## The problem

Refloat survived a rack but not a person. A dropped table's files were gone within 3 s, and the only backup was text. Emptying a table meant dropping it, or deleting row by row.
Files are immutable, references to them carry key ranges, and the coordinator counts those references. So most of the cure was there.

## What a snapshot is

| option | for | against |
|---|---|---|
| A hidden table whose shards never open | No new stored form | Placement, the balancer, metrics, admission and every walk over all shards would have to pass over it, now and in every later change. A takeover would look at each of its shards |
| A manifest on shared storage, as in HBase | No memory in the coordinator | The counts of references would be in two places, and collecting garbage would need to read every manifest |
| **A value of its own in the coordinator's state** | Nothing that serves or recovers knows of it. It changes in the same record as the counts | Memory and restart time, so there is a cap |

Only the last was built. A record says just "extend the snapshot to this key", and the references are taken from the state as it is applied. So the log does not grow with the number of files.
The walk is the one that `table flush` had (`ShardWalk`), with 128 shards a server in place of 2.

One procedure, `ReplaceRows`, is the truncate, the range delete and the restore: flush, close, exchange references, open. `table undrop` is a clone.

## The hazards

1. **Cells carry epochs.** Within a cluster the counter is already above them. An imported snapshot raises it in the record that adds its files.
2. **The dedup table, the horizons and the highest timestamp lie in the newest file.** Cutting a file out of a shard would take those along, and a retry would bring a deleted row back. See below.
3. **The sweep goes by names.** `ClusterImage.contents` now gives those of shards and of snapshots, to the sweep and the invariants alike.
4. **A closed shard may have edits in a dead log.** An operator's snapshot waits for a flush. A drop cannot: it is the way to be rid of a shard that kills every server which opens it.
   So a snapshot for undo keeps the reference to the log, which was counted like a file's anyway, and its clone replays it as an heir would.
5. **There is no order across shards.** The promise says so. Drops, truncates and restores close their shards, so what they keep is exact.
6. **Cells go on expiring.** A snapshot records the cluster's time, and `--max-age` ends the old limit as of then, by the mechanism of [raised limits](raising-limits.md). The recorded time is a little early, which is safe, since whatever a read has hidden lies under a [horizon](horizons.md).
7. **Size and loss.** There is a cap, and a snapshot whose file is given up is marked as damaged.

## Keeping the history of deleted rows

| option | why not |
|---|---|
| A range tombstone | Every read and compaction would pay for it, and space would come back only by rewriting |
| Keep a reference with an empty range | A split drops it, and nothing would ever free the file |
| The owner writes a file with no cells as it closes, or the next as it opens | A close is before the commit, and an open that must write would keep the table offline on full disks |
| **Mark the reference as *cleared*** | Chosen. The next owner reads only its history, and treats it like a dead log: a flush follows within seconds, and lets it go. Splits, merges and counts needed no new case |

The history of edits in a dead log cannot be kept that way. A range delete therefore rolls back if a server dies between its flush and its close, as a merge does.

## Undo

- The first plan took a snapshot of the whole table before a range delete. That would flush 240,000 shards to delete from one, and its restore would undo the writes to all the others. So a snapshot has a range.
- An alter does not close its shards, so its snapshot may lack writes that came while it ran. Closing them would have made every lowered limit an outage of the table.
- The day goes by the procedure engine's clock, which no wall clock can hasten.
- Waiting until storage is full would be too late, since writes are refused from then on. Snapshots for undo go from the earlier point at which servers shorten their logs, a quarter of their bytes each second.
  Each deletion is an ordinary operation, so it respects a running clone's lock, and shows in the list with its reason.
- A drop, truncate or restore closes 32 shards a server at a time. All at once, a server with gigabytes to flush could be evicted for being slow to close.

## How it is checked

`SnapshotCrashTest` crashes each procedure at every record, with a cancel or a server's death after each. `SnapshotsTest`, `UndoTest` and `RangeDeleteTest` use real servers in virtual time.

`SnapshotTrial` keeps incrementing rows while one operation runs beside a split or merge. Every increment must then count exactly once, in the table or in the snapshot. That one sum catches a lost write, a row that was not deleted, and a retry that was applied again.
It runs in each seed of the simulation (`--only snapshots`) and in `drill chaos --extras snapshots`. The simulation's watchdog checks all the while that no named file is missing, and at the end that none is left over.

| planted bug | hazard | caught |
|---|---|---|
| `restored-epochs-outrank` | 1 | By `drill disaster`: 101 rows were wrong after changes in the new cluster |
| `retries-forgotten-with-rows` | 2 | Seed 22: an increment counted twice |
| `sweep-ignores-snapshots` | 3 | Seed 4, the first that waits for a sweep: a clone could not open |
| `snapshot-without-flush` | | Seed 1: acknowledged writes were missing |

At first two of them seemed to be caught at once. That was the trial failing by itself, on a merge that the cluster's own merges had made impossible. Then 40 seeds from 4300 passed.

## Times

Through the Java client, on 14 processes that shared three cores of a very busy machine, with five servers. Rows were compared after clones and undrops. The first run, on cold nodes, is left out of the first column; its snapshot took 0.5 s.

| | 4 shards (3 runs) | 1,000 (1 run) | 16,000 |
|---|---|---|---|
| snapshot, all flushed | 21 to 49 ms | 0.2 s | 1.7 to 3.6 s in 52 runs; 17 s just after a restart |
| snapshot, every shard unflushed | 0.17 to 0.23 s | 12 s | about 3 minutes |
| clone | 37 to 75 ms | 0.6 s | 1.5 to 2.1 s |
| delete a prefix | 43 to 127 ms | 44 ms | 92 ms |
| truncate | 0.13 to 0.22 s | 0.7 s | |
| restore, just after that truncate | 0.15 to 0.33 s | 7.7 s | |
| drop, and undrop | 27 to 48 ms each | 0.3 s each | 5.1 s, and 2.3 s |

With 32 flushes a server at a time, 16,000 flushed shards took 5.3 to 7.6 s, which is a hundred round trips. The two widths were not timed in turn.
Unflushed shards went at some 85 a second, and that is the worst gap: each is a small file with three syncs and an entry in the catalog.

With snapshots at the cap of a 4 GB heap (66 of 16,000 shards, 2.1 million shards and files), a killed coordinator had completed an operation again after 18 and 21 s. The cap of 3 million, and the blackout at either cap, have not been timed.

## A wrong answer that the first version gave

A row of several replies is read [as of its first piece](wide-rows.md), and the server looks for later edits or later files to tell whether it has changed. A range delete leaves neither. So a `get` that spanned a truncate returned one column of four.
It was found by asking what else assumes that rows change only by edits. Files are exchanged only while a shard is closed, so the rest of a row is now refused in any other epoch, and the client begins the row again.
Tables with a limit on age had that rule already. `WideRowInstantTest` has the case.

## Thresholds and corner cases

These are the rules at cluster version 13.

`--max-age` may also keep a cell which had expired a few seconds before the snapshot, if no read had found it expired. A snapshot takes turns with `table flush` and `table compact`. One that has a time to expire goes later by as long as the cluster has been off, and `keepSnapshotUntil` changes that time.

This reads many shards at once, and writes a file for each, with every version and its timestamp. It takes the options of `scan` that choose cells. The files' names are in order of key. They stay in `_temporary` until all are whole, and `_SUCCESS` appears last.
Each [begins and ends with a line](../../docs/using/data.md#export-and-import) that `import` checks. Import all of them together, or one at a time: any other selection is refused, and so is a mix of the files of two exports.
It reads from a clone named `TABLE.export-ID`, whose cells do not expire. If the command is killed with no chance to clean up, drop that table yourself.

These read no rows and write no tombstones. The shards of the range are flushed, and then pause as for a split, while their references to files are cut.
A shard that keeps some of its rows is then compacted while it serves. In a long series of deletes, one now and then waits for that.
All of the range goes at one instant. A write is either before that or after it, and a retry of an earlier one brings nothing back.
If one of those shards loses its server just then, the others serve until it is back. Through a gateway this is `DropRowRange`.
If disks have no room left for the flush, `truncate --purge` does without it. The table then has a new id, as after a restore.

No shard flushes again while it is paused, unless disks are full. If the pause lasts 45 s, the operation is rolled back.

A restored or undropped table has a new id, so a scan that is under way fails [as after a drop](../../docs/using/data.md#when-a-table-or-family-is-dropped-in-the-middle), and an older snapshot of a range can only be cloned.
Shards that were merged since a range was deleted may be split again as it returns.
A range returns under the limits that its table has now, whatever they were in between. A family that was dropped meanwhile stays dropped, and if another has taken its name, the snapshot can only be cloned.
If a family's limit was raised between the delete and its undo, the cluster must record the range's first and last key for that family. All tables and snapshots together have 6 MiB for such keys, and an undo that needs more is refused. Delete the table's other snapshots, or clone this one.

An undo snapshot is kept until the cluster has run for a day, not counting time in which a coordinator runs all alone. `--purge` makes none, and `snapshot delete undo-ID --yes` ends one. It [never gives way for room](../bugs/promised-undo-gave-way.md).

- A snapshot or clone [takes seconds at most](../../docs/benchmarks.md) if the table is flushed. Shards that have unflushed writes add the time to flush them, to a drop too.
- A snapshot's list of files lies in storage, at some 70 bytes a file. A clone or restore first reads it back. When a snapshot is deleted, the coordinator reads the lists of all others to find what it may free.
- Coordinators keep one entry for each 2 KB of their heap, and 3 million at most. A snapshot takes about ten, one more for each 7,000 files, and one for each 128 bytes of the table's attributes. Past that, `snapshot create` is refused. Until the cluster is at [version](../../docs/operating/upgrading.md) 12, each shard and file takes one too. So do those from a shard on that has thousands of files, as just after a careless bulk load.
- `refloat lost` names the snapshots that need a lost file or log, and their restore is rolled back. Once that is given up they are listed as `damaged`, and a clone or restore needs `--accept-damage`.
- If a table is dropped while a server of its shards is being recovered, the snapshot keeps that server's log too. If that log is lost, the drop is rolled back: give the log up first, or use `--purge`. If it is lost amid the drop, that waits until you give it up or the undo goes.

# An independent hunt in version 7's mechanisms

A tester who wrote none of the code spent 40 minutes, on three cores of a busy machine, trying to make what is new since `5cc1e4c3` lose data or answer wrongly.
It found one wrong answer, which is fixed, and no loss. That is little time for so much new code, so the last section matters as much as the others.

## Found: a gateway returned versions that its filter drops

Take a chain of an interleave whose branches overlap, a limit of two versions, and a filter on values. The interleave passes the newest version twice, so those two copies use up the limit, and the value filter never sees an older one.
But the planner took an interleave of column filters for a plain choice of columns. It asked the servers for two real versions, filtered by value. If only the older matched, it arrived alone, and passed the gateway's own run of the filter as the newest.
The plan also counted as one that servers decide alone, so a `CheckAndMutateRow` could take the wrong branch.

It was found by comparing each random filter with the same filter inside a condition that is always true, which servers get no part of. One filter in 2,932 differed.
`PushdownTest` already drew 60,000 chains, and had missed it: three given links in a row, on a row that shows the difference, are that rare.

| option | |
|---|---|
| Stop planning at every interleave | Nearly every get of several columns has one, and would fetch all versions |
| Work out whether branches overlap | Exact for names, but not for patterns, and more code |
| **After an interleave, a limit above one version leaves later value filters to the gateway** | Chosen. Servers still limit the versions, since copies can only lower the number that is needed |

`PushdownTest` now has that case, and also tries every chain of four out of 13 links. Both failed before the fix.

## What held

All but the last row ran on real processes: four racks, each with a server and a file node, two coordinators and a gateway. The programs were throwaway ones.

| trial | amount |
|---|---|
| An exact model of three tables, through the Java client, with keys of awkward bytes, values of up to 1 MB, and every filter in gets, conditions and scans both ways. Five counters in each table were incremented and read back throughout, so that closes had edits to hand over | 3 runs, 13 minutes: 1,300 moves, 512 splits, 486 merges, 91,000 increments, 1,400 filtered scans, 462 comparisons of a whole table |
| Amid those: bulk loads, some with writes or a range delete between staging and attaching | 129 |
| Range deletes, and their undo | 93 and 54 |
| Snapshots with a clone; restores; drops with an undrop; backups with a restore | 43; 28; 35; 36 |
| Faults in the second run, which had compressed logs and appends as calls: kills of a server, the active coordinator, both, and a rack; pauses of seconds; five pauses of a rack for 0.2 to 0.8 s. The third run had direct reads, and one kill of the coordinator | 13 |
| Compacted time series with a row of 40,000 points, under filters, both ways and in pieces | 2,825 scans |
| Batches of up to 2,500 changes, each conditional on its row's last, from the clients of `eca08f7b`, `5cc1e4c3` and now, under moves and the last of those faults | 88,000 changes |
| The same from the new client against a cluster of `5cc1e4c3`, with a kill. Seven kinds of new filter and a bulk load were each refused with a clear line | 25,600 changes |
| `import` against `import --bulk`, then `snapshot export` of each, and a bulk import of that. The lines had escapes, repeated versions, and picked, expired and future timestamps | 30,000 lines, five equal outputs |
| A table of 8,194 shards, with the coordinator killed 1.5 s after the submission. It may have been complete by then | no gap, and 20,000 rows read back |
| The gateway's filters, row sets and predicates, after the fix | 536 filters |
| `drill simulation` from seed 1798725613, `--only snapshots` from 1826095814, and `--file-service` from 1541571931 | 12 seeds with 182 handovers and 13 quick verdicts; 10 seeds; 10 seeds |

## Wrong guesses

- That `UpdateBackup` or `keepSnapshotUntil` could give a snapshot for undo a time that it would not keep. Such names are refused.
- That a snapshot could have half of a bulk load. The table's lock keeps them apart.
- That a reassignment ahead of the state would skip flush notes or read leases. By reading, it falls back to the ordinary way for the first, and waits out the second.
- Four reads of time series differed from the model. The model was wrong: Java's `$` also matches before a last line break, and RE2's does not. With `\z` in the model, the same seed passed.

## Not tried

- TLS, HDFS, S3, zones, read leases, wrong clocks, and full or old disks on real processes. A rolling upgrade, and a backup restored into another cluster.
- A cut network on real processes. Whether the short pauses led to seals on suspicion was not counted.
- Creating, restoring and expiring the gateway's backups, which were only read. Replay on two threads ran only on short logs.
- Bulk loads that spill more than once, or that several clients join. A kill during an export.

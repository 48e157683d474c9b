# Space that nobody referred to stayed for a month

Id: GR1. Status: fixed.

Found by: trying on `421a3865` what users of like stores have reported.

## How it showed

A table of 20 MB was split after its first megabyte, and the upper child lost all its rows. 90 s later the files still had 20.5 MB for 1 MB of rows. The manual allows twice the live data.
Two relatives were then found by reading, and shown by tests. Three flushes or three bulk loads of the same rows stayed at three times their size. And small children of a large file were never merged.

## Cause

A file goes with its last reference, and a shard saw only the garbage among its own rows. Only the coordinator knows whether the rest of a file is a sibling's or nobody's, and only a server knows how many bytes that rest has.
Overwrites were left to size tiers, which begin at four files.

## Options for shared files

| option | verdict, from reading |
|---|---|
| Every child rewrites its part soon after the split, as in HBase | It needs no message. But it writes every byte once more at each split, just when a hot shard is busiest. A snapshot would then keep the parent's file beside the copies, and the next backup would copy them all |
| The coordinator tells the other holders when one lets go | That is an event, which a takeover or a move loses. Making it durable needs a third mark on each reference |
| The coordinator gives the ranges that nobody refers to | It does not know a file's first and last key, and would walk the neighbours for each question |
| **The coordinator gives only the number of the table's references to a file** | Taken. It is one look-up in a count that `shardSizes` already uses |

A shard is *charged* an even share of each file. The charges of all shards add up to what the table stores, so if each shard keeps its charge below 1.6 times its live data, so does the table. No shard need know anything of another's rows.
After an even split nobody rewrites. After an uneven one the small child does, which is cheap, and the large one then has nearly all of the file. When a sibling lets go, the charge doubles.
Snapshots and clones are left out of that count. They have the same rows and not the others, and snapshots will not stay in the coordinator's memory.

A server asks every 20 s, in one call, and only about files in which a survey has found four blocks of others' rows. An older coordinator does not answer, and then each shard is charged what it uses.

## Overwrites

The survey that deletes already had now also runs for any two files, at most every 10 s, and at once after a load. It draws 16 cells, and the other 48 only if one of those is dead. So a time series pays about a quarter of what a shard with tombstones does.
A bound from the summaries was considered, and does not hold: a put of one byte can hide a value of 10 MB.

The limit is three eighths, against 23% for deletes. At 23% a shard that is evenly overwritten would rewrite 3.3 bytes for each that it takes, and at three eighths 1.7. A shard that is half dead shows less than that in one sample of 64 out of about fifty, if the draws were independent.

## Merges

`MergePlanner` divides a file among the idle shards that share it. It first goes by each shard's largest file, so that it need not count two million references in each round.

## Tests

`FreedSpaceTest` has the idle child whose siblings' rows are purged, deleted or overwritten, the even split that stays shared until one half is rewritten, and three flushes or loads. `MergesAfterUndoTest.smallShardsAreMerged…` has the merge.

Not measured: what the added surveys cost a busy server.

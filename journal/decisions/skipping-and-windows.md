# Skipping blocks, windows of time, and compacting for reads

All three build on what [a file now knows about itself](garbage.md).

## Skipping by time and family (U10)

A scan for 100 new cells among 1,500,000 old rows took 4.2 s. Each entry of an index now has the families and the highest timestamp below it, and a cursor passes over entries that its read cannot need, up to whole files. A block by columns also passes old puts without building them.

Only what is too *old* is skipped, since such a put hides nothing above it. One that is too new counts towards a limit on versions, and a tombstone may hide a put of any time. Expired puts are not skipped, since a read must log a horizon for them. Reverse scans skip only whole files.

By itself: a scan for one cell among 120,000 rows ends within one page of work (`ReadCostTest`), and the last twelfth of hourly rows costs [about a third](column-blocks.md#time) of what it did. Skipping files alone would have gained nothing after a compaction.

## Windows of time

Size tiers merge new cells into old files, which then never expire whole. Files are now merged only within a window of a fifth of the limit on age. A file belongs to the window of its median cell, so a few late points move nothing.

More windows would leave less garbage, but each is a file that a recovery must open for every shard. With five, what has expired stays under the 23% that would have it rewritten.
Windows under a megabyte are not kept apart, and with more than ten the shard falls back on size tiers.

By itself, on a steady stream of 40 flushes in each age (`GarbageTest`): files held at most 1.18 times the live data, and 1.41 times with compaction for garbage alone. Each byte was written 2.8 times, its flush included.

## Dead cells that reads keep passing (U5, U11)

The head of a queue took 2.9 s after a million jobs. Its dead rows are small, and often still in memory, so no share of garbage would notice them.

| option | verdict |
|---|---|
| Compact when one read has passed many dead cells | A single scan could rewrite a large shard |
| Remember ranges that are known to be empty | Every write would have to mend them |
| **Add up what reads have wasted, and flush or compact once that equals the cost** | Taken (`WastedReads`) |

A read counts only what it passed beyond the cells that it returned. In a test of 6,000 jobs, no sampled read of the head passed over 4,000 cells. The trials with a million jobs, and with a cell that is often replaced, were not run again.

## What the tests missed at first

The model test passed at once, but a counter showed that it had never made a block by columns: its blocks are too small for them to win. It now has a case with series.
That case still passed with a planted bug that skipped tombstones along with old puts, so `ColumnBlockTest` checks that directly.

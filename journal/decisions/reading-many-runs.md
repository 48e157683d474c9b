# Reading a shard that has many runs

## The problem

A shard keeps up to 13 [runs](shard-runs.md) beside its files, and a read looks into each. A study found 35% more gets and 40% more scans after a flush and a compaction, and proposed one index over a shard's runs.

## The measure, and the roofline

    ./dev mvn -pl :refloat-shard -am package -Dtest=ReadsBenchmark -Dtest.jvm='-Xmx2g -Xms2g -Drefloat.rounds=10'

It has 200,000 rows of 200 bytes in 32 shards, all cached. Half of the reads go to a hundredth of the rows, and every answer is checked. `-Drefloat.keepRuns=true` leaves out the merges.

A profile showed no hot method: the time goes into misses of the processor's caches, one after another. A seek passes the root, a section's index, the block cache's table, node and key, and then the block, which is some 15 misses or 2.5 µs for each run or file.
With a miss at 100 ns, a get could take about 1 µs (a filter, a table and the row), and a scan of 50 rows about 12 (one seek, and copying the rows).

## What each change gave

Microseconds of one thread, in three runs. Each is the best of ten rounds, since the machine had a load of 55 to 70. We ran the class straight from `java`, with the four builds side by side on four cores. Each row includes those above it.

| | ten runs: get | scan | six files and some ten runs: get | scan | one file: get | scan |
|---|---|---|---|---|---|---|
| before | 5.3, 5.7, 6.0 | 46, 47, 52 | 6.6, 6.6, 6.6 | 52, 52, 54 | 3.8, 3.9, 4.1 | 21, 22, 23 |
| The row is hashed once. A run's filter is asked first, and its root is passed over. A file keeps a root of up to 2 KB (`HeldIndexes`) | 3.8, 4.1, 4.9 | 43, 52, 58 | 5.1, 5.4, 5.6 | 46, 53, 56 | 3.7, 3.9, 4.0 | 21, 22, 22 |
| A block's search compares rows before it decodes cells. A row needs no key for its first family, and no tree to find that | 3.7, 4.0, 4.5 | 41, 43, 47 | 4.7, 5.0, 5.1 | 41, 46, 61 | 3.3, 3.6, 3.8 | 19, 20, 20 |
| **Runs are merged once reads have paid for it** (`RunSeeks`) | 3.1, 3.7, 5.0 | **20, 22, 28** | 4.7, 4.8, 5.4 | **35, 38, 43** | 3.4, 3.5, 3.5 | 18, 19, 19 |

So a shard of runs scans twice as fast as it did, and as fast as one file. Gets gain a third, nearly all of it from the first change, which did nothing for scans.
We are still over three times from the roofline for a get, and over one and a half for a scan. The shard was 30% of a server's time for gets and 44% for scans, so a server should gain about a tenth and a quarter. **That was not measured, nor was the ratio to HBase.**

## The one index is a merged run

| option | verdict |
|---|---|
| A sorted view of all runs, with a block and an offset for each cell, as in REMIX | Not built. Cells in [blocks by columns](column-blocks.md) have no offsets, and those are the blocks of time series. It costs nearly a merge to build, every seal or merge outdates it, and a scan still fetches a block of each run. |
| Anchors shared by the runs, each of which keeps its block for each anchor | Not built. It spares the two searches in indexes, which the profile put at under half of a seek. |
| One filter for all runs | Not built. A run's own now costs a get about 0.1 µs. |
| A flush, once reads have paid | It makes small files, which compaction then pays for, and its blocks can fall out of memory. |
| A merged copy beside the runs | It leaves the checkpoints alone, but takes their memory twice. |
| **Merge the runs themselves** | It is the best index that there can be, takes no memory, drops dead versions, and uses the code that merges runs anyway. |

[That had been tried](reads-third-pass.md#scans-gained-nothing), and taken out because it stored 400 MB again and showed no gain. Two things differ now.

- **A merge alone is not stored.** As long as a shard has no new edit, the manifest keeps its old runs, which hold the same edits. So a table that is loaded and then read writes nothing more.
- **Each run has an account of its own.** The newest runs are merged as soon as the reads since their birth have wasted 8 ns for each of their bytes, and a large old one only much later. So the merges cost at most about what the reads had wasted, and a shard that nobody reads is left alone.

The cost is for a shard that is written and scanned hard at once. It stores its edits more often, by up to a byte for each 8 ns that its reads waste. We did not measure that on a cluster.

## What is left

Files still cost a seek each, and a get asks the block cache for a filter of each. The cache's five dependent misses are the largest single part, at 10 to 15%.

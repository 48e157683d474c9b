# Blocks by columns

## The problem

A point of a time series took 14.6 bytes in a trial with rows of OpenTSDB's shape, where HBase with `FAST_DIFF` and Zstandard took 4.2. On the livelier series of `drill steady --rows metrics` it took 18.5.
A block by rows repeats a timestamp, an epoch, a counter and some lengths for each 8-byte value, and LZ4 cannot see that numbers are near each other.

## The design

- **Every field is a column of numbers.** A key or a qualifier is a head from a dictionary and a tail of up to 8 bytes. A value of up to 8 bytes, or one that spells a number, is a number.
- **One codec serves all columns** (`LongPacker`). It takes segments of up to 128 numbers, as levels or as steps, divides out their common factor, packs them into equal widths and patches the outliers. Doubles and floats with few decimals become integers first. A column that never changes is one number.
- **A series may run along a row, or down the rows.** The block tries which is more alike, and cuts its segments where a series ends.
- **Each block chooses.** Columns are tried if cells are small and there are four or more to a series, and kept if they are smaller. Other blocks are what they were.
- **The cache holds the packed block.** A seek is a binary search that decodes only the segments which it touches. LZ4 still goes over the stored block, for the dictionaries.
- **A compaction gives its puts one sequence** (`SequenceFolder`).
- **A compaction uses Zstandard while that saves a fifth**, which it tries on one block in 32. Flushes and runs keep LZ4, since a recovery waits for them.

## Sizes, and what each change gains by itself

Bytes for each cell in a whole file, index and filter included, from `FileSizeBenchmark` with a seed that nothing was tuned on. The made-up series are a quarter flat, 30% counters, 20% whole gauges, 15% with two decimals and 10% full doubles.
The recorded ones are this machine's own counters from `/proc`, read every 2 s for 50 minutes. The column "only one sequence" is from another seed.

| data | before | only one sequence | only Zstandard | those two | only columns | **all** |
|---|---|---|---|---|---|---|
| a row for each series and hour | 19.4 | 14.4 | 15.4 | 9.9 | 3.1 | **1.8** |
| versions of one column | 15.6 | 10.4 | 11.9 | 6.6 | 3.0 | **1.7** |
| a row for five metrics of a host | 19.2 | 14.5 | 11.6 | 7.5 | 3.9 | **2.1** |
| a row for each point | 23.5 | 17.9 | 16.8 | 10.1 | 4.5 | **2.3** |
| counters as text | 21.0 | 16.0 | 16.9 | 11.9 | 3.1 | **1.7** |
| 1,212 recorded series | 15.7 | | 10.8 | 5.9 | 1.9 | **0.6** |
| those of them that mostly change | 18.4 | | 12.5 | 7.8 | 2.8 | **1.4** |
| timestamps as a server picks them | 19.9 | 15.3 | 15.7 | 10.5 | 5.9 | **4.4** |
| only full doubles | 24.5 | 19.3 | 24.5 | 15.3 | 8.2 | **6.9** |
| a run: one point of each series | 22.4 | 18.0 | 16.1 | 12.5 | **11.2** | 8.6 |
| events in JSON | 44.1 | 40.5 | 27.4 | 23.1 | 44.1 | **23.1** |
| 100 random bytes | 121.2 | 116.1 | 114.4 | 109.4 | 121.2 | **116.6** |

So columns win on all series, and Zstandard on text. On random values it would save 6% for twice the time to write, and is not used. A flush or a run gets "only columns".

By our estimate the made-up values hold 1.4 bytes of information each. The 0.3 bytes that a flat series takes are most of the rest: keys, first values and the index.

In `drill steady --shape tiny --rows metrics --measure 40s`, seeds 21 to 23, old and new in turn, a point took 18.5 to 18.7 bytes before, 2.5 to 2.6 once flushed, and 1.8 once compacted. Every point was checked. HBase was not run on these points.

## Why sequences are raised, and not cleared

The obvious way is to set them to zero where nothing older remains. But a lower sequence would put a backfilled cell under an older horizon, and would hide a change from a row that is being read in pieces. A higher one has neither fault, and works for any unbroken stretch of files.
It has two exceptions, each with a test that fails without it: a put that a horizon hides, and a shard that still has a dead server's edits, which after a merge may be older than the other half's files.
A row that is read in pieces may now have to start again if its shard both moves and is compacted meanwhile. Flushes keep their sequences, or every move would cause that.

## Time

`ReadBenchmark`, in ns of one thread, two runs of each in turn. It includes [the skipping](skipping-and-windows.md). The machine was very busy, and equal code differed by up to a factor of two.

| | before | after |
|---|---|---|
| series: a scan, for each cell | 97, 189 | 115, 109 |
| series: the last twelfth of each row, for each stored cell | 77, 150 | 27, 41 |
| series: a cold get of one column | 12,300, 10,700 | 8,700, 6,200 |
| series: a compaction, for each cell | 176, 149 | 308, 216 |
| a random cell in each row: a get | 9,600, 4,700 | 5,500, 4,400 |
| the same, cold | 9,100, 7,500 | 8,500, 8,100 |
| the same: a compaction, for each cell | 382, 311 | 618, 455 |
| ten random cells: a get of one | 5,400, 6,300 | 6,800, 6,800 |
| the same, cold | 7,800, 10,800 | 9,100, 9,200 |

Compactions take about half as long again, also on random values. We did not trace how the summary, the bounds and the sequences share that. They are now paced by their cells as well as their bytes, or small output would let them run flat out.

Gets of ordinary rows did not measurably gain. A third of one is the search within blocks, and by the profile that is mostly waiting for memory. Denser marks among large cells, a merge on an array and a quicker comparison of short qualifiers are all lost in this noise.

Through a client nothing could be told either, with a whole cluster on three cores: 200 series took 47 to 126 ms before and 71 to 142 ms after. That is 1 to 3.5 µs a point, of which the shard needs about 0.1.

## Bytes to disk

The drill's 65 to 82 bytes for each client byte hardly moved. File nodes write only 9.4 to 9.7 of them, against a goal of 8, and the log is still not compressed.
The rest is charged to the catalog's members, each of which showed 850 MB of `write_bytes` for 18 MB that it had passed to the kernel. We guess that the kernel counts a whole large page for each small synced write. That was not checked against the device.

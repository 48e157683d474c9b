# Where the time of YCSB's reads and scans goes

## The question

On eight cores YCSB gets about 25,000 reads a second (workload C) and under 4,000 scans of some fifty rows (E). We profiled both with async-profiler, attached to every process of `./refloat bench ycsb --only C,E`.
The servers take 55 to 75% of the processors, and YCSB most of the rest. All share one machine, so the servers run [with only the quick compiler](../decisions/localcluster-jvm-settings.md) and two processors each.

| share of the servers' time | C, before | C, after | E, before | E, after |
|---|---|---|---|---|
| in the shard | 37% | 26% | 40% | 31% |
| of which: getting blocks, cached or not | 9% | 1% | 7% | under 2% |
| of which: reading rows | 7% | 6% | 30% | 25% |
| building and encoding the reply | under 5% | under 5% | 19% | 23% |
| network threads | 33% | 41% | 15% | 20% |

The first profile had a million records and the second half a million, on another machine, so the fall in getting blocks is partly from that.

## What we changed

- [The cache is larger](../decisions/server-warm-heirs.md), and a block ends with a row, so that a get needs one block and stops there.
- Cells of one row share its key in memory, so most comparisons of rows end without reading it.
- A read counts its memory once for each row or 16 KB, where it took two locks for each cell.

## What came of it

**Not a gain that we can show.** [In three runs of each commit](earlier-benchmarks.md#ycsb), C went from 20,652 to 23,389 and E from 3,934 to 3,881, and runs of one commit differed by more than that. Half a million records nearly fitted the old cache too.

What is left is flat: no method has 5%. Most of a get is the call around it, since 64 threads that each wait for their answer leave little to batch. A scan makes three objects for each cell before it has bytes to send.
Encoding a page straight from the blocks would save up to a quarter of a scan, and is the next thing to try. It needs a reply type that holds encoded rows, in the simulated network too.

We also tried the optimising compiler in every process, and it was far slower, with a fifth of the servers' time spent compiling. That machine was losing processors to its host, so the run proves little.

# The write path's drills at version 8

Every run is listed. Each had four cores of a busy machine with 32, and the drills were not changed. Builds shared those cores during the first `overload`.

| drill | commit | seed | result |
|---|---|---|---|
| `zombie` | `e79c6efd` | 795934686 | Passed, with 259,619 acknowledged writes |
| | `1f0dc719` | 1174262595 | Passed, with 263,573 |
| `overload` | `e79c6efd` | 1699007392 | Passed. Goodput 2.08. The quiet table's p99 went from 426 to 1,005 ms |
| | `1f0dc719` | 1088910126 | Passed. Goodput 2.07, and from 533 to 952 ms |
| `hostile` | `e79c6efd` | 1968600421 | Passed all 25 attacks |
| | `1f0dc719` | 446489341 | The same |

A goodput of 2 means that the drill had put the capacity too low, at 7,000 to 7,500 writes a second. So it offered about one and a half times what the cluster could do, and not three times.

After [the last changes to the write path](../decisions/write-path-third-pass.md), `drill simulation` passed 30 plain seeds from each of 9184000 and 9184100, and 60 of expiry from each of 9184200 and 9184300.

## Metrics

`drill steady --shape tiny --rows metrics --measure 180s` ran once at `1f0dc719`, with seed 1407365381. It wrote 15.3 million points and passed. We did not check that compaction had become steady.

| | measured | target |
|---|---|---|
| Bytes for a point, once flushed | 2.49 | 3 |
| Once compacted | 1.79 | |
| Bytes to disk for each client byte, all roles | 6.68 | 8 |
| File nodes alone | 6.49 | |

## The gateway's ingest

`GatewayCostBenchmark` ran at `1f0dc719`, cut down to its batches: 500 rows from each of eight callers, in turns of 5 s. Its table has microseconds, and these rows are not read back.

| thousands of rows a second | four turns of warming | 1 | 2 | 3 |
|---|---|---|---|---|
| Our Java client | 20, 40, 60, 72 | 93.7 | 122.4 | 115.7 |
| Google's, through a gateway | 8, 17, 33, 47 | 47.0 | 51.4 | 71.6 |
| Its share | | 50% | 42% | 62% |

**The target of 60% is missed in two turns of three.** The gateway took 10 to 12 µs a row from the same four cores, and was still getting quicker.
[At version 7](../decisions/write-path-second-pass.md#the-gateway) it reached 69 to 98%, with batches of 1,000 and a table of milliseconds. That load was not run again, so this shows no regression and rules none out.

# What the fixes up to `05d086c6` cost

`67bf8071` (old, before the fixes) and `05d086c6` (new) took turns, three times each, with [the earlier page's](cost-at-version-10.md) commands and kind of machine. Nothing was tuned, and no run is left out.

## Gets and puts

All six runs passed their check of the values.

| | old 1; 2; 3 | new 1; 2; 3 | new median over old |
|---|---|---|---|
| gets (C), a second | 47,206; 50,321; 44,181 | 46,793; 52,027; 41,463 | 0.99 |
| their p99, ms | 7.2; 8.1; 8.4 | 8.2; 7.8; 9.1 | 1.00 |
| puts, a second | 9,206; 10,599; 10,069 | 10,682; 10,417; 9,975 | 1.03 |
| their p99, ms | 30.4; 20.3; 21.6 | 20.0; 21.2; 22.2 | 0.98 |
| half gets and half updates (A), a second | 23,672; 29,513; 29,832 | 29,261; 30,218; 27,386 | 0.99 |
| the whole run waited for the host, s | 19.4; 1.8; 3.5 | 3.8; 1.3; 3.9 | |

**The slower mixed load and the longer p99 of gets, seen at `da65e9d3`, did not show again.** All ranges overlap. But one commit's runs differ by a tenth or more in both, and the host held up old 1, so a cost of that size is not ruled out.

## A second backup of an unchanged table

**In runs 2 and 3 of both commits, `table create` failed** with "table 't' already exists", because our script did not delete the cluster's data between runs.
Those four runs loaded new values over the same keys, compacted them and went on, so only the first pair had a new cluster. We did not repeat them.
Every run began with an empty backup folder, which held 591 MiB after each of the three backups. All other commands passed, `verify` included.

| seconds | old 1; 2; 3 | new 1; 2; 3 | new median over old |
|---|---|---|---|
| first backup | 3.01; 2.78; 2.82 | 2.90; 3.00; 2.83 | 1.03 |
| second backup | 1.37; 1.34; 1.39 | 2.62; 2.70; 2.58 | **1.91** |
| third backup | 1.39; 1.33; 1.43 | 2.58; 2.57; 2.53 | **1.86** |
| `table list` | 1.38; 1.24; 1.27 | 1.39; 1.31; 1.32 | 1.04 |

**A second backup still takes nearly as long as the first.**

## A lost rack

This is `twentieth` with a quarter of its log. All six runs passed their check of 14.2 to 14.4 million acknowledged writes, with 800 orphaned shards and no healthy server evicted.

| run | seed | blackout from the fault; from detection, s | bystanders' p99, ms | p99 before; after, ms | processor time of the whole run, s | waited for the host, s |
|---|---|---|---|---|---|---|
| old 1 | 1232189020 | 2.20; 2.01 | 592 | 63; 98 | 2,388 | 2.4 |
| new 1 | 2105661183 | **1.79**; 1.60 | 475 | 50; 103 | 2,131 | 3.1 |
| old 2 | 1494493527 | 1.38; 1.17 | 382 | 55; 106 | 1,901 | 0.9 |
| new 2 | 1943255834 | **1.75**; 1.56 | 664 | 66; 104 | 2,076 | 0.8 |
| old 3 | 651731382 | 1.58; 1.39 | 608 | 57; 70 | 1,994 | 1.4 |
| new 3 | 1385593895 | **1.42**; 1.23 | 662 | 57; 104 | 2,116 | 1.8 |

**The median blackout went from 1.58 to 1.75 s**, and the median processor time rose by 6%. Both are inside the old range, and the new commit was back sooner in two pairs of three, so this proves no cost.
But the median rose on the earlier page too, by 0.27 s. Every run of both commits misses the target of 0.5 s, and the limit of 1 s.

# `twentieth` at version 7: 1.3 s against 2.2, and still over the limit

`5cc1e4c3` (old, version 6) and `6e1725c1` (new) ran alternately, on a fresh virtual machine with 32 otherwise idle cores:

    ./refloat drill rack-loss --shape twentieth --log-mb 512 --warm-up 30s --observe 5s --json

To save time this has a quarter of the shape's log, 1.1 GB in all, and sets its own warm-up and time of observation. So it does not compare with [the default's 1.7 to 1.9 s](twentieth-with-quick-verdicts.md).
Each commit ran its own drill. All six runs passed their check of 14.3 to 15.0 million acknowledged writes, with 800 orphaned shards and no healthy server evicted.

| run | seed | from the fault, s | half; 90% back, s | longest wait, s | bystanders' p99; longest, ms | p99 before, ms | probe with no fault, ms | processor time in the blackout, s | waited for the host, s |
|---|---|---|---|---|---|---|---|---|---|
| old 1 | 1903161312 | 2.08 | 1.65; 1.96 | 2.05 | 838; 1,321 | 343 | 698 | 55 | 12.5 |
| new 1 | 98247129 | **1.19** | 0.95; 1.12 | 1.26 | 561; 925 | 56 | 118 | 32 | 3.2 |
| old 2 | 1718378147 | 2.18 | 1.63; 1.86 | 2.24 | 753; 1,449 | 356 | 728 | 59 | 0.8 |
| new 2 | 338905854 | **1.58** | 0.96; 1.41 | 1.52 | 575; 930 | 48 | 123 | 39 | 0.4 |
| old 3 | 1878667441 | 2.21 | 1.53; 1.79 | 2.19 | 743; 1,433 | 61 | 563 | 55 | 0.3 |
| new 3 | 228296313 | **1.32** | 1.03; 1.20 | 1.33 | 472; 786 | 52 | 223 | 33 | 0.4 |

- **Every run misses the target of 0.5 s, and the limit of 1 s.** The median fell by 39%, for all changes together.
- **Bystanders' p99 misses its 100 ms** about fivefold. None of them now waits a second, as some did in every old run.
- The probe alone takes 0.3 to 0.6 s less than it did. The gain is not merely the probe's, since the longest wait of the load's clients fell as much as the blackout.

| seconds from the fault until the last | old 1, 2, 3 | new 1 | new 2 | new 3 | floor, as estimated before |
|---|---|---|---|---|---|
| server is declared dead | 0.20, 0.21, 0.19 | 0.20 | 0.20 | 0.19 | 0.20 |
| log is fenced | 0.66, 0.67, 0.74 | 0.24 | 0.30 | 0.37 | 0.21 |
| heir has its command | 0.86, 0.83, 0.82 | 0.30 | 0.37 | 0.53 | 0.22 |
| heir has read the logs | 1.20, 1.13, 1.33 | 0.63 | 0.49 | 0.62 | 0.22 |
| heir has opened its shards | 1.54, 1.49, 1.78 | 0.95 | 1.03 | 0.92 | 0.23 |
| shard is back | 2.08, 2.18, 2.21 | 1.19 | 1.58 | 1.32 | 0.25 |
| request of the backlog is answered | 2.46, 2.61, 2.53 | 1.42 | 1.72 | 1.45 | |

The fence gave about 0.4 s of the gain. Most of what is left comes after the logs are read: 0.30 to 0.53 s until the last shard is open, and 0.24 to 0.56 s more until the last is back.
The blackout's processor time amounts to 25 to 27 of the 32 cores on both sides, which suggests that work, and not a timer, sets its length here. These runs were not profiled.

# `twentieth` after the losses: no violation, and slower in two runs of three

Does losing a rack cost more at `39c0b0da` (new) than at `eca08f7b` (old)? It may. The median blackout from detection was
**4.50 s (2.45-6.72) against 2.81 s (2.41-2.95)**. The host was noisy and the tables differ, so these runs do not give the cause.

## What was run

Each commit was built with `./refloat --version`. They then ran alternately, three times each, with fresh seeds and no warm-up run.

    ./refloat drill rack-loss --shape twentieth --json                   # old
    ./refloat drill rack-loss --shape twentieth --json --shared-probe    # new

The machine was a fresh virtual one, with 32 otherwise idle cores (AMD EPYC) and 128 GiB. **Its host was shared**, and kept the
processors waiting for 89 to 1,024 s in all per run, beside 3,500 to 4,400 s of work. A run took 192 to 250 s.

What differs between the sides:

- 71 commits, to the drill as well as the store.
- The new table has the default limit on age, a week (`max_age_s` 604800), and its load adds [cells that expire](../decisions/drill-real-tables.md). The old has neither.
- Both probes go [through the load's clients](../decisions/drill-cheap-probe.md). But the new one is also rehearsed on the survivors, and its scan meets an expired cell.

## Every run, in order

All six were `ok`, with 800 orphaned shards and 4.5 GB of log. None had a violation or evicted a healthy server.

| run | seed | from detection, s | from the fault, s | detect, fence, split, open, client, s | bystander p99; longest, ms |
|---|---|---|---|---|---|
| old 1 | 1219938792 | **2.81** | 4.97 | 2.16, 0.42, 0.71, 0.91, 0.77 | 713; 1,863 |
| new 1 | 1326574962 | **6.72** | 11.21 | 4.49, 0.89, 1.00, 1.56, 3.28 | 3,693; 7,013 |
| old 2 | 1674472110 | **2.95** | 5.23 | 2.28, 0.42, 0.62, 0.47, 1.44 | 787; 1,420 |
| new 2 | 310509676 | **4.50** | 8.65 | 4.15, 1.08, 0.87, 1.00, 1.55 | 1,317; 3,609 |
| old 3 | 569361417 | **2.41** | 4.34 | 1.94, 0.34, 0.46, 0.50, 1.10 | 548; 1,089 |
| new 3 | 326824443 | **2.45** | 4.41 | 1.96, 0.34, 0.57, 0.54, 1.00 | 690; 1,386 |

| run | acknowledged writes | expiring cells: written; seen to expire | p99 before the fault, ms | probe with no fault, ms | waiting for the host, s |
|---|---|---|---|---|---|
| old 1 | 44,132,608 | none | 202 | 1,450 | 810 |
| new 1 | 45,221,253 | 56,226; 8,064 | 516 | 916 | 390 |
| old 2 | 44,282,596 | none | 195 | 896 | 600 |
| new 2 | 45,370,656 | 57,774; 7,977 | 445 | 1,226 | 1,024 |
| old 3 | 43,824,656 | none | 166 | 494 | 218 |
| new 3 | 44,141,639 | 44,947; 6,301 | 320 | 742 | 89 |

Gets follow only a fifth of the expiring cells. No extra lateness was excused.

## What it shows

- **Every run, old and new, missed the targets** of 1 s from detection, 4 s from the fault, and for bystanders a p99 of 100 ms and no wait over 1 s.
  Neither side reproduced [the 0.95 to 1.02 s](earlier-benchmarks.md#at-twentieth) of an earlier commit, which was not run here.
- **The new side's p99 was about twice the old's before any fault**, in all three pairs, even in the run that waited least for the host.
- In the two slow runs, detection took over 4 s instead of about 2, and every later phase was longer too.
- The waits for the host do not rank the runs: the worst run waited less than two of the old ones. But they are totals, and say nothing of the seconds of the blackout.

Not run: the new commit with `--max-age 0 --shared-probe`, which would tell the cost of the limit from that of the other changes.

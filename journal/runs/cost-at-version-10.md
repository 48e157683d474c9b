# What the fixes up to version 10 cost

`67bf8071` (old, before the fixes) and `da65e9d3` (new) ran alternately, old first, three times each, on an idle machine with 32 cores. The lost rack ran on a second such machine. Both were virtual.
Each commit ran its own commands with shipped settings, on a new cluster each time. There was no run for warming up. No run failed, and none is left out.
The figures are for all changes together. Later commits were not timed.

## Gets and puts

    ./refloat bench ycsb --records 200000 --each 10s --only A,C --json

That is four servers, 64 threads and rows of 1 KB, with every value that is read checked. The puts are those that load the table, on servers that have just started.
The runs are short, and do not compare with [those beside HBase](requests-at-version-8.md), which had another load.

| | old 1; 2; 3 | new 1; 2; 3 | new median over old |
|---|---|---|---|
| gets (C), a second | 44,114; 48,469; 48,257 | 45,950; 42,961; 47,414 | 0.95 |
| their p99, ms | 7.6; 7.3; 7.8 | 8.3; 8.8; 8.0 | **1.10** |
| puts, a second | 9,534; 10,242; 10,945 | 10,397; 9,908; 10,110 | 0.99 |
| their p99, ms | 28.4; 21.8; 20.5 | 20.2; 21.3; 21.8 | 0.98 |
| half gets and half updates (A), a second | 31,290; 30,642; 30,743 | 30,608; 28,250; 27,719 | **0.92** |
| the whole run waited for the host, s | 9.0; 2.5; 3.8 | 1.7; 5.0; 3.6 | |

**The mixed load is 8% slower, and the p99 of gets is a tenth longer.** In both, every new run was worse than every old one, though narrowly. For the rates of gets and of puts alone, the ranges overlap.

## A second backup of an unchanged table

These commands followed in each run. The table had 800,000 cells, and its backup was 591 MiB in 16 files. Each time is of a whole command, with the start of its JVM, so `table list` is there for comparison.

    ./refloat cluster up
    ./refloat table create t --family m --shards 16
    head -c 600000000 /dev/urandom | base64 -w 1000 | awk '{printf "%04x%08x\tm:v\t%s\n",NR*40503%65536,NR,$0}' > cells
    ./refloat import t --bulk < cells
    ./refloat table compact t
    for b in b1 b2 b3; do time ./refloat backup create t $b --to "$PWD/bk"; done
    time ./refloat table list
    ./refloat backup verify b2 --from "$PWD/bk"
    ./refloat cluster down

| seconds | old 1; 2; 3 | new 1; 2; 3 | new median over old |
|---|---|---|---|
| first backup | 2.94; 2.77; 2.90 | 2.83; 2.96; 3.10 | 1.02 |
| second backup | 1.37; 1.29; 1.38 | 2.51; 2.60; 2.59 | **1.89** |
| third backup | 1.35; 1.26; 1.34 | 2.55; 2.59; 2.69 | **1.93** |
| `table list` | 1.30; 1.25; 1.36 | 1.22; 1.25; 1.37 | 0.96 |

**A second backup now takes nearly as long as the first**, since it [reads and checks every file that it shares](../bugs/complete-backup-could-not-be-restored.md).
Beyond the time of `table list`, it took 1.2 to 1.4 s, where it took under 0.1 s. So the ratio should be higher for a larger table, but we timed only this size, which fits in the page cache.
With both commits the later backups added no data file, and `verify` found the second one sound.

## A lost rack

    ./refloat drill rack-loss --shape twentieth --log-mb 512 --warm-up 30s --observe 5s --json

To save time this has a quarter of the shape's log, 1.1 GB in all, as [at version 7](twentieth-at-version-7.md). The whole shape was not run, so these figures do not compare with [version 8's](twentieth-at-version-8.md).
All six runs passed their check of 14.3 to 14.4 million acknowledged writes, with 800 orphaned shards, 102,000 live writes a second and no healthy server evicted.

| run | seed | blackout from the fault; from detection, s | bystanders' p99, ms | p99 before; after, ms | processor time of the whole run, s | waited for the host, s |
|---|---|---|---|---|---|---|
| old 1 | 1351786494 | 1.92; 1.72 | 862 | 57; 148 | 2,503 | 21.0 |
| new 1 | 206362795 | **1.69**; 1.49 | 526 | 67; 159 | 2,281 | 10.2 |
| old 2 | 1333926534 | 1.35; 1.16 | 484 | 67; 115 | 2,019 | 1.2 |
| new 2 | 1350193366 | **1.46**; 1.27 | 668 | 74; 130 | 2,100 | 1.0 |
| old 3 | 98302259 | 1.42; 1.21 | 599 | 64; 80 | 1,960 | 1.1 |
| new 3 | 107266981 | **1.71**; 1.52 | 533 | 110; 126 | 2,131 | 1.2 |

**The median blackout went from 1.42 to 1.69 s.** That is inside the old range, so three runs do not prove a cost. But the slowest old run is the one that waited most for the host.
In the two quiet pairs the new commit's blackout was 0.11 and 0.29 s longer, and its run took 4 and 9% more processor time. We did not trace why. Every run of both commits misses the target of 0.5 s, and the limit of 1 s.

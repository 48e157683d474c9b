# Earlier benchmarks

This was the manual's page of benchmarks, with every run, the worse ones too. [docs/benchmarks.md](../../docs/benchmarks.md) now has the last build's figures, and [the page that it replaced](#the-page-of-versions-6-to-13) is at the end.
Of the rest, all but the sections on time series and dashboards, and the row on pauses, are from `0c425d1a` or before. Reads were then [not yet confirmed with storage](cost-of-the-fixes.md).

Unless a section names others, the machine is a virtual one with 32 AMD EPYC cores, 125 GiB of memory and one ext4 disk, on Linux 6.18. It ran nothing
else, though its host had other tenants. All nodes are processes on it, so they share that disk and talk over loopback.

## What to run

Each is `./refloat drill ... --json`, checks every answer, and takes `--shape` and options for the nodes, such as
`--server-option=--lease-ms=100`. [The journal](../decisions/drill-instruments.md) gives the reasons for the definitions.

| to learn | run | read |
|---|---|---|
| the blackout, and where it went | `rack-loss` | `blackout_from_detection_s`, `blackout_from_fault_s`, `timeline`, `phases`, `costs` |
| what each client waited | `rack-loss --clients 400` | `longest_wait_s`, `clients_longest_waits` |
| what the measuring added | `rack-loss` | `probe` |
| how others fared | `rack-loss` | `bystander_p99_ms`, `bystander_longest_ms`, `healthy_evicted`, `first_reads` |
| how it grows with the log | `rack-loss --log-mb N` | `unflushed_bytes`, `unsplit_bytes` |
| how it grows with data at rest | `rack-loss --data-mb N` | `blackout_from_detection_s`, `first_reads`, `cache_mb` |
| rows of twenty tiny cells | `rack-loss --rows metrics` | `blackout_from_fault_s` |
| the rack with the active coordinator and the catalog's leader | `rack-loss --with-leaders` | `timeline` |
| dropped packets, in place of stopped processes | `rack-loss --fault cut` | `timeline` |
| one zone of three | `rack-loss --shape zones` | `blackout_from_fault_s` |
| a first loss beside later ones | `rack-loss --losses 3` | `later_losses`, `worst_blackout_from_fault_s` |
| what a stall costs, and whom it gets evicted | `false-alarms [--only CASE]`; [figures](../decisions/stall-cost-of-a-cut.md) | `targets_missed`, `cases`: `longest_wait_s`, `healthy_evicted` |
| five losses in a row, and being whole again | `lifetime` | `targets_missed`, `losses`: `repaired_s`, `balanced_s` |
| whether anything grows for ever | `simulation --days 180` | `trends` |
| one server killed | `rack-loss --lose server --fault kill` | `blackout_from_fault_s` |
| one shard with most of a log | `rack-loss --hot-shard-percent 80` | `hot_shards` |
| when latency is normal, under repair | `rack-loss --repair` | `aftermath`: `normal_again_s`, `normal_for_good_s`, `repair` |
| the highest load | `capacity` | `highest_writes_per_s` |
| the fault at 70% of that | `rack-loss --load-percent 70` | `aftermath`: `held_before`, `tipped_over` |
| what each single fault costs | `failover [--only CASE]` | `cases`: `longest_wait_s`, `healthy_evicted` |
| the way back after every node lost power | `power-loss [--data-mb N --log-mb N --bad-disk old]`; [figures](../decisions/cold-start.md#figures) | `returns`: `coordinator_s`, `shards_open_s`, `serving_s`, `backlog_s` |
| the pause of a planned change | `pauses` | `move`, `split`, `merge`; `idle` is the floor |
| the rate and cost of writes | `steady [--only batched]` | `writes_per_s`, `single_writes_per_s`, `disk_bytes_per_client_byte`, `heap_bytes_per_unflushed_edit` |

The table of `rack-loss` has a limit on age of a week (`--max-age`). Some of its cells are dated so that they expire during the run, and none may go early, stay late or come back.
The runs below had no limit, and sent the probe through the load's clients. `--max-age 0 --shared-probe` does the same.

`scripts/plot.py --help` says how to draw results of `rack-loss` and `lifetime`. It needs Matplotlib (`pip install matplotlib`).

## Tidewell's size, on 188 machines

600 real servers, 240,000 shards and 2 million writes a second. One rack is cut off from everything and then loses power:
40 servers and their file nodes, with 16,000 shards, 90 GB of log and 805 million unflushed edits. All runs are at `11fd540`.
Later commits changed how the coordinator sends commands, how heirs wait for splitters, hedged reads and batches of writes, and have not run at this size.

| asked for | seen | |
|---|---|---|
| no acknowledged write lost or doubled | none, among 918 to 967 million in each of five runs | met |
| every shard back within 60 s of detection, wholly unsplit and with the coordinator killed in mid-recovery | 8.7 s | met |
| the splitting is spread | each of the 560 survivors read 127 to 181 MB of log (median 165), and replayed 1.33 to 1.51 million edits | met |
| 2 s from detection | 3.42, 1.38, 1.29 s | **two runs of three** |
| 5 s from the fault | 5.16, 3.14, 3.06 s | **two runs of three** |
| 10 s from the fault, with the active coordinator and the catalog's leader | 6.00 s | met, in one run |
| no bystander waits over 1 s | at most 0.65 s; unsplit 1.01 s | met, unless unsplit |
| no healthy server is evicted; the rack's return breaks nothing | none; no request failed, and none waited over 0.33 s | met |
| 80% of linear growth in writes a second | 100% from 30 servers to 600, but 74% from 120 | see [below](#writes-a-second) |

![Shards back online against time, at full size](plots/full.svg)

| run | seed | from detection, s | from the fault, s | fence, split, open, client | bystanders' p99 and longest, ms | million writes checked |
|---|---|---|---|---|---|---|
| headline, first | 7021 | **3.42** | 5.16 | 0.08, 0.67, 0.14, 2.53 | 194, 651 | 967 |
| headline, second | 7023 | **1.38** | 3.14 | 0.09, 0.74, 0.16, 0.39 | 147, 360 | 965 |
| headline, third | 7024 | **1.29** | 3.06 | 0.11, 0.93, 0.15, 0.10 | 149, 454 | 963 |
| with both leaders | 7025 | **1.78** | 6.00 | 0.09, 0.80, 0.16, 0.72 | 124, 492 | 933 |
| unsplit, coordinator killed | 7022 | **8.71** | 10.48 | 0.09, 7.75, 0.83, 0.04 | 274, 1,009 | 918 |

In the first run, 38 of the 40 servers' shards were back 2.80 s after the fault. The other two were both watched by one load machine,
whose host was taking 36% of its processors' time in those seconds. That is the likely cause, and the run counts as it is.
In the unsplit run the coordinator was killed 2 s after detection, with all 16,000 shards still away, and its successor was active 0.7 s later.

### What was real

Every server, file node, coordinator and catalog member was a process from the release archive, and every write was synced to three
disks in different racks. The load is the drills' usual uneven mix, and every row was read back at the end.

| machines | each ran |
|---|---|
| 140 of 8 cores, in 14 racks | 4 servers with heaps of 3 GB, and one file node |
| 20 of 8 cores, the lost rack | 2 servers with heaps of 9 GB and flushes held back, and one file node |
| 20 of 8 cores | one client and its share of the drill, at 100,000 writes a second |
| 5 of 4 cores, 3 of 8 | a catalog member; a coordinator |

Not real: **the 90 TB at rest did not exist**, so orphans had no ordinary files to open and reads were mostly of memory. Only the lost rack had a
backlog. There were 160 file nodes and not 600, and 20 clients. Each cluster was three minutes old, and the rack was back before repair
would have begun. The coordinators and catalog members had machines of their own; to lose the leaders, their two machines were cut off with the rack.
`ok` in a result covers the promises only: evictions and waits are figures to be read.

[docs/operating/deploying.md](../../docs/operating/deploying.md) says how to start the machines and cause the fault. The load machines each ran

    refloat drill rack-loss --fault outside --lose-rack lost --cluster $COORDINATORS --catalog $CATALOG \
        --shape full --servers 600 --members $MEMBERS --member $I --seed 7021 --warm-up 40s --json

The unsplit runs had `--unsplit --warm-up 30s`. Only the headline runs, and the first at 30 and at 120 servers, waited for the rack's return.

### The machines, and their floor

They were virtual, on shared AMD EPYC hosts, with 4 GiB of memory a core. Their network is a tunnel that uses their own cores, with packets of up to 60,000 bytes.
`refloat bench machine` gave the following on seven machines of 4 cores. We did not repeat it on those of 8.

| | least | median | most |
|---|---|---|---|
| a fixed loop on one core, MB/s | 928 | 1,339 | 1,489 |
| one sync, ms | 0.81 | 1.07 | 1.38 |
| writing to disk, MB/s | 272 | 329 | 353 |
| round trip, ms | 1.27 | 1.56 | 1.95 |
| network, many streams, MB/s | 92 | 309 | 403 |

An unsplit log crosses the network twice, so each surviving machine takes in 1.3 GB: a floor of **4.2 s** at the median speed, and we take twice that.
With the log split ahead only 35 to 49 MB were left to split. The floor is then a few dozen round trips and syncs in a row, **about 0.1 s** by our estimate, and we take
13 times that. Most of that is between the fence and the last open, while the heirs' machines were up to 90% busy. At 30 servers the extra work was mostly [the compiler's](../decisions/client-fan-in.md#a-slow-end-to-a-recovery-was-the-compiler); we took no profile at 600.
Detection adds 1.75 s, which is a setting.

### The steps on the way

Each survivor had the same load and the same share of the loss, with 20 clients in all. The runs at 30 servers are at `eb70147`, but the two on 4 cores
are from before the drill was merged. [The journal](scale-steps.md) says what each step showed.

| run | seed | from detection, s | from the fault, s | fence, split, open, client | bystanders' p99 and longest, ms | million writes checked |
|---|---|---|---|---|---|---|
| 30, 4 cores, cold JVMs | 7001 | **12.19** | 14.29 | 0.33, 5.83, 1.44, 4.58 | 9,001, 36,239 | 49 |
| 30, 4 cores, 512 MB | 7002 | **4.88** | 6.78 | 0.29, 0.90, 0.75, 2.93 | 1,028, 2,288 | 21 |
| 30 | 7004 | **1.33** | 3.21 | 0.12, 0.51, 0.24, 0.45 | 376, 659 | 46 |
| 30, unsplit, coordinator killed | 7003 | **10.26** | 12.19 | 0.17, 7.86, 2.17, 0.06 | 774, 1,323 | 46 |
| 120 | 7011 | **0.72** | 2.49 | 0.06, 0.41, 0.09, 0.16 | 182, 424 | 191 |
| 120, both leaders, 512 MB | 7012 | **0.59** | 4.74 | 0.04, 0.32, 0.11, 0.13 | 133, 340 | 65 |
| 120, unsplit, coordinator killed | 7013 | **6.51** | 8.29 | 0.06, 5.34, 1.07, 0.03 | 342, 932 | 182 |

### Writes a second

`refloat drill capacity --shape full --servers N`, with a load machine for every 15 servers. A rate is held if no request fails, the median is within
250 ms and p99 within 1 s, for 10 s. One run each, every answer checked.

| servers | seed | highest rate held | for each server | median and p99 there, ms | a server's cores |
|---|---|---|---|---|---|
| 30 | 7005 | 605,125 | 20,171 | 38, 252 | 0.78 |
| 120 | 7014 | 3,274,804 | 27,290 | 34, 106 | 0.66 |
| 600 | 7026 | 12,102,539 | 20,171 | 75, 525 | 0.62 |

The search has steps of 4 to 8%, which is why two rates for each server are equal. Servers had two cores each, and on average were far from full. Each search ended
with a long tail and a short median, as when one load machine or one busy server falls behind; we did not find out which. The three clusters were on different hosts.

## Losing a rack

| target | seen | |
|---|---|---|
| `twentieth`: 1 s from detection | 0.95, 0.98, 1.02 s | on the line: two runs of three |
| and 4 s from the fault | 2.83, 2.87, 2.92 s | met |
| 7 s from the fault, with the coordinator lost too | 5.13, 4.99, 4.64 s | met |
| 5 s from detection, wholly unsplit | 6.99, 6.11, 5.81 s | **missed**: [the cores are full](../decisions/recovery-unsplit.md) |
| eight times the log costs at most 1.5 times | medians of 0.98 against 0.85 s: 1.16 times | met |
| `small --fault kill`: 20 times tuned HBase | 0.38 and 0.34 s against 7.59: 20 and 22 times | met, barely |
| one server killed: 1 s from the kill | 0.91, 0.79 s | met, with 256 MB of log |
| bystanders: p99 of 100 ms | `small` 55-90 ms; `twentieth` 303-348 | **missed** at `twentieth`: [the cores are full](../decisions/client-bystanders-and-backlog.md) |
| none waits over 1 s; no healthy server is evicted | at most 0.90 s, but 2.2 s unsplit; none | met, unless unsplit |
| normal within 10 s under repair; 70% load does not tip it over | 3 s; it did not | met, in one run with 128 MB of log |
| a move, split or merge pauses keys for 50 ms at p99 | at version 7, on 32 idle cores, the worst of three runs: 146, 51, 44 ms; medians 16 to 18 | **missed** by [moves, and narrowly by splits](../decisions/coordinator-pauses.md#handing-over-the-last-edits) |

No run below had a violation or evicted a healthy server. Two things flatter them all: there is no network, and what
an heir reads is in the page cache. Against that, 67 JVMs share the cores at `twentieth`. A local cluster of that size runs
its servers and file nodes at a low priority, with its heaps touched beforehand, and [part of the gain is from that](../decisions/localcluster-jvm-settings.md).

### The baseline and the new commit, alternately

`./refloat drill rack-loss --shape small --json`, in this order on one machine. The new commit got `--skew log_normal`, which
is how the baseline spreads its log. The rack goes silent with 300 shards and 820 MB of log.

| commit | seed | from detection, s | from the fault, s | bystander p99; longest, ms |
|---|---|---|---|---|
| baseline, `980cd63` | 1879523245* | 7.86 | 9.81 | 1,053; 1,459 |
| `b8e10b5` | 1083667657 | **0.30** | 2.23 | 68; 122 |
| baseline | 886255395 | 3.70 | 5.68 | 839; 989 |
| `b8e10b5` | 650148328 | **0.28** | 2.01 | 55; 95 |
| baseline | 929690354 | 4.78 | 6.75 | 1,147; 1,613 |
| `b8e10b5` | 404683298 | **0.40** | 2.16 | 90; 126 |

The medians are 4.78 and 0.30 s. \* The host kept the processors waiting for 53 s in all, against under 9 in the others.

### At `twentieth`

`./refloat drill rack-loss --shape twentieth --json`, with the options shown: 800 shards, 4.5 GB and 40 million edits
unless `--log-mb` is given, under 100,000 writes a second. The first four groups are at `b8e10b5` or `c865652`, which differ
only in their identifiers. Design A is at `d0c163b`, with `--unsplit --coordinator-option=--recovery=storage`, and the rest at `fa70730`.
The backlog is counted from the fault.

| options | seed | from detection, s | from the fault, s | fence, split, open, client, s | bystander p99; longest, ms | first read p99, ms | backlog absorbed, s |
|---|---|---|---|---|---|---|---|
| none | 2074430628 | **0.95** | 2.83 | 0.07, 0.60, 0.06, 0.22 | 334; 753 | 354 | 2.91 |
|  | 295439691 | **0.98** | 2.87 | 0.05, 0.47, 0.07, 0.39 | 348; 591 | 245 | 2.92 |
|  | 108387175 | **1.02** | 2.92 | 0.07, 0.26, 0.32, 0.37 | 303; 593 | 324 | 2.96 |
| `--log-mb 256` | 2026046228 | **1.18** | 2.92 | 0.07, 0.50, 0.14, 0.47 | 452; 901 | 443 | 3.01 |
|  | 394156115 | **0.83** | 2.74 | 0.06, 0.27, 0.02, 0.48 | 290; 451 | 273 | 2.80 |
|  | 1777176573 | **0.85** | 2.75 | 0.06, 0.35, 0.21, 0.23 | 232; 436 | 183 | 2.78 |
| `--with-coordinator` | 479586332 | **1.04** | 5.13 | 0.06, 0.46, 0.12, 0.40 | 332; 654 | 287 | 5.18 |
|  | 2027726956 | **1.04** | 4.99 | 0.06, 0.28, 0.12, 0.59 | 312; 568 | 301 | 5.05 |
|  | 858666862 | **0.94** | 4.64 | 0.06, 0.36, 0.05, 0.47 | 275; 530 | 292 | 4.69 |
| `--unsplit` | 53726985 | **6.99** | 8.77 | 0.07, 5.85, 0.79, 0.28 | 1304; 2143 | 445 | 8.81 |
|  | 998875090 | **6.11** | 7.99 | 0.07, 4.90, 0.86, 0.28 | 932; 2246 | 364 | 8.04 |
|  | 320742015 | **5.81** | 7.64 | 0.06, 5.01, 0.70, 0.04 | 904; 1546 | 216 | 7.69 |
| `--unsplit --log-mb 256` | 100271400 | **2.02** | 3.86 | 0.06, 1.49, 0.14, 0.33 | 564; 1060 | 246 | 3.91 |
| `--hot-shard-percent 80` | 1155346447 | **0.98** | 2.78 | 0.07, 0.33, 0.36, 0.22 | 277; 611 | 410 | 2.82 |
| `--log-mb 256 --lose server --fault kill` | 1490252883 | **0.88** | 0.91 | 0.06, 0.54, 0.08, 0.20 | 331; 460 | 168 | 0.98 |
|  | 1237213401 | **0.74** | 0.79 | 0.07, 0.17, 0.17, 0.33 | 166; 291 | 214 | 0.83 |
| design A | 1807999663 | **24.62** | 26.54 | 0.07, 20.85, 3.17, 0.52 | 1521; 5696 | 1286 | 26.66 |
| design A, `--log-mb 256` | 1786690900 | **4.39** | 6.27 | 0.08, 2.29, 1.61, 0.40 | 756; 1299 | 440 | 6.30 |
|  | 2135488872 | **4.34** | 6.19 | 0.05, 3.29, 0.86, 0.14 | 904; 1389 | 208 | 6.34 |

In seed 2026046228 the host kept the processors waiting for 99 s. Latency was normal again 3 s after the fault in the first
three runs, though in one it rose once more, until 11 s. [The designs are compared](../decisions/recovery-designs-compared.md) in the journal.

![Shards back online against time, for each design](plots/online.svg)
![Blackout against the size of the log, for each design](plots/blackout.svg)

With 80% of each log in one shard, that shard was back after 0.98 s and the last quiet one after 0.95. **Unsplit, it does set the
blackout**: about 21 s, in a run that was stopped before its verdict ([journal](../decisions/recovery-hot-shard.md)).

### Beside HBase

HBase 2.6.4, tuned, on HDFS 3.4.2: three of twelve region servers ended with `kill -9`, 806 MB of log, no storage node lost and no
live load. It took **7.59 s** from detection, in one run. Twelve minutes earlier on that machine, at `beb7478`,
`./refloat drill rack-loss --shape small --fault kill` took **0.378 and 0.343 s**, with live load and the rack's file nodes killed
too. Other work had three or four cores in all three runs. One more, at `fa70730` on another machine of the kind, took 0.328 s (seed 1074431581).

### How far from the floor

These are sums of measured parts, not runs.

| | floor | seen | where the rest goes |
|---|---|---|---|
| split ahead | about 0.2 s: the fence (0.05), the old owner's lease (0.05), and the probe as it is with no fault (0.07-0.10). The heirs' own work, 25 ms each, fits in the lease. The disk is asked for a few MB and a handful of syncs | 0.98 s | Queueing for cores. The live load has 16 of the 32, and the recovery's dozen hops each wait behind it, the backlog and the compiler |
| unsplit, by CPU | 0.6-1.0 s: 40 million edits at 210-330 ns and 4.5 GB split at 2-4 GB/s, on the 16 free cores | 6.1 s | Moving each byte twice through gRPC, with only the quick compiler, and collecting it |
| unsplit, by disk | 3.5 s if it reads as fast as it can write, 1.3 GB/s; here the log was cached | | |

### Steady state

`./refloat drill steady --json --seed 1`, while the code was still changing; [the journal](../decisions/steady-write-rate.md) has every run.
Every write is synced on three copies. HBase's figures are the higher of its two measurements, one of them warmed up for a minute.

| | target | seen | |
|---|---|---|---|
| rows a second, 32 threads of 1,000 | 646,000, twice HBase without syncing | 354,000 in one run; 501,000-674,000 without splitting ahead | **missed** |
| rows a second, 64 threads of one | 20,000, five times HBase with syncing | 14,300-15,500 | **missed**: a write crosses about fifteen threads |
| cost of splitting ahead | 15% | about 8% while the disk is fast; 27-44% once it is not | **missed** |
| bytes on disk for each client byte | | 7.0; 5.5-5.9 without splitting ahead; 12.4 while a 2 GB log is kept from flushing | |
| heap for each unflushed edit of a 200-byte row | | 225-233 bytes | |

This disk slows to about 480 MB/s after some 16 GB. At that speed the log's three copies alone allow 650,000 rows a second, and with
runs and flushes about 240,000 ([journal](../decisions/steady-disk-bytes.md)).

## Before and after the work on balancing, repair and memory

Did that work slow a recovery or a write? The commit before it, `39ee70d`, and one after it, `4f99bc0`, took turns on one
machine, in the order of the rows. Each turn ran both of these, with seeds 1 to 3:

    ./refloat drill rack-loss --shape small --log-mb 64 --seed N --json
    ./refloat drill steady --shape tiny --only batched,single,latency --warm-up 10s --measure 5s --seed N --json

The rack goes silent with 300 shards and 210 MB of log. No run had a violation, and no loss evicted a healthy server.
The last column is how long the host kept the processors waiting over the whole turn.

| commit | seed | from detection, s | from the fault, s | bystander p99; longest, ms | once the rack returns: p99; longest, ms | host's delay, s |
|---|---|---|---|---|---|---|
| before | 1 | **0.325** | 2.25 | 73; 142 | 15; 32 | 71 |
| after | 1 | **0.292** | 2.22 | 58; 110 | 16; 37 | 5 |
| before | 2 | **0.350** | 2.20 | 95; 150 | 14; 35 | 25 |
| after | 2 | **0.289** | 2.18 | 77; 145 | 17; 37 | 17 |
| before | 3 | **0.301** | 2.12 | 72; 102 | 13; 21 | 4 |
| after | 3 | **0.280** | 2.14 | 82; 146 | 28; 65 | 2 |

| commit | seed | batched rows a second | for each processor second | single rows a second | for each processor second | write p99; read p99 at 2,000 writes a second, ms |
|---|---|---|---|---|---|---|
| before | 1 | 450,360 | 35,287 | 20,019 | 2,943 | 13.9; 5.2 |
| after | 1 | 433,296 | 36,908 | 18,309 | 2,874 | 14.4; 4.0 |
| before | 2 | 400,945 | 32,392 | 18,477 | 2,636 | 13.9; 3.9 |
| after | 2 | 388,204 | 33,926 | 20,761 | 3,101 | 12.0; 3.2 |
| before | 3 | 454,365 | 33,940 | 21,133 | 3,005 | 9.0; 2.7 |
| after | 3 | 438,562 | 36,738 | 19,767 | 3,062 | 14.8; 4.8 |

**Two things were worse with every seed.** Batched writes were 3 to 4% slower, though the seeds differ among themselves by 13%, and
each row took 4 to 8% less processor time. Requests also waited longer once the rack had returned: a median p99 of 17 ms against 14, and
28 ms in one run. We have not looked for the cause of either.

**The blackout is no longer than it was.** From detection it was shorter with every seed, with medians of 0.289 against 0.325 s. We do not
count that as a gain, because the difference is less than the spread of the older commit's runs, and the host delayed those more. The blackout
from the fault, the bystanders, single writes and the steady p99s went both ways.

The steady runs are short, and some rates were still rising as the warm-up ended, so they serve only to compare these two commits.
Nothing here measures `twentieth`, or a cluster with data at rest.

## A cluster that has lived

    ./refloat drill lifetime --server-jvm-option=-Xmx256m --writes-per-s 4000 --seed 3
    ./refloat drill lifetime --server-jvm-option=-Xmx256m --writes-per-s 4000 --seed 4 --data-mb 400

Ten servers in five racks, with 320 shards (the drill now makes 1,160), on one eight-core machine that was nearly full throughout. The runs had 3.2 and 4.5 GB at rest, which is 21 and 30 times the caches, and
took 24 and 28 minutes before their check. About 400 compactions ran among each one's losses. No request failed, no healthy server was evicted, and the check found no violation. Times are in seconds.

| seed | loss | from detection | from the fault | longest bystander | three copies, from the fault | balanced, from the return |
|---|---|---|---|---|---|---|
| 3 | empty | 0.83 | 2.77 | 0.32 | 63 | 78 |
| 3 | 1, with the active coordinator | 1.09 | 4.97 | 0.52 | 80 | 77 |
| 3 | 2, with the active coordinator | 1.11 | 4.91 | 0.62 | 103 | 83 |
| 3 | 3 | 0.78 | 2.61 | 0.39 | 116 | 99 |
| 3 | 4 | 1.24 | 3.24 | 0.55 | 110 | 102 |
| 3 | 5 | 1.66 | 3.60 | 0.69 | 118 | 82 |
| 4 | empty | 1.04 | 2.90 | 0.35 | 64 | 78 |
| 4 | 1 | 1.15 | 3.02 | 0.61 | 87 | 84 |
| 4 | 2, with the active coordinator | 1.78 | 6.60 | 1.05 | 101 | 123 |
| 4 | 3 | 3.21 | 5.42 | 1.57 | 123 | 121 |
| 4 | 4 | 1.28 | 3.07 | 0.56 | 107 | 75 |
| 4 | 5 | 1.25 | 3.12 | 0.54 | 114 | 132 |

**Missed:** three of the ten losses took over 1.5 times their run's first, two kept a bystander waiting for over 1 s, and a shard had 3.8 and 4.0 files where the target is five. Repair's time includes its wait of 60 s.
Seed 3 is from before locators were recorded and copies placed in copysets. [The journal](age-lifetime.md) has two more runs, which were stopped early.

![Latency, shards online, copies missing and balance against time](plots/lifetime.svg)

## On HDFS

`./refloat drill rack-loss --shape small --storage hdfs` loses three of twelve servers with 256 MB of log each, and their three DataNodes, under 10,000 writes a
second. Hadoop 3.5.0 had [the settings that we advise](../../docs/operating/hdfs.md), except that DataNodes were stale after 3 s and not 2; these runs led to that change (see below). These runs took turns with runs on the file service, on an idle machine of 32 cores, at `60482ce`.
Each checked 13.4 million acknowledged writes, found nothing wrong, and evicted no healthy server. Times are in seconds.

| storage | fault | seed | **from detection** | from the fault | of which the fence | bystanders' longest wait |
|---|---|---|---|---|---|---|
| file service | silent | 693630859 | **0.39** | 2.19 | 0.08 | 0.16 |
| | | 157476938 | **0.44** | 2.28 | 0.08 | 0.23 |
| | `kill` | 956823113 | **0.36** | 0.40 | 0.07 | 0.18 |
| HDFS | silent | 896864655 | **7.20** | 8.96 | 6.86 | 1.79 |
| | | 132690692 | **6.98** | 8.76 | 6.68 | 0.95 |
| | silent, with Hadoop's default placement | 1172753996 | **4.66** | 6.51 | 4.08 | 0.55 |
| | silent, `--with-coordinator` | 2091589441 | **1.73** | 8.95 | 1.07 | 2.77 |
| | `kill` | 1727341575 | **3.02** | 3.08 | 2.76 | 0.27 |
| | | 447448135 | **2.59** | 2.66 | 2.24 | 0.33 |
| HBase 2.6.4 on HDFS, tuned | `kill`, of servers only | | **9.09, 9.13, 7.28** | 11.3, 11.2, 10.1 | 1.3, 0.7, 0.8 | |
| HBase, default | | | **17.26, 15.28, 15.69** | 19.6, 17.4, 18.3 | 4.3 | |

HBase was measured on another day, with no live load and no DataNode lost, which is why its leases come back sooner. With the coordinator lost, detection
comes only after the takeover, so read that row from the fault. On HDFS nearly all of our blackout was lease recovery, which the fence [no longer uses](../bugs/hdfs-cuts-a-log-to-its-shortest-copy.md).

A silent fault on machines of eight cores, in seconds from detection, with the seeds:

| DataNodes are stale after | `small` | `tiny` |
|---|---|---|
| 3 s | 5.32 (2061898522) | 1.16 (735501520), 7.28 (990348729), 3.82 (764987765), 10.09 (2078517493) |
| **2 s, as now** | **2.97** (100350529) | **1.41** (2049010922), **1.38** (1512435867), **1.21** (1063964772), **1.03** (142757132) |

**Nine more runs of `small` there
failed because the disk was full**: this shape needs about 23 GB, which was all that it had, and servers rightly refused puts. Two runs on the file service failed there in the same way.

| on HDFS, on eight cores, all without a violation | seed | |
|---|---|---|
| `drill zombie` | 1945265132 | paused for 90 s; 7,280 requests sent straight to it |
| `drill zombie --pause 0s` | 1544455279 | woken as soon as it was fenced, after 3.2 s |
| `drill coordinator-restart` | 1259977809 | 10 million entries replayed in 19.1 s; a restart from a snapshot in 3.7 s; a takeover in 2.5 s |
| the same at `--shape tiny` | 1663264571 | 2.6, 1.6 and 2.4 s |
| `drill storage` | 320008219 | 10 faults and 1,045 fences, which took 1.15 s at the median. The longest stall of an append was 2.7 s for a paused rack, and 13 s for a restart of the NameNode. One fence beside a killed rack took 15 s |

**`drill coordinator-restart --storage hdfs` has since failed twice** (seed 684613703), on its limit of 30 s for a replay of 10 million entries. That took 47.7 s on eight cores at `b555d656`, and 31.9 s on 32 busy cores at `bfc1692a`.
The takeovers took 3.3 and 2.7 s. We have not found why the replay is slower than in the table.

## Time series

Bytes for each point in one copy of the files, on a mix of counters, gauges and constants. [The journal](../decisions/column-blocks.md) has more kinds of data, and the times.
The first line is from `./refloat drill steady --shape tiny --rows metrics --measure 40s`, seeds 21 to 23, which checks every point. The others are from `FileSizeBenchmark`.

| | version 5 | flushed | compacted |
|---|---|---|---|
| a row for each series and hour, as in OpenTSDB | 18.5-18.7 | 2.5-2.6 | 1.8 |
| the same with timestamps that servers pick | 19.9 | 5.9 | 4.4 |
| the same with only doubles that use all their digits | 24.5 | 8.2 | 6.9 |
| a row for each point | 23.5 | 4.5 | 2.3 |
| 1,212 counters of a Linux machine | 15.7 | 1.9 | 0.6 |

In that drill file nodes wrote 7.3 bytes for each client byte, all copies counted, against a target of 8. That is one run of 30 s, which is too short for compaction to be steady.

## Dashboards

The table has 4.3 million points in 16 shards: 10 metrics of 200 hosts for six hours, a row for each series and hour, and one point in a hundred missing. One client asks one question at a time, mostly about a few metrics, and checks a sum of every answer.
Each store had three servers, and shared three cores of a busy machine with its client. HBase 2.6.4 used `FAST_DIFF`. The stores ran one after another, **not alternately**, three times each (`eca08f7b` twice), so trust only factors of two or more.

| median, ms | HBase | `eca08f7b` | its gateway | now | gateway now |
|---|---|---|---|---|---|
| an hour of 200 series (71,000 points) | 46-64 | 81-87 | 102-120 | 39-88 | 63-101 |
| their last five minutes, by time | 36-44 | 24-25 | 25-35 | 8-17 | 16-28 |
| the same, by qualifier | 26-31 | none | 78-86 | 9-16 | 17-27 |
| six hours of one host, by a mask or a pattern of fixed width | 4-6 | none | 420-510 | 5-9 | 12-19 |
| the same, by a pattern that cannot seek | 48-58 | none | 434-455 | 12-17 | 16-24 |
| a full scan | 2,640-3,200 | 4,330-5,640 | 5,530-6,120 | 2,130-2,980 | 3,820-6,340 |

The target of twice HBase's speed is met by filtered reads, and **missed** by whole rows, by a mask, and mostly through a gateway. [The journal](dashboards.md) says where the time goes.

## YCSB

`./refloat bench ycsb --records 1000000 --each 30s` starts four servers, loads a million records of 1 KB with YCSB 0.17.0, and runs its workloads with 64 threads and
`dataintegrity=true`. A failed call or a wrong value fails the command. Nodes get the optimising compiler, and are warmed first (`--warm-up`). The report gives each role's processor time for an operation; the client's includes starting YCSB.
The table is of one run on each storage, with cold nodes and only the quick compiler, all on one machine of eight cores.
Every write is synced to three copies before YCSB counts it. Nothing failed, and 2.1 and 2.7 million reads were verified.

| workload | call | file service: operations a second | p50, p99 (ms) | HDFS: operations a second | p50, p99 (ms) |
|---|---|---|---|---|---|
| load | insert | 10,251 | 5.1, 24.9 | 6,646 | 8.3, 28.2 |
| A: half updates | read | 14,890 | 2.0, 10.8 | 10,582 | 2.2, 15.8 |
| | update | | 5.2, 18.9 | | 7.7, 29.5 |
| B: 5% updates | read | 19,859 | 2.5, 12.1 | 22,631 | 2.1, 11.3 |
| | update | | 5.2, 17.6 | | 5.1, 17.9 |
| C: only reads | read | 24,845 | 2.2, 9.4 | 40,725 | 1.4, 5.4 |
| D: the newest records | read | 10,322 | 4.6, 20.7 | 17,664 | 2.8, 11.2 |
| | insert | | 12.5, 39.2 | | 7.9, 22.3 |
| E: scans of up to 100 rows | scan | 3,285 | 15.1, 87.0 | 4,176 | 12.3, 58.3 |
| | insert | | 25.5, 107.7 | | 19.3, 87.4 |
| F: read, then update | both | 7,445 | 11.8, 35.9 | 7,069 | 12.4, 39.0 |

The table is small enough for the servers' memory, so this says little about reading from storage. We have not found out why the reads were quicker in the run on HDFS.
YCSB's values follow from their keys, so its check cannot see a stale one, and it checks nothing of a scan. The binding adds that a scan's rows are in order, begin at the key
asked for, and hold their own values. E runs on the table that D left, where YCSB's guide would load a new one. `--cluster` runs it against a cluster of yours, and in YCSB's
own client the binding is `io.refloat.ycsb.RefloatBinding`, with the jars in a release's `lib` and in `lib-ycsb` from `refloat-VERSION-ycsb.tar`.

## Through a gateway

    ./dev mvn -pl gateway -am package -Dtest=GatewayCostBenchmark     # prints to clients/gateway/target/surefire-reports

One eight-core machine ran three servers, the file service, [a gateway](../../docs/using/bigtable.md) and the callers. Rows have one value of 100 bytes. Reads are uneven over 200,000 rows that are in memory, every value that is read is checked, and writes go to new rows.
Each pair of figures is two runs of 5 s, after one to warm up. The callers use either our client, or Google's Java client and the gateway.

| work | our client: rows a second | through the gateway | our client: median, ms | through the gateway | gateway's processor time for a row, µs |
|---|---|---|---|---|---|
| get, one at a time | 1,588; 1,767 | 650; 709 | 0.59; 0.54 | 1.50; 1.35 | 791; 539 |
| get, 64 at once | 59,952; 59,037 | 15,266; 11,698 | 1.00; 1.02 | 3.87; 5.15 | 90; 110 |
| one scan of all | 485,547; 454,513 | 363,306; 353,309 | | | 1.6; 1.6 |
| put, one at a time | 389; 346 | 261; 239 | 2.45; 2.85 | 3.74; 4.13 | 1,028; 987 |
| put, 64 at once | 18,018; 15,474 | 8,865; 7,262 | 3.14; 3.94 | 6.72; 8.51 | 93; 113 |
| batches of 500, 8 at once | 215,107; 239,494 | 163,266; 131,948 | 17.8; 15.9 | 22.1; 21.4 | 5.6; 5.6 |
| increment, one at a time | 355; 318 | 248; 258 | 2.58; 2.22 | 3.98; 3.86 | 1,097; 1,071 |
| put if absent, one at a time | 416; 458 | 224; 256 | 2.34; 2.14 | 4.32; 3.81 | 1,186; 1,021 |

So the gateway adds one to two milliseconds to a lone call. Many small calls reach a fifth to a half of our client's rate, since each is a gRPC call of its own, where ours travel together: Google's client itself took
170 to 230 µs of processor time for each, and ours 33 to 56. Scans and batches reach over a half to three quarters. The second run of batches had a p99 of 307 ms, against 72 in the first; we did not find out why.

After [work on the path of reads](ycsb-profile.md), we ran `taskset -c 0-7 ./refloat bench ycsb --records 500000 --each 12s` three times on each of two commits, in turn, on a machine that ran nothing else.
Nothing failed. **Loading is about a fifth faster, and no other difference is larger than that between two runs of one commit.** The commits also differ in much else.

| operations a second: median (least to most) | `39ee70d` | `d60d907` |
|---|---|---|
| load | 10,020 (9,099 to 10,316) | 11,993 (10,627 to 12,718) |
| A | 10,874 (9,397 to 12,215) | 11,620 (11,547 to 12,750) |
| B | 16,544 (11,804 to 18,952) | 15,321 (14,867 to 20,226) |
| C | 20,652 (19,551 to 26,380) | 23,389 (14,703 to 29,643) |
| D | 17,295 (14,116 to 17,711) | 19,012 (13,598 to 19,296) |
| E | 3,934 (3,195 to 4,333) | 3,881 (2,524 to 4,187) |
| F | 8,756 (7,480 to 9,264) | 8,768 (6,250 to 8,866) |

## Shared storage

At commit `8ac03a0`.

### Fences and stalls under faults

`./refloat drill storage --json --seed N`: 24 writers, 10 file nodes in 5 racks, 23 faults. No run had a violation.
Times are in ms, and leave out the waits that overlap a loss of the catalog's leader or majority.

| | target | seed 610983926 | seed 35236292 | seed 1473958927 |
|---|---|---|---|---|
| acknowledged writes | | 188,494 | 166,623 | 169,488 |
| fences | | 1,618 | 1,412 | 1,446 |
| fence p50 | | 21 | 23 | 21 |
| fence p99, over all faults | 100 | **272** | 90 | 96 |
| longest fence, a file node paused | | 33 | 53 | 46 |
| longest fence, any fault | | 290 | 783 | 457 |
| longest stall, a file node paused | 500 | 124 | 119 | 116 |
| longest stall, a rack paused | | 119 | 109 | 117 |
| longest stall, any fault | | 349 | 419 | 442 |
| append p50, p99 | | 2.5, 31 | 2.4, 28 | 2.3, 34 |
| reported apart: outages of the catalog, and their sum | | 7, 22 s | 11, 22 s | 9, 21 s |
| reported apart: longest stall | | 9,076 | 8,498 | 8,615 |

The stall is met. **Fence p99 was missed in one run of three**, and the other two have little to spare. In that run
every fence over 100 ms followed the fault that kills and restarts all nodes. We suspect JVMs that have compiled nothing
yet, and have not profiled it. The host also kept that run's processors waiting for 42 s in all, against 3 s and 1 s for
the others. The second run logged the JVMs' pauses. Its fence of 783 ms, after a file node was killed, is not explained.

### Appends beside the bare disk

`./refloat bench storage`, one run. The three copies go to one disk here, so the fair comparison is with three files.
Each cell has p50 and p99 for a whole batch, in ms, and then the rate.

| writers | entry | batch | bare disk | bare disk, three files | file service |
|---|---|---|---|---|---|
| 1 | 200 B | 1 | 0.23, 0.72; 4,004/s | 0.32, 0.85; 2,885/s | 0.97, 5.1; 827/s |
| 16 | 200 B | 1 | 0.83, 2.4; 17,165/s | 1.6, 3.8; 9,168/s | 2.4, 4.9; 6,364/s |
| 1 | 200 B | 1,000 | 0.54, 1.7; 267 MB/s | 1.2, 2.1; 177 MB/s | 2.5, 8.9; 67 MB/s |
| 1 | 64 KiB | 64 | 2.4, 20; 858 MB/s | 13, 22; 340 MB/s | 15, 21; 272 MB/s |
| 8 | 64 KiB | 16 | 4.9, 14; 1,348 MB/s | 9.3, 23; 727 MB/s | 16, 28; 513 MB/s |

### A catalog of 2 million files

`./refloat bench catalog`: three members, each with a heap of 2 GB. No name was lost or changed. In the second run,
thread dumps were taken during the slow changes of leader.

| | target | first run | second run |
|---|---|---|---|
| all members killed, until the next commit | 10 s | 6.0 s | 6.1 s |
| a wiped member, until it has joined | | 4.7 s | 4.9 s |
| a leader frozen, until the next commit | | 0.63, **4.8, 4.8, 5.0**, 0.58 s | 0.58, **4.8**, 0.47, **5.1**, 0.67 s |
| 256 writers, commits a second | | 9,440 | 8,698 |
| one write, p50 and p99 | | 2.8, 10 ms | 3.6, 12 ms |
| one read, p50 and p99 | | 0.89, 4.5 ms | 1.0, 4.4 ms |

The changes of leader that took 5 s were a bug: the leader before, on waking, held its own lock for that long, and its
vote was needed ([journal](../decisions/catalog-ratis.md)). The code has been changed since; these figures are from before.

### Starting a command

Wall time in seconds, with the build already made. The aim is well under a second.

| command | runs |
|---|---|
| `./refloat --help` | 0.59, 0.59, 0.72, 0.61, 0.65; and beside a cluster 0.65, 0.64, 0.61, 0.67, 0.67 |
| `./refloat status`, no cluster (an error) | 0.44, 0.44, 0.46, 0.45, 0.44 |
| `./refloat status`, 3 s after `cluster up` | **1.13, 1.18, 1.16, 1.09, 1.06** |
| `./refloat cluster up` | 3.1 |

**`status` misses it.** About 0.45 s is the launcher, the JVM and parsing. The rest comes with asking the cluster, and
has not been profiled.

## Procedures

At commit `8ac03a0`. `./refloat bench procedures`, one run: the real file service, a state of 240,000 records of 256
bytes, snapshots on. A step counts once its procedure's end has been acknowledged. The rounds alternate, 4 s each.

| clients | blocked behind one lock | durable steps a second (target 100,000) | snapshots | longest query, ms |
|---|---|---|---|---|
| 4,000 | none | 271,287; 291,978; 327,994 | 6, 7, 8 | 56, 59, 47 |
| 4,000 | 10,000 | 256,268; 293,728; 291,515 | 8, 8, 9 | 40, 59, 51 |
| 64 | none | 72,063; 69,740; 69,074 | 5, 4, 4 | 38, 41, 36 |

The rate is met more than twice over. With 10,000 blocked the median is the same, and the mean is 6% lower, which is
less than the rounds differ among themselves; three rounds cannot rule out a cost of that size. The 64 clients each wait
for their own appends, and are there to show what a snapshot delays: no query took over 41 ms, against a limit of 100.

| restart, in a warm JVM, until a new procedure ends | records replayed | time |
|---|---|---|
| from a snapshot | 35,840 | 0.23 s |
| from the log alone | 10,012,660 | 4.3 s |

## The baseline

Design A, before any work on speed. This section and those below come from two sittings, each on a fresh machine: **A** at commit `2e1dfc9` and **B** at
`1f3347f`. Neither the recovery nor the write path was tuned between them, but in A the host kept the processors waiting
for 44 to 132 s a run, against under 7 s in B. Both are from before `e3cc673`, which changes how the JVMs of a large
local cluster compile, and before the changes to reads and to the client in `ad55c30` and `c518604`.

`./refloat drill rack-loss --shape S [--with-coordinator] --json --seed N`. The rack goes silent under live traffic, and
the blackout is measured from the client. No run had a violation or evicted a healthy server. Times are in seconds; the
phases add up to the blackout from the fault, and the promise is 60 s from detection.

| shape | coordinator | sitting, seed | from detection | from the fault | detect | fence | split | open | client |
|---|---|---|---|---|---|---|---|---|---|
| small | spared | A, 892305865 | **6.25** | 8.14 | 1.88 | 0.38 | 4.89 | 0.92 | 0.07 |
| small | spared | B, 1469184445 | **4.96** | 6.95 | 1.99 | 0.11 | 4.12 | 0.72 | 0.02 |
| small | spared | B, 832864143 | **4.35** | 6.27 | 1.92 | 0.17 | 3.56 | 0.60 | 0.03 |
| small | lost | A, 1806043197 | **5.72** | 9.82 | 4.10 | 0.07 | 4.85 | 0.77 | 0.03 |
| small | lost | B, 2082938310 | **4.26** | 8.77 | 4.51 | 0.07 | 3.68 | 0.40 | 0.10 |
| twentieth | spared | A, 270954102 | **51.1** | 53.2 | 2.10 | 0.49 | 42.9 | 7.70 | 0.04 |
| twentieth | spared | B, 1623014050 | **45.8** | 48.0 | 2.19 | 0.17 | 39.6 | 5.95 | 0.05 |
| twentieth | lost | A, 1090745747 | **35.9** | 40.7 | 4.71 | 0.26 | 28.4 | 7.23 | 0.09 |

The same runs: the log that the lost servers really had not flushed, all of which had to be split, and the live load.
Bystanders are the requests during the blackout that touched no orphaned shard. "Absorbed" is from the fault until every
request due in the blackout had been answered.

| seed | orphans | log, MB | edits | writes a second before | p99 before | bystander p99 | p99 after | absorbed |
|---|---|---|---|---|---|---|---|---|
| 892305865 | 300 | 820 | 3,296,038 | 10,355 | 26 ms | 0.95 s | 16 ms | 8.2 s |
| 1469184445 | 300 | 821 | 3,297,419 | 10,396 | 14 ms | 0.96 s | 11 ms | 7.0 s |
| 832864143 | 300 | 820 | 3,295,381 | 10,172 | 15 ms | 0.95 s | 11 ms | 6.3 s |
| 1806043197 | 300 | 821 | 3,302,171 | 10,399 | 26 ms | 1.34 s | 14 ms | 9.8 s |
| 2082938310 | 300 | 820 | 3,300,730 | 10,388 | 14 ms | 0.89 s | 11 ms | 8.8 s |
| 270954102 | 800 | 4,467 | 40,017,419 | **15,702** | **9.0 s** | **66 s** | **64 s** | 67 s |
| 1623014050 | 800 | 4,468 | 40,022,821 | **21,102** | **8.8 s** | **59 s** | **57 s** | 62 s |
| 1090745747 | 800 | 4,460 | 40,011,242 | **16,866** | **8.9 s** | **56 s** | **54 s** | 55 s |

**At `twentieth` the promise was kept with little to spare, and the cluster did not carry the shape's load.** Of the
100,000 writes a second that were due, it took a fifth or less even before the fault. These are recoveries of an
overloaded cluster, and their latencies are mostly that queue. At `small` the load was carried, but a recovery raises the
bystanders' p99 from tens of milliseconds to about a second.

### Where the processors went

In cores of 32, for seed 1623014050, from each thread's time in `/proc`. The sampling ran beside the drill, as did a
coarser one in the other two runs at this shape. A dash is too little to have been among the largest figures kept.
Threads that end between two samples are counted only in the totals.

| | 5 s before the fault | 21 s early in the recovery | the next 18 s |
|---|---|---|---|
| servers, in all (of which in the kernel) | 16.0 (2.4) | 16.9 (3.8) | 18.8 (3.0) |
| their JIT compilers | 4.9 | 7.5 | 7.6 |
| their gRPC threads | 4.7 | 2.9 | 2.7 |
| their garbage collectors | - | 1.3 | 1.1 |
| their threads that split logs | - | 1.5 | 0.5 |
| file nodes, in all (of which in the kernel) | 8.6 (2.3) | 12.0 (4.3) | 10.8 (4.5) |
| their JIT compilers | 2.5 | 3.7 | 2.4 |
| their gRPC threads | 3.3 | 2.7 | 2.8 |
| their threads that write | 2.4 | 2.2 | 2.5 |
| catalog | 0.6 | 1.4 | 1.2 |
| the drill, with its load | 1.9 | 0.6 | 0.7 |

The machine is full, and a third of it is some sixty JVMs each compiling the same code. Splitting itself gets very little.
After two changes, one of them to that compiling, one run of seed 270954102 at `1c417b9` on the development machine took
30.5 s from detection, still with only 13,000 writes a second ([journal](recovery-first-twentieth.md)).

### Beside HBase

HBase 2.6.4 on HDFS 3.4.2 was measured on a machine of the same kind, **on another day and by another method**: three of
twelve region servers were ended with `kill -9`, no storage node died, and there was no live load. Its log was 806 MB
over 300 regions. Its master was killed 2 s after detection and restarted, where ours goes with the rack and has a
standby, so that row compares least well. Seconds from detection until the last shard is back, every run:

| | Refloat | HBase, default | HBase, tuned |
|---|---|---|---|
| small | 6.25, 4.96, 4.35 | 17.26, 15.28, 15.69 | 9.09, 9.13, 7.28 |
| small, the coordinator lost too | 5.72, 4.26 | 27.00 | 17.54 |

Two earlier HBase runs with a coarser probe gave 14.11 (default) and 10.34 (partly tuned). HBase was not run at
`twentieth`. Its nearest run, tuned, took 41.0 s for 1,200 regions and 3,224 MB of log, on twelve servers.

### The demo

`time ./refloat demo`, already built, sitting A, seed 1621861869: 19.3 s in all. The blackout was 2.95 s from the fault
and 1.03 s from detection, for 50 shards and 70,466 edits. All 93,503 acknowledged writes were checked.

### Steady state

`./refloat drill steady --json --seed N`, at `small`. Neither run had a violation.

| | A, 1685264240 | B, 563041199 | HBase, no fsync (its default) | HBase, fsync |
|---|---|---|---|---|
| rows a second, 32 threads of 1,000 rows | 222,349 | 310,673 | 322,814 | 10,609 |
| those rows for each second of the cluster's processor time | 14,892 | 22,884 | | |
| bytes to disk for each byte from the client | 4.38 | 4.37 | | |
| rows a second, 64 threads of one row | 8,878 | 10,009 | 27,100 | 3,801 |
| write p99 at 10,000 writes a second, ms | 18.1 | 12.2 | | |
| read p99 under that load, ms | 7.3 | 5.2 | | |

Refloat syncs a write to disk before acknowledging it. **For single rows it has a third of the rate of HBase's default**,
which does not. HBase's figures are from another day and another load generator, one sample of 6 s each in JVMs that
were probably still warming up, so they are lower bounds.

## Failover

`./refloat drill failover` holds one fault on one role, adds the deaths that make it matter, and gives the longest wait of any request, in seconds.
[The journal](../decisions/drill-failover.md) explains the 79 cases below; twelve with [a firewall that rejects](../bugs/rejecting-firewall-took-the-cluster-down.md) came later. Each has 4 racks, 4 servers, 4 file nodes, 3 catalog members, 3 coordinators and 500 writes a second.
These ran on two eight-core machines with `--parts 2 --part N --at-once 3`, in about 11 minutes. That overloads them: the load average was about 40.

**No run gave a wrong answer or evicted a healthy server. In the last one here, all 79 cases were within the target of 10 s, but a rack has little to spare.** [A later run](failover-table-last-round.md) of all 91 missed it once.
Its two parts ran at `3476ee0` and `0fc30df`, with seeds 648526388 and 2003894935, and checked 1,047,649 writes.

| | server | most-servers | coordinator | standby | every-standby | catalog-leader | file-node | rack |
|---|---|---|---|---|---|---|---|---|
| kill | 1.6 |  | 2.2 | 2.7 |  | 2.6 | 1.1 | 4.4 |
| pause | 3.6 |  | 3.4 | 2.7 |  | 1.2 | 1.8 | 8.8 |
| cut-off | 3.8 |  | 3.7 | 2.4 |  | 2.8 | 1.7 | 7.8 |
| cut-inbound | 3.9 |  | 3.3 | 2.5 |  | 3.0 | 1.3 | 9.0 |
| cut-outbound | 4.0 |  | 3.7 | 3.7 |  | 1.1 | 2.1 | 7.6 |
| lossy-link | 2.0 |  | 2.3 | 2.8 |  | 2.4 | 1.4 | 1.2 |
| slow-processor | 6.7 |  | 1.9 | 8.2 |  | 2.7 | 1.3 | 9.6 |
| slow-disk |  |  |  |  |  | 1.6 | 2.8 | 1.4 |
| stalled-disk |  |  |  |  |  | 2.0 | 1.2 | 1.1 |
| full-disk |  |  |  |  |  | 1.1 | 1.3 | 0.3 |
| cut-from-clients | 2.3 |  | 1.6 |  | 3.0 |  |  | 1.4 |
| cut-from-servers | 2.7 |  | 4.8 |  | 5.6 | 1.0 | 1.3 |  |
| cut-from-coordinators | 2.1 | 2.2 | 1.6 |  | 4.3 | 3.4 | 1.5 |  |
| cut-from-catalog | 1.4 | 1.2 | 1.8 |  | 4.5 | 1.1 | 2.9 |  |
| cut-from-file-nodes | 3.2 |  | 4.5 | 3.1 | 4.5 | 1.2 | 1.6 |  |
| cut-from-restarted-file-nodes |  |  |  |  |  |  | 6.4 |  |

Earlier runs missed the target three times, each with a slow processor:

| run | cases | over 10 s | what was changed |
|---|---|---|---|
| just before the relay | the 51 that are not cuts from one role | none; the longest was 8.2 s | |
| `809b4e4`, seeds 1755218955 and 147184589 | all | a rack, **13.5 s** | a starved server gets no new shards |
| three runs after that | a slow server, coordinator and rack | a server, once, **just over 10 s** | a starved server is evicted |
| seed 1487821621 | half, since the other machine was lost | the catalog's leader, **32.6 s** | its followers no longer learn to put up with it |
| two more at `3476ee0` | a slow server, catalog leader and rack | none; the longest was 5.1 s | |

Before this work, at `e52c4ba` with the drill's later corrections, 11 cases were over 10 s. About 32 s means that the request was answered only once the fault was healed.
Of the other cases, the median one was 0.2 s quicker then than now, and a silent rack up to 2.6 s. We did not establish whether that is the machines or the code.

| | server | most-servers | coordinator | standby | every-standby | catalog-leader | file-node | rack |
|---|---|---|---|---|---|---|---|---|
| kill | 0.9 |  | 2.3 | 3.2 |  | 0.9 | 1.3 | 4.1 |
| pause | 3.3 |  | 3.4 | 2.6 |  | 0.9 | 1.0 | 6.2 |
| cut-off | 2.7 |  | 3.6 | 2.1 |  | 1.0 | 0.8 | 7.0 |
| cut-inbound | 3.4 |  | 2.6 | 2.6 |  | 1.5 | 1.7 | 6.6 |
| cut-outbound | 2.9 |  | 4.3 | 2.7 |  | 0.8 | 0.5 | 6.8 |
| lossy-link | 1.6 |  | 2.8 | 2.3 |  | 1.2 | 1.2 | 1.9 |
| slow-processor | 7.2 |  | 5.3 | 3.7 |  | 1.2 | 2.2 | 1.0 |
| slow-disk |  |  |  |  |  | 1.8 | 1.7 | 1.8 |
| stalled-disk |  |  |  |  |  | 2.0 | 1.2 | 2.4 |
| full-disk |  |  |  |  |  | 1.2 | 1.3 | 0.6 |
| cut-from-clients | **32.6** |  | **33.5** |  | **32.0** |  |  | **32.5** |
| cut-from-servers | 3.5 |  | 4.5 |  | **32.2** | 2.6 | 2.4 |  |
| cut-from-coordinators | 2.1 | **31.9** | 1.2 |  | 3.4 | 3.2 | 0.9 |  |
| cut-from-catalog | **14.7** | **32.1** | 9.1 |  | **33.1** | 1.0 | 1.1 |  |
| cut-from-file-nodes | 4.5 |  | 3.6 | 1.8 | **33.1** | 1.1 | 1.4 |  |
| cut-from-restarted-file-nodes |  |  |  |  |  |  | **32.0** |  |

## The brief's other failures

No run had a violation.

`./refloat drill stuck-lock --json --seed N`, with 10,000 operations queued behind the stuck one:

| | A, 1209776824: cancelled | B, 1739952161: `--deadline 40s` |
|---|---|---|
| p99 of 360 operations on other tables (target 1 s) | 0.25 s | 0.093 s |
| blackout from detection, for a server killed meanwhile | 0.47 s | 0.71 s |
| from the end of the hold until all 10,000 had ended | 86 s | 65 s |
| completed; the rest were rolled back | 9,995 | 9,977 |
| acknowledged writes checked | 1,447,016 | 1,377,752 |

`./refloat drill zombie --json --seed 1840631041`, sitting B: a server was paused in mid-flush for 90.0 s. It was sent
7,276 requests from then on and replied to 6,042, counting refusals. It acknowledged no new write, answered no stale read
and harmed no file; 246,019 acknowledged writes were checked.

## Coordinator restart

`./refloat drill coordinator-restart --json --seed 1562898895`, sitting B, one run, no violation: 240,000 shards on 600
stand-in servers that hold no data, and 10,000 live procedures. Each time runs until a new operation has completed.

| | entries read | target | time | processor time |
|---|---|---|---|---|
| restart with no snapshot | 10,042,044 | 15 s | **16.2 s** | 35.4 s |
| restart from a snapshot | 76,150 | 3 s | 2.68 s | 10.6 s |
| takeover after a silent loss | | 3 s | 2.09 s | 3.3 s |

**That full replay missed our own 15 s**, though it is within the brief's 30 s. Replay has since become [about a quarter quicker](../bugs/replay-of-ten-million-entries-is-too-slow.md#the-time), and the drill has not been run again. On a busy machine it took 32.1 s and
failed the drill ([journal](../decisions/coordinator-restart.md)).

## The fleet

`./refloat drill fleet --json [--servers N --shards N]`: two real coordinators with 4 GB of heap and 8 network threads, their
log on the real file service, and 1,000 followers of the map. **The servers are stand-ins that hold no data**, and no file node is
lost with their rack. The runs were on another idle machine of the same kind, with 6b701b8 and the earlier eb70147 in turn.
All nine passed every check of the state. None evicted a server: not when all joined at once, nor when all restarted at once.

| at 600 servers, 240,000 shards, file lists of 92 TB | target | 6b701b8 | eb70147 |
|---|---|---|---|
| from detection until all 16,000 orphans' commands had arrived, s | 0.5 | **0.71, 0.61, 0.77** | 0.68, 0.55, 0.63 |
| until all followers knew that they were open, s | | 1.43, 0.78, 1.51 | 1.61, 0.78, 1.44 |
| splits, merges and moves a second | 2,000 | 2,685, 2,791, 2,272 | 2,291, 2,554, 2,124 |
| longest wait of any query meanwhile, through 4 to 6 snapshots, ms | 100 | 74, 62, 75 | 129, 127, 120 |
| live heap at the end, MiB (a snapshot under way doubles it) | 4,096 | 529, 575, 566 | 591, 305, 576 |
| all servers restart at once, until every shard is open, s | | 4.3, 4.7, 4.7 | 5.2, 3.8, 5.4 |

**Reassignment misses its 0.5 s**, and the changes between the two commits did nothing for it. The seeds were 190137657, 72964186
and 1622950574; and 415777474, 1160785430 and 1177551621 for eb70147, which was given
`--jvm-option=-Dio.netty.eventLoopThreads=8`, the later default.

| servers | shards | orphans | reassign, s | operations/s | longest wait, ms | heap, MiB | create the table, s | restart all, s | seed |
|---|---|---|---|---|---|---|---|---|---|
| 300 | 120,000 | 8,000 | 0.35 | 2,915 | 47 | 170 | 1.4 | 2.9 | 909545703 |
| 600 (medians) | 240,000 | 16,000 | 0.71 | 2,685 | 74 | 566 | 2.1 | 4.7 | above |
| 1,200 | 480,000 | 32,000 | 0.83 | 2,420 | 54 | 601 | 3.6 | 9.1 | 891135595 |
| 2,000 | 1,000,000 | 67,000 | 2.08 | **1,753** | 82 | 1,160 | 7.5 | 24.4 | 1117161455 |

![Each of the coordinator's costs against the number of shards](plots/fleet.svg)

The plot is `scripts/plot.py fleet`. Each size but 600 was run once. From 600 to 2,000 servers the shards grow 4.2 times, and
**three costs grow faster than their work**:

- A restart of all servers takes 5.2 times as long, and one query waited 17 s behind it.
- Recording the files takes 7.3 times the processor time. Only the two larger sizes wrote a snapshot meanwhile; the core's own
  time grows 5.0 times.
- One operation takes 4.3 ms of processor time instead of 2.2, counting all that the process did meanwhile, such as hearing
  3.3 times the heartbeats. So the rate at a million shards is under 2,000 a second.

Creating the table holds up all other work, a recovery included, for 1.4 s at 240,000 shards and 4.9 s at a million.
[The journal](../decisions/coordinator-at-scale.md) has the earlier runs, three of which failed.

## The page of versions 6 to 13

This is the whole of the manual's next page of benchmarks. It was cut because it mixed too many builds.

This page has the latest measurement for each question, including the targets that were missed. Figures with commas or semicolons between them are separate runs.
Each section links to the journal, which has the seeds, the timelines and earlier runs.

Unless a section says otherwise, all nodes were processes on one otherwise idle virtual machine with 32 AMD EPYC cores, 125 GiB of memory and one disk. They share that disk, and talk over loopback.
A build is named by its commit, or by its newest [cluster version](../../docs/operating/upgrading.md). Today's is at version 13. Most figures are of older builds, so read them beside [what the latest fixes cost](#what-the-latest-fixes-cost).
"HBase" is HBase 2.6.4 on HDFS 3.4.2, which we tuned unless it is marked as default. It ran on the same kind of machine, on another day unless a section says otherwise.

### Losing a rack

The *blackout* is the time from the fault until a client has read, scanned and written the last of the lost servers' shards. The rack falls silent under live traffic, and takes its file nodes with it.
*Bystanders* are the requests to all other shards meanwhile. Unless it says otherwise, each run ends by checking every acknowledged write.

A drill's *shape* is its size. The shape `twentieth` gives each surviving server the same work as at full size.

| shape | servers | racks | shards | writes a second | a lost rack has |
|---|---|---|---|---|---|
| `small` | 12 | 4 | 1,200 | 10,000 | 3 servers with 256 MB of log each |
| `zones` | 12 | 3 | 4,800 | 20,000 | 4 servers with 256 MB each |
| `twentieth` | 30 | 15 | 12,000 | 100,000 | 2 servers with 2 GB each |
| `full` | 600 | 15 | 240,000 | 2,000,000 | 40 servers with 2 GB each |

#### On one machine

These are runs of `./refloat drill rack-loss`. The first row is of `5860e02f`, at version 13. The others have one client: the second is at version 10, and the rest at version 7. `--log-mb` shortens each lost server's log, to save time.

| what is lost | options | blackout, s | target |
|---|---|---|---|
| [a rack, under 100 clients, with no data at rest](twentieth-with-many-clients.md#with-merged-calls-and-direct-sockets) | `--shape twentieth --clients 100 --log-mb 64 --warm-up 25s --observe 5s` | 2.92, 2.41, 1.62 | 0.5, **missed** |
| [a rack](testers-at-version-10.md#the-main-job) | `--shape twentieth` | 1.61, 1.41, 1.38 | 0.5, **missed** |
| [a rack with the active coordinator and the catalog's leader](../decisions/recovery-on-busy-processors.md#result) | `--shape twentieth --log-mb 384 --with-leaders` | 1.70, 1.78 | 1, **missed** |
| [one server, which is killed](../decisions/recovery-on-busy-processors.md#result) | `--shape twentieth --log-mb 384 --lose server --fault kill` | 1.19, 1.19 | 0.25, **missed** |
| [one zone of three, with both leaders](../decisions/preparing-the-fence.md#what-that-gains-by-itself) | `--shape zones --log-mb 32 --with-leaders` | 1.63, 1.39, 1.52 | 2, met |

A hundred clients fill the machine: before the fault their p99 was 0.4, 1.2 and 0.8 s, against a target of 50 ms, and the brownout was 7 to 9 s, against 2. Both are **missed**.

In [three runs of the second row at version 8](twentieth-at-version-8.md), the rack was declared dead after 0.2 s. Bystanders had a p99 of 476, 513 and 557 ms, which **misses** the target of 100 ms.
Most of the blackout is waiting for processors, since the live load takes over half of the 32 cores.
A local cluster of this size pins its nodes to pairs of cores. That gains about 0.3 s, and only on one shared machine.

#### Beside HBase

Three of twelve servers are killed, with 300 shards and about 800 MB of log. These times count from detection, to leave out HBase's session timeout.
Refloat had live traffic and also lost those servers' file nodes. HBase had no traffic and lost no DataNode. [The first two rows](twentieth-at-version-8.md#small-beside-hbase) ran in turn on one machine, with Refloat at version 8. [The third](earlier-benchmarks.md) is from another day.

| | seconds from detection |
|---|---|
| Refloat: `./refloat drill rack-loss --shape small --fault kill` | 0.33, 0.26, 0.33 |
| HBase: `testing/hbase-comparison/hbase recover config=tuned` | 7.42, 7.50, 7.17 |
| HBase with its default settings: `testing/hbase-comparison/hbase recover config=default` | 17.3, 15.3, 15.7 |

#### On separate machines

These runs of `refloat drill rack-loss --fault outside --shape full` were on shared virtual machines of 4 to 8 cores, with a round trip of 2 to 3 ms. The fault was a cut of the network.
[The journal](where-the-time-goes.md) shows where the time goes, beside a limit of 0.2 s.

| cluster | build | what is lost | blackout, s | target |
|---|---|---|---|---|
| 30 servers and 100 clients, with cold caches (`--servers 30 --log-mb 512 --data-mb 300`) | `d92699cc` | a rack, twice | 0.61, 0.88 | 0.8, met once |
| the same | the same | a rack with both leaders | 0.91 | 1.3, met |
| the same, on hosts that stole up to half of the processors | `223f8843` | a rack | 1.70 | 0.8, **missed** |
| [600 servers and 20 clients](separate-machines-at-version-8.md#600-servers), with no data at rest | version 8 | a rack, with 93 GB of log | 2.76 | 0.8, **missed** |
| [12 servers and 300 clients](separate-machines-at-version-8.md#a-zone), with 5 ms between zones (`--shape zones`) | version 8 | a zone, with both leaders | 1.82, 2.63, 2.19 | 2, **missed** |

In the first two rows the brownout was 12, 7 and 5 s, which **misses** the target of 2 s. The p99 was 79 to 126 ms even before the fault, and that of bystanders 167 to 237 ms.

With 600 servers and 1,000 clients the drill has not reached its fault. On that cluster, at `0914225b` and with no load, a lost rack's shards were recorded as open after 2.6 s, and after 4.0 s with both leaders. Those writes were not checked.

### Other faults

Those that name no version are from `eca08f7b` or before, when a silent rack took 2 s to detect.

| question | command | result |
|---|---|---|
| [What does any single fault cost?](failover-at-version-8.md) | `drill failover`, on four busy cores | 33 of the 91 cases were run. No request waited over 6.8 s, against a target of 10 s. With only two cores for a cluster, cases **missed** it by up to 17 s |
| [What does a false alarm cost?](failover-at-version-8.md) | `drill false-alarms`, on four busy cores | No healthy server was evicted in the twelve cases. Four **missed** the target of the stall and half a second, by 0.3 to 1.6 s |
| [Does data at rest slow a recovery?](earlier-benchmarks.md#a-cluster-that-has-lived) | `drill lifetime`, on eight full cores | Ten losses took 0.8 to 3.2 s from detection, against 0.8 and 1.0 s when empty. Three **missed** the target of 1.5 times that |
| [How long does a coordinator take to restart](../bugs/replay-of-ten-million-entries-is-too-slow.md#the-drill-at-version-8), with 240,000 shards? | `drill coordinator-restart`, at version 8 on 24 cores | 3.0 s from a snapshot. Replaying ten million entries took 22.9 s, which **misses** the target of 15 s. On five and seven cores of a busy machine it took 39.6 and 35.4 s, which **misses** the promised 30 s too |
| [Does one stuck operation hold up the rest](earlier-benchmarks.md#the-briefs-other-failures), with 10,000 queued behind it? | `drill stuck-lock` | Operations on other tables had a p99 of 0.25 and 0.09 s, against a target of 1 s |
| [Does a flood of 10,000 operations on 400 tables?](closing-runs-at-version-8.md) | `drill stuck-lock --shape tiny --flooded-tables 400`, at version 8 on three full cores | Operations on other tables had a p99 of 1.8 s, against a target of 2 s. That is one run, which was stopped before its last checks |

### Gets, scans and puts

Each store had five servers, 100 shards and two million rows of 196 bytes, which fit in memory. One program for [HBase's API](../../docs/using/from-hbase.md) chose keys unevenly, and checked every value that it read.
The stores [took turns](hbase-programs.md#at-version-13) on 32 cores, three times each. Refloat, at version 13, synced every write to three copies and confirmed every read with storage. Tuned HBase did neither, which is its default.

    MEASURE_S=4 testing/hbase-comparison/compare

| a second | Refloat | HBase | Refloat's median over HBase's |
|---|---|---|---|
| gets, 64 threads | 116,100; 131,600; 137,300 | 108,400; 110,500; 106,500 | 1.21 |
| gets, one thread | 1,600; 2,560; 2,720 | 2,730; 3,050; 2,660 | **0.94** |
| scans of 50 rows, 64 threads | 46,400; 58,300; 55,100 | 51,100; 65,900; 64,800 | **0.85** |
| rows in scans of 10,000, 8 threads | 3,170,000; 3,800,000; 3,970,000 | 3,920,000; 3,720,000; 3,720,000 | 1.02 |
| puts, 64 threads | 22,900; 27,100; 28,500 | 40,200; 45,500; 45,700 | **0.59** |
| rows in batches of 1,000, 32 threads | 616,000; 725,000; 715,000 | 455,000; 516,000; 640,000 | 1.39 |

**HBase is faster for a lone caller, short scans and single puts, and the aim of twice its speed is missed.**
When HBase was made to sync, on twelve servers, it did 3,800 puts or 10,600 batched rows a second.

[The comparison's README](../../testing/hbase-comparison/README.md) says what it needs. `./refloat bench ycsb` and `./refloat drill steady` measure similar work.

#### Through HBase's API

The same runs sent the requests through our own client too. HBase's API reached 0.98 or more of its median for every kind, and 1.04 for batches. The target is 0.9, and the worst single round had 0.80, for a lone get.

#### Through a gateway

Batches of 500 rows from Google's Java client reached [50, 42 and 62%](writes-at-version-8.md#the-gateways-ingest) of the rate of Refloat's own client, with the whole cluster on four cores. The target of 60% is **missed**.
At version 7, batches of 1,000 into a table of milliseconds reached 69 to 98%.
In [one run](../decisions/reads-third-pass.md#other-loads) on four busy cores, the gateway added 1 to 2 ms to a small call, and 64 callers reached a fifth to a third of the direct rate.

    ./dev mvn -pl :refloat-gateway -am package -Dtest=GatewayCostBenchmark     # prints to clients/gateway/target/surefire-reports

### Space for time series

These are bytes for each point in one copy of the files, at version 6, on a made-up mix of counters, gauges and constants. The target is 3.

    ./refloat drill steady --shape tiny --rows metrics --measure 40s           # the first row
    ./dev mvn -pl :refloat-drill -am package -Dtest=FileSizeBenchmark          # the others

| | once flushed | once compacted |
|---|---|---|
| a row for each series and hour, as in OpenTSDB | 2.5 to 2.6 | 1.8 |
| the same with timestamps that servers pick | 5.9 | **4.4** |
| the same with only doubles that use all their digits | 8.2 | **6.9** |
| a row for each point | 4.5 | 2.3 |
| 1,212 counters recorded from a Linux machine | 1.9 | 0.6 |

HBase with `FAST_DIFF` and Zstandard took 4.2 bytes for rows of OpenTSDB's shape, but with other points. [The journal](../decisions/column-blocks.md) has more kinds of data.

In three minutes of that drill all nodes together wrote [6.7 bytes](writes-at-version-8.md#metrics) for each byte from the client, counting logs and all copies, against a target of 8. Compaction may not have reached its steady rate.

### Dashboards

The table has 4.3 million points in 16 shards: 10 metrics of 200 hosts for six hours, with a row for each series and hour. One client asked one question at a time, and checked every answer.
Each store had three servers on three cores of a busy machine, and ran three times. The stores did not take turns, so trust only factors of two or more.

| median, ms | Refloat, version 7 | through a gateway | HBase with `FAST_DIFF` |
|---|---|---|---|
| an hour of 200 series (71,000 points) | 39 to 88 | 63 to 101 | 46 to 64 |
| their last five minutes, chosen by time | 8 to 17 | 16 to 28 | 36 to 44 |
| the same, chosen by qualifier | 9 to 16 | 17 to 27 | 26 to 31 |
| six hours of one host, by a mask on keys | 5 to 9 | 12 to 19 | 4 to 6 |
| the same, by a pattern that cannot seek | 12 to 17 | 16 to 24 | 48 to 58 |
| a full scan | 2,130 to 2,980 | 3,820 to 6,340 | 2,640 to 3,200 |

Twice HBase's speed is reached for ranges of time, ranges of qualifiers and patterns. It is **missed** for whole rows, for masks, and mostly through a gateway.
The program behind [these runs](dashboards.md) was not kept. `./refloat drill steady --rows metrics` times similar questions.

### Moves, splits and merges

`./refloat drill pauses` measures how long a shard's keys wait under load. These are [three runs at version 7](../decisions/coordinator-pauses.md#handing-over-the-last-edits).

| ms | move | split | merge | no operation |
|---|---|---|---|---|
| median | 17 to 18 | 16 to 18 | 17 to 18 | 11 to 12 |
| p99, with a target of 50 | **144, 146, 133** | 47, **51**, 34 | 38, 44, 32 | 45, 31, 44 |

### The coordinator at full size

`./refloat drill fleet` puts real coordinators and a real catalog under 240,000 shards, 1,000 clients, and [600 stand-in servers that hold no data](../../docs/internals/testing.md#a-fleet-on-one-machine). Its latest runs, with 1.9 million files on 32 idle cores, [passed](fleet-at-version-12.md). They had `--files-per-shard 8 --only-rack-loss --rest 40s`.

| | build | result | target |
|---|---|---|---|
| from a rack's loss until every server has been told which shards to open | [`f96fbb25`](fleet-at-version-12.md#the-losses) | 0.48, 0.40, 0.37 s | 0.35 s, **missed** |
| until every client knows the new owners | the same | 0.64, 0.46, 0.44 s | |
| until every server has been told, with `--with-leaders` | the same | 0.69, 0.62 s | 0.8 s, met |
| until the catalog misses all of the rack's copies | the same, one run | 2.0 s | 5 s, met |
| the p99 of a fence's first command during repair, and during a flush of every shard | the same | 12 and 39 ms | 20 ms, met and **missed** |
| a snapshot of the table | the same, five in one run | 34 to 45 s | 30 s, **missed** |
| splits, merges and moves a second | [before `0c425d1a`](earlier-benchmarks.md#the-fleet) | 2,685; 2,791; 2,272 | 2,000, met |

### Snapshots, backups and bulk loads

The whole cluster and its client shared three cores of a busy machine, at version 6 or 7 unless the row says otherwise.

| command | result |
|---|---|
| [`snapshot create`, `table clone`](../decisions/snapshots.md#times) | Under 0.3 s for 4 shards, and 1.5 to 3.6 s for 16,000 flushed ones. Shards that needed a flush went at about 85 a second |
| [`backup create`](../decisions/backups-in-pages.md#measured), of 1.5 GB to a folder | 1.0 to 1.2 s on 32 idle cores at version 13, with the pace lifted, which is over 80% of the disk's speed. The restore took 2.0 to 3.7 s, or 44 to 85%. On three busy cores, [the p99 of requests rose](../decisions/backups.md#later-timings) from 70 to 930 ms, or to 330 ms at 16 MiB a second |
| [`import --bulk`](../decisions/bulk-load.md#speed-the-target-of-ten-times-is-missed), of 1 to 8 million cells | 2.4 to 3.8 times as quick as a plain `import`, which **misses** the target of ten times |

### What the latest fixes cost

`67bf8071` (version 8) and `05d086c6` (version 10) [took turns](cost-at-the-close.md), three times each. Later commits were not timed. These runs are shorter than those above and have other loads, so compare only within a row.

    ./refloat bench ycsb --records 200000 --each 10s --only A,C                              # the first four rows
    ./refloat drill rack-loss --shape twentieth --log-mb 512 --warm-up 30s --observe 5s     # the fifth

| | version 8 | version 10 | ratio of the medians |
|---|---|---|---|
| gets of 1 KB a second | 47,200; 50,300; 44,200 | 46,800; 52,000; 41,500 | 0.99 |
| their p99, ms | 7.2; 8.1; 8.4 | 8.2; 7.8; 9.1 | 1.00 |
| puts a second | 9,200; 10,600; 10,100 | 10,700; 10,400; 10,000 | 1.03 |
| half gets and half updates, a second | 23,700; 29,500; 29,800 | 29,300; 30,200; 27,400 | 0.99 |
| blackout of a lost rack, s | 2.20; 1.38; 1.58 | 1.79; 1.75; 1.42 | 1.11 |
| a second `backup create` of an unchanged table of 591 MiB, s | 1.37; 1.34; 1.39 | 2.62; 2.70; 2.58 | **1.91** |

A ratio is bold where every new run was worse than every old one. The other rows vary too much to show or rule out a cost of a tenth.
A later backup takes nearly as long as the first, because it reads and checks the files that they share. Its times include about 1.3 s that any command takes. Its second and third runs reloaded the first run's table.

### On HDFS

With `--shape small --storage hdfs`, a killed rack was back 3.0 and 2.6 s after detection, and a silent one after 7.2 and 7.0 s.
[These runs](earlier-benchmarks.md#on-hdfs) are from before `0c425d1a`. Nearly all of that time was HDFS's lease recovery, which Refloat no longer uses.

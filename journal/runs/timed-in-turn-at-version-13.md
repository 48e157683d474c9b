# Builds timed in turn, at version 13

Each sitting had a fresh virtual machine of 32 cores (AMD EPYC) that ran nothing else, and two builds took turns on it. Its host had other tenants, and *wait* is how many seconds the machine's processors waited for the host's.
Every run is here, in the order in which it was made. None was discarded as a warm-up.

## Did reads become slower?

One earlier pair of runs, with mostly reads from data at rest, had a median wait of 50 ms against `421a3865`'s 13, and a rack's loss took 3.6 s against 2.2. We suspected the rebuilt routing.
We could not find that pair's load, so this is a like one. It is a tester's program, which is not in this repository.

Five racks each had a server with a heap of 512 MB and a file node, as separate JVMs with both compilers. 600,000 rows of 1,000 bytes were written to 2,000 shards and flushed, and the page cache was left warm.
Eight clients sent 90% gets, 2% scans, 2% increments and 6% puts, half of them by Zipf's law. The capacity is the rate with 500 requests in flight. Last, a rack's processes were stopped under 10,000 requests a second.
Every answer was checked, and then the whole table. All were right, and no request failed.

| build | wait, s | reads' p50 / p99 at 10,000 a second, ms | at 25,000 | capacity a second | longest read at the loss, ms | cores at 25,000: servers, file nodes, load |
|---|---|---|---|---|---|---|
| `421a3865` | 299 | 3.3 / 13 | 13 / 46 | 30,683 | 372 | 8.5, 4.2, 2.2 |
| `ddef2de0` | 131 | 2.4 / 8.7 | 8.3 / 28 | 43,516 | 264 | 10.2, 5.2, 1.5 |
| `421a3865` | 622 | 9.1 / 39 | 23 / 64 | 27,201 | 390 | 8.5, 4.1, 2.0 |
| `ddef2de0` | **1.0** | 2.1 / 7.9 | 2.8 / 12 | 46,492 | 264 | 9.1, 4.1, 1.5 |
| `421a3865` | **0.6** | 2.1 / 8.7 | 4.2 / 16 | 45,307 | 321 | 8.0, 4.1, 2.3 |
| `ddef2de0` | 444 | 11 / 127 | 58 / 668 | 17,283 | 498 | 11.7, 5.8, 1.7 |

**On a quiet host, reads were not slower.** That rests on one run of each build. A busy host took one build's median from 2.8 to 58 ms, which is more than the gap that raised the question.
This load's rack had 400 shards and under 2 MB of log, so it says little of a loss that takes seconds.

Two things are left open:

- The newer servers used more processor time for the same rate in every run. In the quiet pair that was 12% more at 10,000 a second, 14% at 25,000, and 28% just after the loss. The load's process used about a third less. We did not trace either.
- The newer build's run on a busy host was worse than both of the older one's, though one of those had a longer wait. The wait is for a whole run, and does not say which step it struck.

## `twentieth`, beside the last release

    ./refloat drill rack-loss --shape twentieth --clients 100 --log-mb 64 --warm-up 10s --observe 5s --json

The two builds' runs are not alike in length. The older one's took about 230 s, with 15 to 18 million writes, in the first sitting, and the newer one's 88 s, with 5.5 million.

### The first sitting

Every answer was right. Phases are in seconds: detection, fence, split, opens and clients.

| build | wait, s | blackout, s | phases |
|---|---|---|---|
| `4aec7cd4` | 18.3 | 3.95 | |
| `ddef2de0` | 2.4 | 2.81 | 0.202, 0.049, 0.271, 1.107, 1.175 |
| `4aec7cd4` | 2.5 | 6.85 | |
| `ddef2de0` | 1.9 | 2.10 | 0.258, 0.013, 0.685, 0.275, 0.864 |
| `4aec7cd4` | 2.7 | 11.12 | |
| `ddef2de0` | 1.8 | 1.74 | 0.229, 0.330, 0.313, 0.223, 0.645 |

The first run of `ddef2de0` evicted one healthy server, which we did not trace.

### The second sitting

Here a script also read every thread's times from `/proc`: every three seconds before the fault, at the fault, and after the blackout. It ran at a high priority, and we did not measure what it cost.

| build | wait, s | blackout, s | phases | p99 before, of bystanders, after, s | refused before | µs a write: clients, servers, file nodes, control | whole run, s | seed |
|---|---|---|---|---|---|---|---|---|
| `4aec7cd4` | 347 | 5.55 | 0.27, 0.08, 1.40, 0.59, 3.21 | 44, 57, 49 | not reported | 145, 194, 51, 21 | 213 | 279085700 |
| `ddef2de0` | 153 | 2.37 | 0.21, 0.09, 1.29, −0.53, 1.32 | 1.44, 2.15, 0.55 | 211,265 | 51, 160, 42, 27 | 146 | 1055107213 |
| `4aec7cd4` | 6.9 | **stopped** | | | | | over 310 | 206514206 |
| `ddef2de0` | 0.9 | 2.93 | 0.30, 0.24, 1.66, −0.05, 0.78 | 1.64, 2.45, 0.87 | 79,880 | 62, 161, 46, 20 | 92 | 1671007597 |
| `4aec7cd4` | 2.3 | 8.11, **failed** | 0.21, 0.25, 1.02, 2.32, 4.32 | 2.13, 6.55, 8.46 | not reported | 114, 137, 36, 16 | 258 | 1546011307 |
| `ddef2de0` | 0.6 | 2.86 | 0.17, 0.02, 1.08, 0.12, 1.47 | 0.71, 3.10, 3.33 | 57,361 | 61, 159, 45, 17 | 103 | 73100300 |

- We stopped the older build's second run after its loss, and it gave no verdict. Its third failed because a put waited for 60.2 s. We saw only that first violation. The other four runs passed their checks.
- The brownout lasted as long as it was watched in all five runs with figures.
- The first run of `ddef2de0` evicted a healthy server 58 s before the fault, on a busy host. Its log had stalled for 9 s.
- Over both sittings the median blackout is 2.6 s, against 6.85 s in the older build's five runs with figures. **A write is not much cheaper:** 282 and 289 µs on a quiet host, against 303 in the older build's one such run. The clients' part has halved, and the nodes' has grown.
- The newer build's split took 1.1 to 1.7 s here, against 0.3 to 0.7 s in the first sitting. We do not know why, and the script may have had a part in it.

## Where the processors went at `ddef2de0`

These are the second sitting's two runs on a quiet host. Each figure is the cores in use, and then the mean number of threads that waited for a core.
The first span is the last 5 or 6 s before the fault. The second lasts 4.6 and 4.9 s, which is the blackout and about 2 s more.

| threads | before the fault | from the fault |
|---|---|---|
| **servers** | 14.3 / 83; 15.0 / 67 | 14.9 / 109; 15.0 / 84 |
| their loops for clients | 6.8 / 27; 7.6 / 26 | 5.8 / 27; 6.8 / 25 |
| their beat loops | 2.5 / 10; 2.9 / 10 | 2.2 / 10; 2.6 / 9 |
| their workers | 1.3 / 13; 1.1 / 9 | 2.2 / 21; 1.6 / 14 |
| their fork-join pools | 0.5 / 4; 0.4 / 3 | 1.3 / 13; 1.0 / 9 |
| their compilers | 0.8 / 12; 0.8 / 7 | 0.5 / 16; 0.4 / 11 |
| **file nodes** | 4.4 / 28; 4.2 / 24 | 3.9 / 30; 3.9 / 25 |
| **the drill's process** | 5.3 / 6; 5.8 / 5 | 5.5 / 6; 6.0 / 5 |
| its clients' loops | 3.2 / 4; 3.7 / 3 | 3.2 / 4; 3.6 / 3 |
| **coordinators** | 1.3 / 2; 0.8 / 1 | 1.1 / 2; 0.8 / 1 |
| **the catalog** | 1.0 / 1; 0.8 / 1 | 1.2 / 1; 1.0 / 1 |

Before the fault, 26 to 27 cores ran while 100 to 120 threads waited. The fault hardly changes who runs: workers and pools gain 1.1 to 1.7 cores in all, and wait about 9 s for each second that they run.
So on one machine the blackout is mostly a queue for processors that the live load has already filled.

## The heirs' changes, on a load that leaves room

    ./refloat drill rack-loss --shape eightieth --log-mb 64 --data-mb 50 --data-only-on-lost --clients 20 \
      --writes-per-s 10000 --warm-up 40s --observe 4s --jvm-option=-XX:TieredStopAtLevel=4 --json

`4b61eec4` has the first changes to an heir's opens and cold reads. All six runs passed, and evicted no healthy server. The path and the processor times are means over the first 90% of heirs.

| build | wait, s | blackout, s | last sealed, opened, back, s | seal to last answer, s | path, ms: news, manifest, tail, queued, loading, command, first request, answer | an heir ran, ms: opening, afterwards | seed |
|---|---|---|---|---|---|---|---|
| `ddef2de0` | 10.8 | 0.373 | 0.137, 0.242, 0.373 | 0.236 | 139, 1, 21, 5, 4, 59, 21, 95 | 297, 388 | 750011315 |
| `4b61eec4` | 3.1 | 0.321 | 0.123, 0.225, 0.321 | 0.198 | 124, 6, 18, 3, 6, 60, 25, 64 | 207, 294 | 57214035 |
| `ddef2de0` | 743 | 1.260 | 0.345, 0.602, 1.260 | 0.915 | 340, 1, 125, 31, 58, 0, 126, 431 | 506, 680 | 1211829697 |
| `4b61eec4` | 949 | 0.774 | 0.343, 0.474, 0.774 | 0.431 | 321, 1, 59, 6, 15, 5, 62, 232 | 346, 598 | 817177012 |
| `ddef2de0` | 114 | 0.317 | 0.128, 0.228, 0.317 | 0.189 | 131, 1, 31, 2, 2, 52, 20, 55 | 228, 284 | 1870931268 |
| `4b61eec4` | 30 | 0.428 | 0.153, 0.333, 0.428 | 0.275 | 145, 2, 29, 7, 6, 50, 42, 105 | 213, 303 | 1752762967 |

**No gain in time is shown.** From the last seal to the last answer, the median is 0.275 s against the older build's 0.236, and the ranges overlap. Opening took less processor time in each pair, but those ranges overlap too.
In the four calmer runs, heirs had loaded their shards 50 to 60 ms before their command came. Each had under 0.2 MB of tail to read in all six, so these runs say nothing of long tails.

## `twentieth`, with the work on speed merged

This is the command of [the sittings above](#twentieth-beside-the-last-release), without the script. `d5b2d2ea` has changes to servers, clients, admission, heirs and the coordinator, and also to the drill. All six runs passed.

| build | wait, s | blackout, s | phases | p99 before, of bystanders, after, s | refused before, after | healthy evicted | µs a write: clients, servers, file nodes, control | an heir's tail, loading, answer, ms | whole run, s | seed |
|---|---|---|---|---|---|---|---|---|---|---|
| `ddef2de0` | 911 | 2.89 | 0.25, 0.03, 0.73, 0.32, 1.58 | 2.83, 1.70, 1.88 | 309,334; 14,573 | 0 | 45, 108, 25, 10 | 425, 180, 584 | 179 | 404702845 |
| `d5b2d2ea` | 1.6 | 2.73 | 0.28, 0.02, 0.38, 0.89, 1.16 | 0.83, 0.96, 0.39 | 250,880; 0 | **2** | 51, 165, 51, 19 | 63, 575, 299 | 89 | 497855740 |
| `ddef2de0` | 4.6 | 2.15 | 0.20, 1.28, 0, 0.24, 0.44 | 1.15, 1.42, 0.64 | 43,274; 0 | 0 | 62, 157, 45, 16 | 176, 311, 445 | 91 | 2035497576 |
| `d5b2d2ea` | 236 | 2.65 | 0.24, 0.05, 0.77, 1.06, 0.54 | 0.84, 1.32, 0.45 | 179,109; 0 | 0 | 50, 132, 36, 17 | 24, 672, 360 | 103 | 2078661204 |
| `ddef2de0` | 237 | 2.11 | 0.21, 0.01, 0.33, 0.54, 1.02 | 0.57, 2.09, 0.54 | 331,718; 1,514 | **1** | 54, 147, 36, 15 | 125, 324, 527 | 109 | 1914134491 |
| `d5b2d2ea` | 307 | 4.59 | 0.26, 0.19, 5.87, −3.37, 1.64 | 8.56, 8.73, 6.75 | 90,896; 0 | 0 | 59, 148, 42, 26 | 568, 327, 432 | 141 | 1381557074 |

**No gain is shown, and the blackout may be longer:** its median is 2.73 s against 2.15. That is within the 1.74 to 2.93 s that `ddef2de0` had over all its nine runs, but the newer build's 4.59 s is not. Four of the six runs had a busy host.

- The brownout lasted as long as it was watched in every run. A write's cost did not clearly change: 286 µs against 280 in the one quiet run of each.
- In two runs of the newer build, heirs spent less on the tail and more on loading. We did not check whether work had only moved from one to the other.
- The last run's phases are of no use, since its opens are negative. Its p99 before the fault is the worst of any run of version 13 on this page.
- **Both builds evict healthy servers under this load.** Each of the four evictions whose cause we read, on this page, was for a log that had stalled for 4 to 11 s, and came 13 to 58 s before the fault. The newer build's two were on a quiet host.
  They were servers 13, 14 and 29, and the fill goes to 15 and 30. So we guess that their logs shared file nodes with the fill. We did not trace it.

## `eightieth`, with the work on speed merged

    ./refloat drill rack-loss --shape eightieth --log-mb 64 --clients 100 --warm-up 25s --observe 4s --json

This has a quarter of the load, which does not fill the machine. `df1a0c81` is a later merge than `d5b2d2ea`. All six runs passed, evicted no healthy server, and refused nothing after the fault.

| build | wait, s | blackout, s | phases | brownout of 4 s watched | p99 before, of bystanders, after, ms | refused before | µs a write: clients, servers, file nodes, control | seed |
|---|---|---|---|---|---|---|---|---|
| `ddef2de0` | 23.6 | 0.551 | 0.233, 0.012, 0.147, 0.053, 0.105 | 1 | 25, 184, 20 | 8,914 | 108, 570, 85, 136 | 1450224261 |
| `df1a0c81` | 1.4 | 0.493 | 0.182, 0.017, 0.077, 0.012, 0.204 | 1 | 27, 190, 21 | 0 | 95, 516, 71, 165 | 1406996624 |
| `ddef2de0` | 0.6 | 0.331 | 0.180, 0.009, 0.005, 0.027, 0.109 | 1 | 23, 101, 21 | 10,875 | 99, 536, 72, 225 | 1418719674 |
| `df1a0c81` | 9.7 | 0.557 | 0.184, 0.017, 0.213, 0.006, 0.134 | 2 | 23, 269, 23 | 3,526 | 100, 472, 84, 192 | 27558462 |
| `ddef2de0` | 2.5 | 0.560 | 0.195, 0.032, 0.069, 0.100, 0.163 | 1 | 21, 247, 20 | 4,301 | 98, 328, 79, 196 | 650481047 |
| `df1a0c81` | 1.0 | 0.429 | 0.199, 0.015, 0.080, 0.034, 0.098 | 1 | 23, 153, 22 | 0 | 96, 407, 72, 194 | 1760702062 |

The median blackout is 0.49 s against 0.55, which is well within the older build's range. So are the servers' costs for a write. Only the refusals before the fault differ clearly: 0 to 3,526, against 4,301 to 10,875.

## `twentieth`, with a longer beat

This is the command of [the sittings above](#twentieth-beside-the-last-release) on one build, `75687523`. Every second run added `--server-option=--gather-ms=30`.

| `--gather-ms` | wait, s | blackout, s | phases | p50 before, ms | p99 before, of bystanders, after, s | refused before, after | µs a write: clients, servers, file nodes, control | whole run, s | seed |
|---|---|---|---|---|---|---|---|---|---|
| 10, the default | 57 | 3.17 | 0.20, 0.09, 1.56, 0.00, 1.31 | 93 | 0.82, 1.44, 0.61 | 126,017; 0 | 59, 148, 41, 16 | 105 | 1411116819 |
| 30 | 598 | 7.32 | 0.25, 0.06, 1.53, 0.04, 5.44 | 157 | 1.02, 6.27, 0.82 | 625,249; 45,067 | 57, 140, 39, 23 | 139 | 397899262 |
| 10 | 218 | 3.53, **failed** | 0.18, 0.16, 1.45, 0.06, 1.68 | 153 | 0.73, 2.20, 0.54 | 159,857; 0 | 53, 142, 43, 26 | 115 | 1194208497 |
| 30 | 398 | 10.79 | 0.22, 0.05, 3.48, 0.50, 6.54 | 224 | 0.98, 4.95, 3.65 | 301,820; 0 | 60, 139, 39, 18 | 115 | 2020221484 |
| 10 | 167 | 6.51 | 0.19, 0.11, 3.05, 0.00, 3.17 | 137 | 0.71, 5.05, 0.47 | 517,752; 5,411 | 58, 149, 41, 17 | 103 | 1033229842 |
| 30 | 2.7 | 2.56 | 0.19, 0.03, 1.24, 0.01, 1.09 | 47 | 0.23, 0.98, 0.26 | 99,561; 0 | 64, 140, 37, 16 | 79 | 962241991 |

**The longer beat shows no gain in the blackout:** its median is 7.32 s against 3.53. It had both the two busiest hosts and the only quiet one, so no loss is shown either. Servers and file nodes took about 5% less for a write.

- **The third run failed** with one violation: "an orphan answered its probe before any lost server was declared dead". Its logs went with the machine, and we did not find whether the store or the drill was at fault. The other five passed.
- No healthy server was evicted. The brownout lasted as long as it was watched, 8 to 18 s, in every run.
- Three blackouts are over 6 s, which is longer than any of version 13 in the sittings above, some of which had hosts as busy.

## `twentieth`, at the end of the work on speed

This is the same command with no option, on the last release and on `4a289b2e`. Each run had a limit of 330 s.

| build | wait, s | blackout, s | phases | brownout, s | p99 before, of bystanders, after, s | refused before, after | µs a write: clients, servers, file nodes, control | whole run, s | seed |
|---|---|---|---|---|---|---|---|---|---|
| `4aec7cd4` | 67 | 3.89, **failed** | 0.20, 0.32, 0.68, 0.39, 2.31 | 11 | 24, 37, 30 | not reported | 165, 207, 57, 24 | 263 | 280039352 |
| `4a289b2e` | 2.1 | 2.59 | 0.19, 0.04, 1.29, 0.12, 0.95 | 9 | 1.86, 2.19, 0.35 | 47,986; 0 | 61, 159, 47, 19 | 88 | 184217684 |
| `4aec7cd4` | 14.5 | **stopped** | | | | | | over 330 | |
| `4a289b2e` | 1.5 | 1.83 | 0.19, 0.02, 1.02, 0.03, 0.58 | 7 | 0.69, 1.02, 0.43 | 190,652; 0 | 60, 158, 44, 17 | 89 | 1860581674 |
| `4aec7cd4` | 4.7 | 7.26, **failed** | 0.19, 0.37, 0.24, 2.20, 4.26 | 22 | 3.87, 6.25, 7.83 | not reported | 107, 140, 34, 15 | 220 | 1369574589 |
| `4a289b2e` | 0.4 | 1.16 | 0.17, 0.04, 0.63, 0.01, 0.31 | 7 | 0.32, 0.70, 0.29 | 277,682; 0 | 59, 155, 46, 18 | 80 | 1999366270 |

**The newer build passed all three runs, with a median blackout of 1.83 s.** The older one passed none, and its two runs with figures had 3.89 and 7.26 s. The newer build had the quieter host in each pair.

- Both failures were for requests that had no answer within 60 s. We saw only the first six violations of each. The stopped run gave no figures and no verdict.
- **A write is not much cheaper:** 278 to 287 µs, against 296 in the older build's one quiet run. The clients' part has nearly halved, and the nodes' has grown.
- The newer build's median latency before the fault was 67, 58 and 52 ms. It refused requests before the fault in every run, so the load still fills the machine.
- The brownout lasted as long as it was watched, and no healthy server was evicted, in all five runs with figures.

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

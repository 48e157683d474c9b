# A recovery on processors that are already busy

At [`twentieth`](twentieth-with-quick-verdicts.md) every step after the verdict took 0.15 to 0.5 s, for milliseconds of work. This time we profiled before we built.

## The machine was full before the fault

Six runs of version 6 on an idle machine with 32 cores, with `rack-loss --shape twentieth --log-mb 256 --observe 4s`:

| | range |
|---|---|
| cores in use before the fault | 27 to 28, which is also all that the scheduler ever got out of them |
| p99 before the fault | 366 to 822 ms |
| the probe with **no** fault, on the survivors | 400 to 730 ms, and once 1,402 |
| blackout | 1.75 to 3.65 s |
| survivors that inherited nothing | 8 to 13 of 28 |

So no recovery, however quick, could have shown half a second. The same load [once took 16 cores](client-bystanders-and-backlog.md), before reads and writes had to confirm fences and clocks.

## The profile

`eightieth` is a quarter of that shape, with the same share for each heir, and runs in a minute with `--log-mb 192`. It had 7 cores of a busy machine, where the same build's blackout varied from 1.2 to 2.6 s.
So we went by processor time. async-profiler sampled every process each 2 ms, and the samples were cut by the time from the fault.

- **The live load's profile is flat, and its cost is by the call.** 4,000 writes a second took 80% of the cores, and 22,000 took 90%. Each process wakes to cold caches: a load that missed the TLB took 333 ns here with small pages, and 43 with huge ones.
- **An heir's own work was about 100 ms**: 21 to open shards, 35 for first reads, 6 for each MB of the log's tail. Compiling added 55, and interpreting and linking 35. [A rehearsal](recovery-rehearsal.md) removes about half of those.
- **Servers stood still for 7 to 10% of the time**, in collections of 100 to 350 ms that needed 20 ms of work. The collector's threads waited for cores. G1 answered by shrinking its young generation, and so collected every second or two.

## Settings of a large local cluster

These take away what one shared machine adds. **They are not the store's own gain.**

| change | by itself |
|---|---|
| The young generation is at least a fifth of the heap | 2 collections in 15 s, against 4 to 10 |
| Only the threads that run Java are nice, and not the collector's | the longest pause was 107 ms, against 319 |

Tried on some servers of one cluster, beside others without: the serial collector, one event loop, and `-XX:+AOTCompileEagerly`. None changed a server's processor time by more than servers differ anyway (26 to 32% of a core).
A server whose optimising compiler had finished took 25%. On whole clusters, neither eager compiling (1.90, 2.03 s), thresholds of 10 calls (2.01, 1.97), nor the optimising compiler after two minutes of load (2.10) stood out from the usual (2.09, 2.57).

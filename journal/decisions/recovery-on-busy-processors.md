# A recovery on processors that are already busy

At [`twentieth`](../runs/twentieth-with-quick-verdicts.md) every step after the verdict took 0.15 to 0.5 s, for milliseconds of work. This time we profiled before we built.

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

## Less work before a shard answers

Each of these answers something that a profile or a timeline showed. **None was timed alone**: runs of `eightieth` varied by more than any of them could gain.

| what we saw | change |
|---|---|
| A first read fetched and decoded a large block of each run | Runs have blocks of 4 KB |
| That alone made a short scan read a run twice, in turn | A scan fetches the next small block too, and one thread reads the batch |
| Reads that only waited in a moving queue were hedged | They are not, and a call carries up to 128 reads or 1 MB |
| Clients' hints came over 50 ms before the heir's command | An heir holds requests for shards that it has been drafted for |
| A thread for the end of each run, and a copy opened for each read | No threads, and one opening a call |
| The older warm-up of the recovery path ran again and again, on about two cores in all by our estimate | It runs once |

## Result

The same idle machine, with `--log-mb 384 --observe 4s`, at `cb799b0c`. That build also has the day's work on fences, succession, reads and writes, so the gain is not this page's alone.
Every run passed its checks, and evicted no healthy server.

| | blackout | target |
|---|---|---|
| a rack, four runs | 1.06 to 1.26 s | 0.5 s |
| a rack with both leaders | 1.70 and 1.78 s | 1 s |
| one server killed | 1.19 and 1.19 s | 0.25 s |

**Every target is missed.** In the rack's runs the verdict came at 176 to 196 ms and the fence at 210 to 233 (once 462). The last heir had its command by 504, its logs at 732 to 808, and its shards open at 773 to 1,050.
Half of the shards were back at 0.73 to 0.94 s. Bystanders' p99 was 500 to 770 ms. The probe with no fault took 300 to 420 ms the first time, and then 80 to 250.

The roofline is about 0.35 s: 0.2 for the verdict, a few round trips, and an heir's 100 ms of work. We are three times above it.
The live load leaves about five cores for 28 heirs. We also suspect the one splitter's new connections: the first heir has its logs at 250 ms and the last at 800, while heirs that read the tail themselves had it 190 to 390 ms after their command. `--short-tail-kb` chooses between the two, and they were not compared on one build.

The shape's full log of 2 GB was not run, nor was a wholly unsplit one. At `eightieth`, on a busy machine, 400 unsplit MB took 9.1 s.

## Tried and dropped

| idea | result |
|---|---|
| "Give a crowded cluster's nodes one event loop of each kind" | One core fewer of 26, but 1.34 to 1.44 s against 1.16 to 1.37 |
| "Let file nodes go before servers in a large local cluster" | 1.06 and 1.26 s against 1.12 and 1.16 |
| Huge pages for the start-up cache | At most 8% of a server's processor time, and nothing of a file node's |
| The load's client deoptimises at the fault, and takes the heirs' cores | Mostly wrong: it compiles for 0.43 s in all, or 0.16 with flags against traps |

# From an heir's draft to its first answers

## The problem

On separate machines this is most of a blackout. With 60 servers the mean heir took 57 ms for its manifest, 152 for its tail and 49 to load, and then 318 to answer. [The limit](../runs/where-the-time-goes.md#the-limit) is that its opens are over before the verdict, and that it answers within 20 ms of its command.
Its threads ran for 0.37 s until the opens, and the compilers took 35 to 45% of all that its machine ran.

## How we looked

- **The logs of runs at a tenth of the size,** and above all those of the collector.
- **A stage of three servers on four cores,** with the optimising compiler and the rehearsal. One is stopped, so two heirs take 30 shards each, with seven files, runs and a tail. The load is 600 writes a second from ten clients.
  Trial builds had twenty trace points, and the JVM logged each class, compilation and deoptimisation. This kernel has no `netem`, so round trips were counted and not felt.

      refloat drill rack-loss --fault outside --lose-rack r3 --shape tiny --servers 3 --data-mb 15 --data-only-on-lost --log-mb 24 --writes-per-s 600 --clients 10

The shape was patched to have 60 shards a server. The host stole up to a fifth of those cores at times, so we went by counts and by single steps.

## What we found, and what each change gave by itself

| what we saw | change | by itself |
|---|---|---|
| In one loss, 28 of 60 servers began to mark their heaps for the cause `CodeCache GC Threshold`. That is a pause of 87 ms, a marking, and a pause of 108. The JVM does it for each 15% of its code cache, and the loss's compiling took them all past that together | `-XX:SweeperThreshold=100` | A JVM that fills a quarter of its cache no longer collects (`JvmTest`). The runs after that one had their markings at other times, so this removes a risk and not a constant |
| 11% of the servers' young pauses came within 40 MB of the last, and half of those within 4. They took about 40 ms each. After a slow pause G1 goes down to the least young generation, and the survivors filled ours | Deployed servers have `-XX:NewSize=128m` | **Not measured** |
| **The rehearsal never loaded a shard early.** It told an heir of the suspicion, and not the coordinator. So every silent loss ran that code for the first time, and the start-up cache lacked it too | It tells the coordinator, and keeps a tail | An heir linked 11 lambdas of the early opens over 75 ms, and now none. With the next change, 3 to 9 classes in a loss against 12 to 28 |
| Absorbing the runs' dedup tables was a third to a half of opening them and the files. A run that was written in bulk has thousands of outcomes, in no order, which the next run says are finished | Runs are absorbed newest first, and finished outcomes are passed over | 46 samples in a profile of two heirs, and then under 4 |
| An early open did nothing until its tail had come | It opens files and runs meanwhile (`StoredPast`) | With the two above, from the later of tail and command to the last open: 8 to 70 ms, against 42 to 263 |
| A splitter began to read only after it had started its own opens, and its answers queued behind them | It reads first. A short stretch is handed out by the thread that has read it | From the seal to the read: 1 to 6 ms, against 17 and 28. The handing out saves a thread. It showed no gain in time, since the one wait of 330 ms that led to it did not come again |
| Fourteen heirs waited 620 ms for one tail, and the rest 120. One machine stalled just then, and we infer that it had the splitter. A splitter was left only after 3 s | An heir also reads a tail of up to 2 MB itself, once the splitter has taken 50 ms and three times what its manifest took | In the simulation a paused splitter costs under 0.2 s |
| That stall also had the machine suspected, so all 56 heirs began to load 1,600 more shards amid their first requests | For a second after it has inherited, a server declines drafts | No read for them. A real second loss in that second loses its head start |
| An heir's own round of checkpoints and new outlines took 31 samples, where opening took 70 | They wait for a second after a draft or a command, while the tail is under 2 MB | Not timed |
| **One first scan in ten made a second round trip, and up to one in five.** Those were the last shards. They had begun near the end of a file's block | [The batch takes the blocks that come next](#the-next-blocks) | 2 scans of 180, against 19 |
| A small run was read twice, once for its end and once for the first scan | A run of up to 16 KB is read whole to open it | With nine runs a shard, an heir made 329 and 415 reads after its opens, against 457 and 525, in one loss each. It read 2.5 MB to open them, against 1.6. With few and large runs nothing changed |
| Each call that waited made a new `SecureRandom` for its ticket | One is shared | 4 samples in each of two profiles, and then fewer |

### The next blocks

A scan fetched one block of each file and run, and two if they were small. Now the indexes decide. The batch goes through the files in the order in which their first blocks end, and takes each one's next block too, until it reaches the row at which some file would need a third, or 64 KB.
So a dense file gets two blocks, and a sparse run one where it had two. Sections' indexes that are missing are fetched first, so that large files take part.

Our first version took three next blocks at most. `InheritanceTest` has four runs that were written in step, whose blocks all end together, and caught it.

The price is up to 64 KB more for a scan that finds two files cold, and is very short.

## Together

Three first losses each on the stage, in turn. The builds were `ddef2de0` and this work, and both had the new option for the code cache. Every answer was right.

| | before | after |
|---|---|---|
| blackout, s | 0.66, 0.77, 0.49 | 0.52, 0.56, 0.52 |
| from the last seal to the last open, s | 0.29, 0.31, 0.22 | 0.15, 0.08, 0.15 |
| from the last seal to the last answer, s | 0.37, 0.50, 0.29 | 0.36, 0.32, 0.27 |
| an heir's processor time beyond its load and its compilers, ms | 243 to 353 | 158 to 248 |
| seeds | 1074440574, 626973417, 1162090904 | 422550877, 886195708, 763125606 |

The second run before had no early seal, and counts from the fence. The first run after had a tail of 2 KB, and all others about 200 KB for each heir.

On 32 cores, `4b61eec4` and `ddef2de0` took turns at `eightieth` with 10,000 writes a second, seven files a shard and the optimising compiler. That build lacks only the small runs.

| | before | after |
|---|---|---|
| from the last seal to the last answer, s | 0.24, 0.92, 0.19 | 0.20, 0.43, 0.28 |
| an heir's threads ran until its opens, ms | 297, 506, 228 | 207, 346, 213 |
| seconds that the processors waited for the host | 11, 743, 114 | 3, 949, 30 |

**So the opens are cheaper and sooner, and the blackout's ranges still overlap.** With room to spare the heirs have loaded 50 ms before their command under either build, and the verdict is what counts.

## Wrong guesses, and what was not built

| idea | what we found |
|---|---|
| The JVM throws the rehearsed code away as cold | It does log a timeout of 29 s. But after eight markings in a minute all 41 compiled methods of the recovery were still there |
| An heir's first call to a file node has to connect | `ConnectionWarmer` has done that. It opens only a stream, with no round trip of its own |
| The client paces its scans to an heir | They left within 50 ms of the news. On the stage they then waited up to 70 ms for the heir's network thread, which ran the probe's other requests in cold code |
| Find the tail in its segment by probing from the end | A file node follows up to 16 MB of headers. We reckon that at a few milliseconds while the pages are cached, as a live log's are |
| Put files of one block into their outlines | It would spare the drills three reads of a shard. But the user's smallest files have megabytes |
| Name the splitter in the draft, so that heirs connect early | That first connection took 94 ms once and 24 with the changes, beside a read of 35. It needs a new field, and each false suspicion would leave connections |
| Have `RecoveryWarmup` read 3,000 runs and not 300, so that the way to the file nodes is optimised before a loss | In one loss the file nodes optimised 28 methods against 43 and 47, and the heirs 82 against 51 and 60. That is no clear gain, so it was dropped |

## What stands in the way

| | the measurement that says so |
|---|---|
| **The optimising compiler.** A loss takes thousands of methods past their thresholds, and their code comes too late to help | On the stage the compilers of an heir ran for 400 to 980 ms in the 1.2 s after the fault, three times as long as its recovery. At 600 servers they took a third to a half of the one heirs' machine that we sampled |
| A first scan still reads a block of every file and large run, and a call that takes over 12 ms costs a second call for its ticket | About 250 reads and 30 to 40 empty parts for each heir, after its opens |
| The first answers took as long as before on the stage | 0.12 to 0.24 s from the last open. The same probe with no fault took 0.03 to 0.09 s there |

# From a power cut to the last shard open

## The problem

When every node starts at once, nobody is served until the catalog has a leader, a coordinator has taken over, and every server's log has been recovered.
With [sixteen nodes on two cores](starved-backlog.md) that took most of the 60 s that we promise. On separate machines with data at rest, an independent run took 31 s, and we want 10.

`./refloat drill power-loss` makes it repeat in two minutes. It kills every node under load, drops their unsynced writes, starts them all ten seconds later, times each stage,
and checks every answer. `--like-chaos` takes the cluster and the traffic of chaos, and `--data-mb` and `--log-mb` give the servers something to recover.

**Neither target is met.** The figures are at the end.

## What we found

On two cores both are busy from the first moment to the last, so no wait is worth shortening unless it saves work. We had expected back-offs and timers, and found almost none that mattered.
Until the catalog had a leader, two thirds of the work was the JVMs' main threads and compilers. Most of the rest was calls, which cost about 2 ms each in a JVM so cold. We counted them with a temporary interceptor.

| calls a second, under the load of chaos | before | after | what changed |
|---|---|---|---|
| the leader asks a follower for its term | 36 | 15 | A read needs a majority, so those who made the last one are asked first. The rest are asked if one fails or is slow (`LeadershipCheck`). |
| a client asks who leads | 42 | under 6 | It asked all members whenever a call took 50 ms, which on a busy machine is always. Now a call must also take four times as long as usual. |
| a standby asks whether the active coordinator lives | 9 | 1 | The call is held for a second. A process that dies breaks it at once. |
| a standby asks for the next entry | 36 | 34 | After 25 ms of quiet it used to ask the catalog and every spare, although heartbeats are 150 ms apart. Now the file nodes hold its question for 250 ms, and answer at once if the writer leaves. This spares an idle cluster most; a busy log has news every time. |
| a new leader's inventory, in calls for each file node | 64 | 2 | A page now has up to a thousand copies. |

Raft's appends, the questions about terms and entries, and file nodes' heartbeats now share streams, as clients' reads and writes already did.
Clients that sent each waiting request again by itself made more calls than all the nodes together, and now send one scout for a shard.

A start also does less:

- Ratis's own metrics, which nobody read, are gone (`NoRatisMetrics`). They started the JVM's management server before the first election.
- The parser describes only the command that is named, and not its siblings too.
- The start-up cache's rehearsal includes snapshots, a restart and a fence. A fence also used a message as a key, whose first hash code loaded 180 classes.
- A local cluster maps the cache at its usual address. Otherwise each JVM rewrites it, which took 9,000 page faults. A deployed node keeps the random address.
- We let a new log be written after its first segment, with its spares made meanwhile, since a coordinator had taken so long over them that its rival stepped over it. **That was taken back.** A new log on a slow disk then had nowhere to go:
  an append took 1.04 s in `drill simulation --file-service --seed 1057063470`, and over 24 seeds the 99.9th percentile was 571 ms against 117. A rival now [waits longer](starved-restart.md#the-long-runs) instead.

## Touching the heap

On separate machines the largest single cost was `-XX:+AlwaysPreTouch`. A server with 2.5 GB took 4 to 19 s to listen, and slowed the catalog member beside it.
An untouched heap would pay the same [inside the collector's pauses](deploy-machines.md), in some later recovery. So a node now starts first, and a thread later has the kernel back the heap
(`HeapToucher`, with `MADV_POPULATE_WRITE`, which changes no byte). It rests three times as long as it works. Our first version began at once, and gained almost nothing, since it took from the
recovery what it had given to the start. It now begins after 30 s. The price is that a heap is partly untouched for up to two minutes, and a recovery in that time may see longer pauses.

## What did not help

| tried | one start | why it was dropped |
|---|---|---|
| `-XX:-AOTReplayTraining`, so that rehearsed methods are not compiled at once | 0.63 s of processor time for 0.95 | The compiling only comes later. On two cores the whole return was no quicker, and often slower. |
| Compiling six times later, or four times sooner | | Later was far worse. Sooner made no clear difference. |
| Keeping start-up code out of the rehearsal's profiles | no quicker | The main thread lost what the compiler saved. |
| Rewriting picocli's classes in a newer format, so that the cache may hold them | 6 to 15% less | Not worth shipping an altered library. ([We do now](warm-up-work.md).) |
| The serial collector; no huge pages | up to a fifth less without huge pages | Neither showed in the whole return. |

We also meant to delete the catalog's own way of passing calls through a follower (`LeaderRoute`), since [connections now find another way by themselves](relay.md). They do so only when the peer is silent, because a refusal
proves a death. A firewall that rejects connections to the leader would then stop its clients for good, so it stays, and `CatalogGroupTest` has that case.

## Figures

All times are seconds from the start of the first process. The same machine differed by a factor of two from one minute to the next, so only runs made side by side can be compared closely.

**On two cores**, with `REFLOAT_JAVA_OPTS=-Xmx1g taskset -c 0-1 ./refloat drill power-loss --like-chaos`. We wanted a coordinator within 12 s, every shard open within 18, and the catalog under a tenth of the processors.

| | returns | all listen | a coordinator is active | every shard is open | the catalog's cores in calm |
|---|---|---|---|---|---|
| before | 6 | 13 to 19 | 32 to 46 | 39 to 56 | 0.48 to 0.49 |
| side by side with that: fewer calls, and the client's scouts | 6 | 12 to 16 | 24 to 31 | 30 to 39 | 0.34 to 0.41 |
| on another machine, before | 2 | 14 | 27 to 28 | 31 to 33 | 0.42 |
| there, with all changes and [the later work on the backlog](starved-restart.md) | 3 | 12 to 13 | 21 to 24 | 24 to 32 | 0.32 |

In all four drills of the first two rows, some request waited over 60 s. In the last row the backlog was gone after 38 to 41 s. Starting sixteen JVMs is now half of the time, and what remains of the catalog's cost
is spread thinly over all that five members do for each entry.

**On eight cores**, `drill power-loss --shape tiny` served again after 5.2 to 6.1 s even before this work. With `--data-mb 256 --log-mb 300`, the one return that we saw took 7 s from the catalog's leader to the last shard. The drill then filled the disk.

**On four machines of two cores**, each with a server of 2.5 GB and a file node, and with three catalog members and two coordinators among them. They held 1.4 GB of new rows in 400 shards, under
`drill witness --writes-per-s 6000` from a fifth machine. Every process was killed, the page caches were dropped, and `machine up` followed 10 s later. Unsynced writes were not lost here.

| | a coordinator is active | every shard is open |
|---|---|---|
| before | 12.4; 12.6 | 23.2; 24.3 |
| fewer calls | 13.8; 11.9; 13.4 | 28.4; 24.3; 21.8 |
| and the heap touched in the background from the start | 14.4; 15.3 | 21.0; 24.0 |
| the same, with `-XX:-AOTReplayTraining` | 12.9 | 18.4 |
| **fewer calls, and the heap not touched**, as in the first 30 s now | 10.2; 11.5; 12.1 | 17.1; 18.1; 20.9 |
| the same, with only the quick compiler | 8.1 | 12.5 |

The row in bold was run with `--jvm-option=-XX:-AlwaysPreTouch`, and not with the final code. Three of these ten drills were cut short before their verdict. The one before this work had a request wait 97 s across its two losses, and the
others that finished found nothing wrong.

What is left there is 4 to 7 s for two JVMs in a row to start from a cold disk, and the optimising compilers, which take a third of both cores just when the shards are being opened. Holding those back until a node has served for
a while is what we would try next.

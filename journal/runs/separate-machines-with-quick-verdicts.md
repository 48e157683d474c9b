# Quick verdicts on separate machines

## The questions

On one machine `twentieth` keeps most of 32 cores busy, gives its servers no optimising compiler, and has one disk and no network. That leaves three questions which only more machines can answer.

1. How much of the 1.5 s after detection remains when each server has two cores, production's flags and a disk of its own? The smallest cluster that gives each heir Tidewell's share has 30 servers in 15 racks.
2. How long are the silences of healthy racks on a real network with shared hosts, beside a limit of 0.2 s?
3. Once the design is final: does the blackout, a maximum over 560 heirs, hold at 600 servers?

## The cluster of thirty

Fourteen virtual machines of 4 cores each had two servers and a file node, and each was a rack. The lost one had 8 cores. Five more of 4 cores had the catalog and three coordinators, and two of 8 made the load of 100,000 writes a second.
A round trip took about 3 ms, through a tunnel that uses the machines' own cores. Page caches were dropped some seconds before each fault, which was a cut of the rack's network.

    refloat drill rack-loss --fault outside --lose-rack lost --shape full --servers 30 --log-mb 1024 --warm-up 90s --losses 2 ...

## Before the warm path

This is version 6's recovery, with seed 8102. All 66 million writes were checked.

| seconds from the fault until the last | first loss | second loss |
|---|---|---|
| server is declared dead | 0.37 | 0.48 |
| log is fenced | 0.45 | 0.52 |
| heir has its command | 0.51 | 0.62 |
| heir has read the logs | 0.76 | 1.11 |
| heir has opened its shards | 1.24 | 1.33 |
| **shard is back** | **2.25** | **2.10** |
| bystanders' p99, ms | 443 | 451 |
| survivors that inherited, of 28 | 16 | 22 |

**We had guessed that separate machines would be quicker than one, and that a second loss would be much quicker than a first. Neither was.** The fence was quick, and the coordinator and clients had idle cores.
But an heir's machine, which used 1.1 of its 4 cores before, had threads queuing for 1.3 s: they waited up to ten times as long as they ran. By each thread's counters, sampled ten times a second on one machine,
about a third of the added work was the recovery's own, a third the compilers', and the rest reads of blocks. The compilers worked in the second loss too.

### The verdict came late

Healthy racks were silent for up to 299 ms in their first 20 s, while their JVMs started. None was evicted, and none was silent for 166 ms in the five minutes of load that followed.
But the detector remembered every silence of 166 ms or more as a false alarm, for ten minutes, though it had brought no verdict. So the real loss took 333 and 433 ms to find.
Now only a rack that has had a verdict is remembered for so long. Other silences stretch the limit for some seconds.

Reading that code showed a second fault, which this cluster was too small to meet. One machine's brief stall stretched the limit for every rack, and among hundreds of machines one has always just stalled. Racks and machines now have a limit each.
`DomainWatchTest` has a case for both, and both failed before.

### The drill gave up once

The first run, seed 8101, ended before its fault. Three hot shards had flushed, as shards now may for their reads or garbage, and the drill took any flush for a wrong setting. It now compares the edits that are unflushed with those that it wrote.
Its check that the whole log is there at the fault is unchanged.

## With the rehearsal, early commands and seals on suspicion

This is `9881163b`, with seed 8103, on other machines of the same sizes. All 71 million writes were checked. The two losses took **2.54 and 1.58 s**. In the first, nine tenths of the shards were back after 1.23 s, and the active coordinator's start-up cache was unfinished.

**Two healthy servers were evicted** before the first loss. Their machine, which was a rack by itself, had been suspected three times in 40 s, and then stayed silent for 166 ms. Their shards were back within 0.9 s of the verdict.
A limit that grows with each machine's own suspicions would have spared it, and would delay that machine's real loss. We did not build it on one event.

### The tail crossed the network fourteen times

In the second loss the heirs took from 0.57 to 1.11 s to read the logs, though the two tails had only 4 MB. Each of a log's fourteen heirs read all of it, so a file node that had a tail sent up to 30 MB.
[An earlier trial on one machine](../decisions/recovery-opening.md#what-failed) had found splitters useless for short tails, since loopback carries that for nothing.

| option | bytes for a tail of 2 MB | |
|---|---|---|
| Heirs read different copies | 28 MB, from two machines | Not built |
| Split ahead twice as often | 14 MB | Not built. It costs every server more all day |
| **One survivor reads a tail of over 128 KB, and hands each heir its own edits** | 4 MB | Chosen. Heirs ask it for no edits on suspicion, which starts its read and opens the connection |

`RackBlackoutTest` counts the bytes that are read: with the old limit, four heirs read 2.1 MB of two tails that had 0.5 MB. **Its gain in time was not measured alone.** On one machine it may be a loss, as it adds a hop. `--short-tail-kb 16384` gives the old behaviour.

## With that, smaller blocks in runs, batched reads and a compressed log

One loss, with seed 8104, took **1.07 s**: 0.19 to detect, 0.05 to fence, 0.26 to read the logs, 0.32 to open, and 0.25 for the clients. Two machines had a profiler attached.
**That run's writes were not checked,** because we were late with its second fault, and the drill gave up after ten minutes. Each of the three clusters had other machines, whose speed differs up to twofold.

The machines were about 60% busy before the fault, of which the JVMs had a third and the tunnel most of the rest, and 85 to 100% during the recovery. In the 1.25 s after the fault, a machine's two servers added 380 ms of compiling and about as much work on virtual threads.
So the rehearsal has not ended the optimising compiler's part. Large local clusters give compilers a low priority, and `machine up` does not yet.

## What is not answered

No cluster has had data at rest at its fault, both leaders in its lost rack, zones, thousands of connections, or 600 servers. The longest watch on healthy racks under load was 15 minutes, on the third cluster, and not half an hour. There a healthy rack was suspected only while page caches were dropped. On the second cluster one was about every 20 s, so it depends on the hosts.
Dropping all machines' page caches at once stalls them for up to 0.2 s, which stretches the detector's limit for some seconds, so do it 20 s before a fault. The three clusters took 81 core-hours.

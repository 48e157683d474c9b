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

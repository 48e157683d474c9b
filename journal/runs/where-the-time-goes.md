# Where a recovery's time goes

## The questions

On one machine, [`twentieth` with a hundred clients](twentieth-with-many-clients.md) fills all 32 cores before its fault, so its blackout says who had the processors and little else. Its nodes have no optimising compiler, no network and one warm page cache. Only separate machines can answer these.

1. With production's flags, real round trips, many clients, data at rest and cold caches, which phase of a recovery takes the time? Are the heirs computing, sending, on disk or waiting? Thirty servers in 15 racks are the fewest that give each heir the user's share.
2. What does a machine need to carry the user's load when nearly every write is a call of its own? That decides the size of the next cluster.
3. At 600 servers the blackout is a maximum over 560 heirs. How long is that tail, why are the last ones last, and what do both leaders add? [The last such run](separate-machines-at-version-8.md#600-servers) had no data at rest and twenty clients.
4. How often are healthy machines suspected?

The cluster of thirty goes first, and tries the scripts for the large one.

All machines were virtual, on shared hosts, and differed up to twofold in speed. A round trip took 2 ms, through a tunnel that took over one of a busy machine's own cores. Each fault was a cut of the network.

## Thirty servers

Fourteen machines of six cores each had two servers and a file node, and each was a rack. The lost rack had one of eight cores, and one with a coordinator and a catalog member. Four machines made 100,000 writes a second from 100 clients.

    refloat drill rack-loss --fault outside --lose-rack lost --shape full --servers 30 --clients 25 --log-mb 512 --data-mb 300 --losses 3 --warm-up 40s ...

The build was `385b708d` and the seed 9102. Each shard had seven files, and page caches were dropped 20 s before each fault. None of 76 million writes was lost or wrong.
The drill still reported a failure, because the lost servers had flushed up to a tenth of their logs before the second and the third fault. By then moves had also compacted their files, to two and four a shard.

### The limit

| | ms | how it was counted |
|---|---|---|
| silence that means death | 166 | Healthy machines here stall for that long, so it cannot be less. Sealing logs, reading tails and opening shards can all be done within it |
| fence, and record the heirs | 8 | a commit in the catalog, which is two round trips and a sync of 1 ms, and an append |
| tell heirs and clients | 2 | one way each |
| an heir's first answers | 15 | two successive reads of blocks, and about 300 reads of 10 KB at 50 µs of processor time each |
| a write's append and reply | 5 | two round trips and a sync |
| **all** | **about 200** | The 2.6 MB that an heir must fetch take 2 ms of its link, and 4 ms of a flash disk |

### The phases

Seconds from the fault until half of the 28 heirs, nine tenths and the last had finished.

| | first loss | second | third, with both leaders |
|---|---|---|---|
| has a draft of its shards | 0.17, 0.17, 0.18 | 0.22, 0.22, 0.23 | 0.50, 0.53, 0.54 |
| *the verdict* | 0.26 | 0.30 | 0.41 |
| has its command | 0.30, 0.32, 0.32 | 0.36, 0.36, 0.49 | 0.61, 0.64, 0.65 |
| has read the logs | 0.28, 0.33, 0.34 | 0.41, 0.48, 0.52 | 0.65, 0.75, 0.80 |
| has opened its shards | 0.33, 0.36, 0.38 | 0.44, 0.49, 0.53 | 0.67, 0.77, 0.83 |
| each shard has been asked | 0.41, 0.49, 0.50 | 0.44, 0.49, 0.53 | 0.68, 0.79, 0.83 |
| each has answered a get, a write and a scan | 0.59, 0.76, **0.88** | 0.61, 0.68, **0.71** | 0.84, 1.00, **1.01** |
| the long tail | 0.13 | 0.03 | 0.01 |
| times the limit | 4.4 | 3.6 | 5.0 |
| requests before the fault: median, p99, in ms | 32, 76 | 29, 64 | 25, 51 |
| requests to orphans | 121, 503 | 232, 559 | 393, 824 |
| requests to other shards | 41, 174 | 50, 169 | 33, 179 |
| brownout, s | 5 of 12 | 6 of 16 | 4 of 16 |

The brownout is partly these machines' own: four of the 18 seconds before the faults had a p99 over 100 ms too. An earlier run on quicker machines, with no data at rest, had a blackout of 0.78 s and a brownout of 1 s (`4ec264ce`, seed 9101).

### The first nine tenths

The mean of those heirs in the first loss. They were done after 593 ms.

| waiting for | ms |
|---|---|
| news: the silence, the draft and the seal | 216 |
| the manifest, the log's tail and loading | 96 |
| the command | 16 |
| a first request to its last shard | 89 |
| that shard's answers | 176 |

From the draft on, their machines were computing for 39% of the time, in the kernel and mostly sending for 31%, waiting for a disk for 2%, robbed by their host for 4%, and idle for 25%.
Yet an heir's threads ran for 0.74 s and **queued for a processor for 1.76 s**. It made 770 reads of 10 KB, where 300 would do, and **each took 24 ms**, on a network of 2.

### The last ones

The last heir of the first loss had no more work than the others: 28 shards, a short tail and fewer reads. It waited 175 ms for a first request and 383 ms for its answers, and its threads queued for 2.8 s.
The next was on a machine with a tenth idle, and its reads took 38 to 47 ms. So the last ones were on the busiest machines, and not those with most to do.
In the later losses only half of the shards were opened ahead of the command, which put a read of the manifest behind it.

**So the machines were busy, in bursts, with small reads.** What follows from it is fewer reads for a first answer, less work for each call, and early opens for every shard.

## 600 servers, twice in vain

There were 255 machines of eight cores: 200 with three servers and a file node, 50 for the load, and five for the catalog and the coordinators. Both runs had `385b708d` and 1,000 clients, and neither reached its fault.

| seed | load | what happened |
|---|---|---|
| 9103 | 2 million writes a second | The load's processes answered three quarters of it, and fell behind by 570,000 requests each. Servers took 0.3 cores, and the load's machines seven of eight. We guessed that those were too small |
| 9104 | 800,000 | The same, with 100,000 requests unanswered. So the guess was wrong |

**Each of those processes had run out of descriptors.** Its twenty clients needed 24,000 connections, where we had counted 12,000 and the limit was 20,000: patient writes have a second connection to each server.
Nothing said so. The clients spun on their failed connections, and we found it only because a profiler could not attach.

The two runs showed three more things.

- One machine lost half of its processors to its host. The coordinator called its servers slow within seconds, and yet creating the table took over 190 s in place of 40, and ended as soon as we stopped that machine.
- False suspicions come in bursts. In six minutes the coordinator prepared 1,097 fences of 516 healthy logs, 249 of them within one second. Only that one machine was evicted.
- The lost rack's 16,800 shards were flushed at 1,400 to 3,900 a second.

They cost 560 core-hours, and the two clusters of thirty 36. A minute of this cluster costs 34, its start 100, and every minute that we spent thinking was one of them.
One process with 600 addresses, on one machine, would have shown the fault for nothing. Thirty servers could not, since the count of connections grows with clients times servers.

## Thirty servers on robbed hosts

The same cluster, on `223f8843` with the seed 9105, met hosts that stole a third or more of the processors from six of its 24 machines. So it shows nothing about the changes since the first.
Before the fault the p99 was 250 ms. Many servers counted as slow and were being emptied, one of the doomed among them. The orphans went to only 16 of the 28 survivors, and the blackout was **1.70 s**.
A second rack with both leaders, cut 15 s later, was open again 1.4 s after its loss. None of 33 million writes was wrong. The drill reported a failure, because about 160 shards that it took for orphans had been moved away before the fault.

## 600 servers: two losses, without clients

This time 150 machines of eight cores had four servers and a file node each, and 84 of six cores had twelve clients each, for 1.5 million writes a second. The build was `0914225b`, and the seed 9106.
The lost rack had 100 MB in seven files a shard on each server, and under 256 MB of log. The other servers had only the live load's writes.

**The drill gave up before its fault, for the third time.** The clients took 30 s to connect, and then the cluster carried the load for 75 s, with a median machine half busy. But four machines were saturated or robbed, and their servers were evicted again and again, 18 times in all.
Those recoveries took up to 21.6 s. Then a doomed machine stood still for 10 s, which ends the drill. The log's fill had not finished by then, probably because of two slow machines of the load.

With the budget running out, we had scheduled two cuts without waiting for the drill. It ended ten seconds before the first, so they fell on a cluster **with no load, no probe and no check of the writes**. These figures are from the nodes' own logs, and end when shards are open. They are a lower bound on a blackout.

| seconds from the fault | a rack, with 15,000 shards | 18 s later another, with 17,500 and both leaders |
|---|---|---|
| the limit, [as above](#the-limit), until shards are open | 0.18 | 0.19, with an election |
| logs are sealed | 0.32 | 0.51 |
| the verdict | **1.92** | 0.18 |
| a new coordinator is active | | 0.95 |
| logs are fenced | 2.00 | 1.39 |
| heirs have opened their shards: half, nine tenths, the last | 2.00, 2.02, 5.66 | 1.40, 1.45, 1.94 |
| the long tail | 3.64 | 0.49 |
| the coordinator has recorded the opens of the lost servers: half, nine tenths, the last | 2.12, 2.18, 2.60 | 1.98, 3.78, **3.97** |
| times the limit, by those records | 14 | 21 |
| the median machine meanwhile, of eight cores: computing and sending; waiting for a disk; stolen; idle | 1.2; 0.01; 0.02; 6.9 | 1.8; 0.03; 0.08; 6.2 |
| the median heir's threads: running; queued for a processor, in ms | | 116; 121 |

**At this size the heirs mostly wait, and what they wait for is the control plane.**

- *In the first loss they waited for the verdict.* They had loaded their shards within half a second, and then waited 1.6 s for a command. The rack was suspected in time, and its logs sealed, but it got no quick verdict, so the usual 2 s applied.
  The log does not say why. One observer that still hears the rack dismisses the suspicion for good, and a cut of 239 machines is not instant.
- *In the second they waited for the takeover.* The standby had its verdict after 0.18 s, and was active only 0.77 s later. Its own fence took 164 ms, and the servers' logs 0.33 s more. The new leaders shared a machine, which was busy: 2.5 cores for the catalog, 2.0 for the coordinator and 0.9 stolen.
  [The fleet on one machine](fleet-at-version-12.md) does all this in 0.65 s. Then the records of sixteen servers came 1.4 s after the rest, while the coordinator sealed healthy logs that it suspected.
- *The last heirs of the first loss* were on two of the saturated machines. They had one to five shards each, perhaps of other evictions, since the coordinator's last record came earlier. In the second loss the last five took 350 to 565 ms to load a shard, where the median took 31, with no more shards or reads than the rest.

False suspicions still come in bursts: 928 fences in four minutes, 346 of them in one second of the first flush. [Doubting a scattered silence](../decisions/after-the-opens.md) has not cured that.

### What stands in the way

| next | the measurement that says so |
|---|---|
| Ask the observers again when a dismissed rack stays silent, and log each dismissal. That is [now built](../decisions/detecting-a-lost-rack.md#asking-twice), and has not run on separate machines | 1.6 of the first loss's 2.0 s |
| Shorten the takeover on a busy machine | 1.2 of the second's 1.4 s |
| Keep an observer's own delay from sealing healthy logs | 346 in a second, and the late records |
| Have a server that was evicted for being saturated stay out for longer, and never inherit | recoveries of 14 and 22 s |
| Make a client's start cheap | 15,000 connections in each process took 30 s, and up to 146,000 requests waited |
| Let the drill go on when a doomed server is evicted or emptied before the fault | Among 150 shared machines one always is |

This cluster cost 268 core-hours. So **no blackout at 600 servers has been measured with clients on this design**, after 830 core-hours.
The next try should be at 120 servers, where a failure costs a fifth, until the drill has passed there on a bad day.

## Thirty servers, after the changes

This is the first cluster's command on `d92699cc`, with the seed 9107 and other machines. Since then came [the work around the opens](../decisions/after-the-opens.md), bursts of reads in one round trip, merged calls and direct sockets.
Servers had `--uncompacted-files=12`, so the later losses had about ten files a shard, and not two or four. Hosts stole up to a third of a machine. None of 78 million writes was lost or wrong, and no request was refused.

| half, nine tenths, the last | first loss | second | third, with both leaders |
|---|---|---|---|
| has a draft of its shards | 0.10, 0.11, 0.11 | 0.26, 0.27, 0.28 | 0.47, 0.48, 0.48 |
| *the verdict* | 0.19 | 0.40 | 0.42 |
| has its command | 0.25, 0.26, 0.27 | 0.48 | 0.53, 0.54, 0.56 |
| has opened its shards | 0.33, 0.41, 0.42 | 0.49 | 0.56, 0.60, 0.64 |
| each shard has answered a get, a write and a scan | 0.44, 0.60, **0.61** | 0.68, 0.74, **0.88** | 0.85, 0.90, **0.91** |
| the long tail | 0.02 | 0.14 | 0.01 |
| times the limit | 3.1 | 4.4 | 4.6 |
| requests before the fault: median, p99, in ms | 28, 126 | 24, 126 | 22, 79 |
| requests to orphans | 220, 479 | 278, 654 | 471, 774 |
| requests to other shards | 48, 167 | 35, 237 | 32, 176 |
| brownout, s | 12 of 12 | 7 of 16 | 5 of 16 |
| the heirs' machines: computing, kernel, disk, stolen, idle, in percent | 36, 29, 1, 6, 27 | 28, 33, 2, 4, 32 | 35, 30, 2, 6, 27 |

**The blackouts overlap with the first cluster's, and the machines differ, so they show no gain.** The steps that were changed did move. In the first loss the mean heir waited 26 ms for a first request and 93 for its answers, against 89 and 176, and a read took 14 to 17 ms against 24.
All shards now load early in later losses, and with both leaders the last shard opened at 0.64 s, against 0.83. There the time after the opens grew instead, with ten files a shard and reads of 39 ms.
The brownout is worse, and so was the p99 before each fault. We cannot say whether that is the hosts or the build. A server still took 0.6 to 0.7 cores.

The last heir of the first loss had 13 to 19% of its machine stolen, and that of the third 22 to 37%. In the second, only 19 of the 28 survivors inherited, 47 shards each, and the last of them queued for processors about twice as long as the mean.
At least four of the other nine counted as slow, and we did not find why the rest had none. Nobody has weighed a slow heir against fewer heirs.

The balancer disturbed the instruments. It moved eight of the first loss's shards away before the fault, which failed the drill's check that the whole log was unflushed.
Before the second it gave the doomed servers 79 shards that the probe did not know, and just afterwards it moved more, which spoiled that loss's last commands and opens. So those cells have only their medians.

# Moving shards off a slow server

## The problem

A server that stood still for 80 ms in each 100, or lost 5% of its packets, kept its shards for good, and the cluster's p99 rose from 18 ms to 115 and 207. Only a server whose every heartbeat woke 125 ms late was evicted, and it was then refilled untested.

## How to tell

| signal | verdict |
|---|---|
| The latency of its requests | Not built. It depends on the shards: scans, cold data and a slow file node all raise it, and moving the shards would move the trouble. It also says nothing of an empty server |
| What heartbeats tell: how late they woke, and how long the log has stalled | Four samples a second are too few for a verdict, and a stalled log may be a file node's fault. **Used to pick suspects**, since it costs nothing new |
| Timing every server all the time | Not built. At 600 servers it would be tens of thousands of calls a second |
| **Timing a suspect and three peers for 2 s** | Chosen. It meets what a client would, whether the cause is the processor, pauses or the link. A slow coordinator, or a slow cluster, makes the peers slow too |

The calls go one after another, with random gaps. Sent on a clock they would hide a lossy link, since the next packet sets off TCP's quick retransmission, and they could fall into step with a quota's period. Each call counts by what it took beyond the server's quickest, so distance is no slowness.
A server is slow if in both seconds it kept the coordinator waiting for 15% of the time, and four times as long as the median peer. One with three times the busiest peer's requests is only busy, and its shards would slow any server.

An empty server needs so little of a processor that a quota does not show. So the test before it is refilled has each call compute for a few milliseconds, on the peers too. That test has run only in the simulation, where computing is free.

## What to do

Eviction would be the quickest cure, since a recovery needs nothing of the slow server. But `drill false-alarms` demands that a lossy link and repeated collections evict nobody, and a wrong verdict would then cost a recovery. So the shards are moved, the busiest first, 64 at a time. A wrong verdict costs only moves.
At most a quarter of the servers are emptied, and a slow server is an heir again as soon as fewer than twice as many others are well.

## Measured

`drill limp`, shape `tiny`, 500 writes a second, a fault of 20 s, and 26 s watched. One run each, on four cores of a busy machine. Every answer was right, no request failed, and nobody was evicted.

| the server | brownout, s | p99, ms | in the calm before | its 50 shards |
|---|---|---|---|---|
| runs for 10 ms in each 100 | 8 | 612 | 1 s of 7, and 60 ms | all moved |
| stands still for 250 ms in each second | 5 | 172 | none, and 22 ms | all moved |
| loses a tenth of its packets | 6 | 406 | none, and 52 ms | all moved |

The same runs were not made without the change.

The target is 5 s. The verdict takes over 2 s, and we take the rest to be the slow server's own flushes and closes. That part grows with its unflushed data, so a full server will take far longer, and it was not measured. Evicting a server that is both slow and slow to hand over would bound it.

## On 200 machines

One machine had half of its processors stolen, and its servers were found in 10 s. But creating 240,000 shards took 187 s and not 40.
We guessed that shards were placed on them and moved off again. In fact they counted as late for a moment, so their share of each slice waited for them.
Reading on showed worse. A slow server was given drafts of orphans, which were then dropped, so those shards took the long way. It also split logs and relayed commands. And with balancing off, as in `drill rack-loss`, every verdict was forgotten. All of that is mended, and was not run on many machines again.
Five other servers were found slow while their processes started, had no shards, and were cleared within 35 s.

## Moves off it were held back

The coordinator lets fewer of a server's shards be busy at once while they are slow to come back, down to four. That is right for a busy server, but here it made 50 moves take 4.6 s, after a verdict that took 2.4.
Allowing a slow server 64 (`63ad6432`) did not help: the brownout was 7 s and not 6, and the p99 264 ms and not 134, in one run each on four cores. We take it that the server is short of time, and not of turns. That was taken out again, so the target of 5 s is still **missed**. `lossy-server` took 5 s.

## Many slow at once

On 30 machines whose hosts stole up to half of their processors, about a dozen servers were slow in turn, were cleared and found slow again, and 1,700 shards moved in four minutes.
By reading, the cap of a quarter counted only those that were being shunned, which are none while too few others answer. It now counts every verdict on a living server. [The logs showed that the cap was not the cause](../bugs/slow-servers-were-refilled-between-spells.md), and that page has the cure.

`SlowServersTest` has the rest in virtual time: no refilling in 90 s of slowness, refilling afterwards, and no move when all are slow or for a pause of 0.9 s in every five.

## The exact rules

- **A slow server loses its shards** within seconds, if `balance` is on. Either way it gets no orphans and no new table's shards. It is slow if it keeps callers waiting for 15% of the time, and four times as long as its peers do, whether by its processor, its pauses or its link. One that is merely far busier is left alone, and so are all if all are slow. So is one with a shard that two other servers had when they became slow. At most a quarter of the servers are emptied.
  It is tested after 10 s, and then at doubling intervals of up to five minutes, and is an heir again once it passes. It is refilled after a second test a minute later, and each relapse doubles that wait, up to half an hour. A server that joins again must pass one test. The coordinator logs each verdict, and `refloat_slow_servers` counts them.

## What emptying costs

At 60 servers and 480 clients, three servers of a robbed machine were emptied at 30 moves a second, and the active coordinator took 1.7 cores meanwhile.
By reading, that is the map: any steady trickle of moves kept its rounds at their cap of 10,000 replies a second. A lasting one [now gets 2,000](a-half-deaf-coordinator.md#fewer-packets-at-rest).
Nor were those verdicts wrong. In two runs the servers that were emptied stayed slow at every test for 35 to 80 s. **The moves are therefore as many as before.**

# 600 servers, with clients

## The questions

No blackout at 600 servers has been measured with clients on this design, after [three tries](where-the-time-goes.md#600-servers-twice-in-vain). One machine cannot answer these, since [a twentieth of the load](twentieth-profiled.md) fills it.

1. At a tenth of the size, with as many connections for each process as at full size, what keeps the drill from its fault? And what does a machine need for its share of the load? That takes 24 machines.
2. At 600 servers and 240,000 shards, with clients, data at rest and cold caches, where does the blackout's time go, and why are the last heirs last? What do both leaders add?
3. What is left of it after the largest parts have been changed?

## The cost, counted beforehand

Earlier runs needed a core of the load's machines for each 3,000 writes a second, so the user's two million would take 670 cores beside the store's 1,200. Two runs of that size would cost more than we have.
So we keep the servers and the shards, and **halve the rate**: 120 machines with five servers each, five for the catalog and the coordinators, and 40 for the load. With eight cores each, a minute costs 22 core-hours.

The tenth then showed that four servers already keep a machine over half busy. So the large clusters had 150 machines for the servers, and a minute cost 26 core-hours.

All machines were virtual, on shared hosts, and differed up to twofold in speed. A round trip took 2 ms or more, through a tunnel that took 0.5 to 0.9 of a busy machine's own cores. Each fault was a cut of the network, and page caches were dropped 10 to 60 s before it.
[The limit](where-the-time-goes.md#the-limit) is 0.2 s at either size, since each heir has the same share.

## A tenth

Fifteen machines of eight cores each had four servers and a file node, and each was a rack. Four more had 120 clients each, for 100,000 writes a second. The store was that of `ddef2de0`.

    refloat drill rack-loss --fault outside --lose-rack lost --shape full --servers 60 --clients 120 --writes-per-s 100000 --data-mb 100 --data-only-on-lost --log-mb 64 ...

### What kept the drill from its fault

Each of the first three runs failed, and each for a fault of the drill. [Their cures](../decisions/drill-on-noisy-machines.md) have a page of their own.

| seed | what happened |
|---|---|
| 9301 | One of the load's machines lost a quarter of its processors to its host, and its collector paused for up to 280 ms. It took its own stalls for the fault 17 times, and believed one of them, 7 s before the cut. Later runs gave the load's processes ZGC |
| 9302 | Every answer was right, but one member's clock was known only to 5.5 ms |
| 9303 | One call to a busy server failed, and the drill took that server for dead |

### The phases

Seconds from the fault until half, nine tenths and the last had finished. None of 58 million writes was lost or wrong.

| seed | 9302 | 9304, with the catalog's leader | 9305 | 9306 | 9306, with both leaders |
|---|---|---|---|---|---|
| *the verdict* | 0.34 | 0.23 | 0.25 | 0.34 | 0.44 |
| opens are recorded, by lost server | 0.67, 1.01, 1.01 | 0.71, 0.95, 0.95 | 0.77, 1.12, 1.12 | 0.57, 1.05, 1.05 | 0.82, 0.90, 0.90 |
| an heir's shards have all answered | 1.26, 1.50, **1.77** | 1.06, 1.50, **1.87** | 0.91, 1.35, **1.74** | 1.13, 1.34, **1.57** | 1.43, 1.80, **2.18** |
| requests before the fault: median, p99, in ms | 46, 819 | 22, 106 | 22, 56 | 33, 480 | 26, 106 |
| requests to orphans | 356, 1,317 | 300, 1,409 | 314, 1,214 | 379, 1,219 | 396, 1,447 |
| heirs' machines after the opens: computing, kernel, disk, stolen, idle, in percent | 49, 24, 1, 7, 19 | 56, 26, 1, 4, 14 | 50, 26, 1, 5, 17 | 58, 25, 1, 7, 9 | 38, 27, 2, 11, 23 |

9304 and 9305 had the trials below on some machines.

### Half of what a loss adds is compiling

We read each thread's time from `/proc` five times a second. In the 1.4 s after the verdict, a machine with four heirs ran for about 5.5 s.

| | s |
|---|---|
| its usual load | 2.1 |
| the recovery, first requests and their reads | 1.5 |
| the optimising compiler | 1.2 |
| the quick compiler | 0.5 |
| collectors | 0.1 |

A recording of one heir had only 15 deoptimisations in that time. So most of it is code that a loss makes hot for the first time, in servers and in file nodes. We tried three cures from outside, each on some machines of one run, beside others as shipped.

| trial | machines | the optimising compiler in those 1.4 s, in s | cores at rest, without compilers | verdict |
|---|---|---|---|---|
| as shipped | 3 | 0.9 to 1.4 | 1.3 to 1.5 | |
| no uncommon traps (`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`) | 3 | 0.8 to 1.2 | 1.4 to 1.5 | It halved the compiler's work at rest, but the blackout's gain is within the noise. Not taken |
| that compiler's thresholds about eight times as high | 4 | 0.6 to 1.1 | 1.9 to 2.3 | Worse: two minutes after the start, the usual load was still in slow code |
| both | 4 | 0.6 | 1.8 to 2.5 | The same |
| its threads at `SCHED_IDLE`, in 9304 | 7 | | | Nothing. Heirs opened their shards in 400 to 575 ms, against 400 to 650 beside them. Perhaps virtual processors share a core, so that no thread is free |

## 600 servers, before

The store was again that of `ddef2de0`, with the mended drill. Forty machines had twelve clients each. The coordinators shared their machines with members of the catalog, and by chance both leaders were on one, outside the lost rack.

    refloat drill rack-loss --fault outside --lose-rack lost --shape full --servers 600 --clients 12 --writes-per-s 1000000 --data-mb 100 --data-only-on-lost --log-mb 128 --seed 9311 ...

**The drill reached its fault, and the blackout was over 70 s.** That breaks the promise of 60 s, as the drill's probe saw it. One member never finished its probe. We ended the cut while it still tried, which made it wait for another fault, and so **the writes were not checked** and the drill gave no figures.
These are from the nodes' logs and each member's own.

| seconds from the fault: half, nine tenths, the last | |
|---|---|
| the standby's verdict, which it could not use | 0.2 |
| the active coordinator's verdict | **7.6** |
| the standby has taken over, beginning at 5.9 | 8.3 |
| an heir has opened its shards, of 543 | about 9.6, 9.8, 10.6 |
| opens are recorded, by lost server | 11.2, 11.3, 11.5 |
| a lost server's shards have all answered | 13.0, 27.0 to 38.0, **over 70** |
| the long tail | over 30 |
| times the limit | over 350 |
| the median heir's machine until the verdict, of eight cores: computing; kernel; disk; stolen; idle | 1.5; 2.1; 0.2; 0.7; 3.2 |
| the same in the two seconds of the first answers | 3.2; 2.1; 0.1; 0.4; 1.9 |
| the median heir while it opened, in ms: running; queued for a processor | 303; 1,021 |

**So the heirs waited, for 8.3 of the first 11.7 s, and for a coordinator that was half deaf.** None of this showed at a tenth.

- *The leaders' machine was nearly full before the fault.* Heartbeats, probes and watches kept its tunnel at 0.8 cores, where 0.9 was the most that any machine's reached. The coordinator took 2.4 to 3.5 cores and the catalog one, and the host stole up to 2.7.
- *The fault tipped it over.* Healthy servers then seemed silent too, so the coordinator doubted the rack's silence, and fell back on the slow rule. It took 200 healthy connections for cut, and made new ones. Its own log was held up, the standby took over, and that one's cold code took 4.5 cores.
- *The last probes were those of the busiest load machines.* The eight that needed over 20 s had at most 2.1 idle cores, and the 18 that needed under 12.7 s at least 3.0.
- *The last heirs* were on robbed machines. Their threads queued for 3 to 8 s, and the very last had 71 shards.

In the six minutes before the fault, the coordinator called servers slow 206 times and moved 1,915 shards. It evicted servers 16 times, all on three machines that lost up to half of their processors to their hosts.

The tenth cost 109 core-hours and this cluster 309, of which 123 passed before the drill began.

**The probes of over 20 s were probably the drill's own fault.** By the rows that they scanned, about 40 false probes of each shard had piled up on those members. That was inferred afterwards, and not reproduced. The first 11.7 to 17 s are the store's.

## What was changed

Each page says what its changes gave by themselves. On separate machines they ran only together.

| part | its pages | the largest gain by itself |
|---|---|---|
| the verdict | [a coordinator whose own link is full](../decisions/a-half-deaf-coordinator.md) | With 30 ms of delay on that link, a verdict within 0.4 s where there was no quick one. Probes at rest fell from 105 a round to 45 (simulated) |
| the takeover | [in the middle of a blackout](../decisions/takeover-in-a-blackout.md) | With one server stalled, the last fence after 267 ms in place of 706 (simulated) |
| the opens | [cold heirs](../decisions/cold-heirs.md) | From the seal to the last open in 0.08 to 0.15 s, against 0.22 to 0.31 (three servers) |
| the clients | [a client at 600 servers](../decisions/client-at-600-servers.md) | The news of a lost rack takes 42 ms of processor time in place of 82, and an eighth of the bare connections |
| a backlog | [overload on real processes](../decisions/overload-on-real-processes.md) | Orphans behind an heir's backlog are answered after 1.5 to 1.9 s, against 8.2 to 8.7 |
| a request | [the small costs of a server](../decisions/small-costs-of-a-server.md) | 5 to 10% of a server's time |

## A tenth, after

This is the same layout on other machines, with `df1a0c81` and the seed 9321. None of 26 million writes was lost or wrong. One lost server had 57 MB of log in place of 64.

| half, nine tenths, the last | first loss | second | third, with both leaders |
|---|---|---|---|
| *the verdict* | 0.20 | 0.29 | 0.42 |
| an heir has opened its shards | 0.32, 0.45, 0.52 | 0.39, 0.43, 0.53 | 0.55, 0.56, 0.57 |
| opens are recorded, by lost server | 0.39, 0.49, 0.49 | 0.46, 0.57, 0.57 | 0.56, 0.58, 0.58 |
| an heir's shards have all answered | 0.71, 0.92, **1.15** | 0.69, 0.84, **0.99** | 0.90, 1.05, **1.20** |
| requests before the fault: median, p99, in ms | 19, 44 | 22, 65 | 20, 53 |
| requests to orphans | 250, 654 | 366, 617 | 465, 829 |
| brownout, s | 2 of 11 | 3 of 11 | 1 of 10 |
| heirs' machines after the opens: computing, kernel, disk, stolen, idle, in percent | 51, 26, 1, 3, 20 | 40, 26, 1, 4, 29 | 33, 28, 2, 6, 31 |

That is a third less than [before](#the-phases), and nearly half with both leaders. But the builds did not take turns, and these machines were calmer before the fault. Four of the first loss's last five heirs were on one machine that lost a third of its processors.

### In turn, on the same machines

[One full machine](timed-in-turn-at-version-13.md) shows no gain. So is that third the build's, or the machines'? Only both builds on one cluster can say.

They took turns twice, with `--log-mb 16 --warm-up 45s` and a new cluster each time. There was no time for a third pair. None of 29 million writes was lost or wrong. In every run only three of the four doomed servers had shards, which we did not trace.

| seeds 9341; 9342 | the store of `ddef2de0` | `4a289b2e` |
|---|---|---|
| the verdict, s | 0.20; 0.24 | 0.18; 0.19 |
| the median server's opens are recorded | 0.60; 0.44 | 0.37; 0.32 |
| half of the shards have answered | 0.65; 0.50 | 0.51; 0.47 |
| nine tenths | 0.81; 0.65 | 0.62; 0.57 |
| **the last** | **0.94; 0.83** | **0.75; 0.95** |
| the median request to an orphan, ms | 368; 289 | 272; 194 |
| the p99 of requests to other shards, ms | 433; 232 | 260; 147 |
| brownout, s | 7; 4 | 10; 1 |
| stolen from the heirs' machines, in percent | 9; 4 | 1; 2 |

**The blackout shows no gain, so most of that third was the machines'.** The new build was ahead up to the nine tenths in both pairs, but it also had the calmer hosts. At this size the last heir sets the figure, and nothing that we changed moves it.

## 600 servers, after

The layout and the command were as before, on other machines, with `4a289b2e`, `--losses 3` and the seed 9331. The lost rack had 5 to 6 GB of log, where the user's has 80. Only its servers had data at rest, in seven to ten files a shard. Page caches were not dropped before the third loss.

**The drill ran to its end, and checked 570 million acknowledged writes. It listed none as lost, doubled or stale. But it failed,** in three ways.

- Two of the load's 40 machines were saturated, with under one idle core. [Their requests waited up to 70 s](../bugs/saturated-client-waited-over-a-minute.md), beginning before the faults.
- Members' clocks were known only to 7 to 11 ms, and the drill allows 5. A stale answer of about twice that could have passed. The list of violations ends with 13 unprinted lines, which is the number of members whose clocks it had yet to name.
- In the second and third losses "an orphan answered its probe before any lost server was declared dead". Five and two members had their last answers at the moment of the cut, so we think that the doomed servers themselves gave those. The drill then left out five and two lost servers.

The drill puts the fault at the earliest moment at which any member last heard a server. A saturated member made that 5 to 18 s too early, and the drill's blackouts are 17.7, 33.1 and 19.0 s. **This table counts from when the median server was last heard.**

| seconds: half, nine tenths, the last | both leaders on one surviving machine, as before | the leaders apart | with both leaders |
|---|---|---|---|
| shards that were probed | 17,043 | 14,513 | 14,921 |
| a lost server was last heard | 0, 0.05, 0.09 | 0, 0.07, 0.97 | 0, 0.09, 0.27 |
| *the verdict* | **0.51** | 1.45 | 0.95, and a coordinator at 0.96 |
| its log is fenced | 0.69, 0.75, 1.46 | 1.49, 1.51, 1.51 | 1.06, 1.13, 1.14 |
| an heir has its command | 0.80, 1.12, 1.62 | 1.57, 1.62, 1.75 | 1.18, 1.26, 1.32 |
| has opened its shards | 1.08, 1.42, **2.18** | 1.79, 2.15, **2.55** | 1.84, 1.90, **1.97** |
| opens are recorded, by lost server | 1.61, 1.95, 2.20 | 2.11, 2.38, 2.56 | 2.88, 3.12, 3.29 |
| a shard has answered a get, a write and a scan | 1.74, 4.85, **12.6** | 2.41, 4.93, **15.5** | 3.40, 5.65, **13.5** |
| the long tail | 7.8 | 10.6 | 7.8 |
| times the limit | 63 | 77 | 67 |
| the last answer of each of the 26 or 27 members that had three idle cores, from its own last hearing | 2.4, 2.9, 3.6 | 3.0, 3.9, 7.0 | 3.9, 5.5, 6.6 |
| requests before the fault: median, p99, in ms | 58, 8,447 | 57, 3,720 | 59, 2,185 |
| requests to orphans | 76, 12,046 | 68, 7,499 | 78, 9,899 |
| requests to other shards | 65, 11,635 | 61, 2,027 | 66, 1,845 |
| brownout, s | all 41 | all 49 | all 36 |

The mean of the first nine tenths of about 525 heirs:

| | first | second | third |
|---|---|---|---|
| ms that it waited for: news; the manifest, the tail and loading; its command | 770; 342; 21 | 1,510; 335; 0 | 1,030; 534; 23 |
| then for a first request; for its answers | 73; 1,131 | 32; 965 | 765; 872 |
| while it opened, its machine: computing, kernel and sending, disk, stolen, idle, in percent | 51, 27, 1, 5, 16 | 51, 30, 1, 5, 13 | 33, 28, 2, 5, 32 |
| its threads ran; queued for a processor, in ms | 634; 2,819 | 388; 1,869 | 522; 982 |
| reads of storage; ms for each | 321; 55 | 313; 59 | 407; 45 |

- **The wait for the coordinator is gone.** With the leaders placed as before, the verdict came after 0.5 s in place of 7.6, and the last open was recorded after 2.2 s in place of 11.5. The coordinator took 1.9 cores before the fault, and replaced no connection in that loss. Its machine was also robbed less, by 0.6 cores, so one run cannot give all of that to the build.
- **Up to the nine tenths, heirs' machines were busy,** as at a tenth. In the second loss one doomed server was still heard a second after the others, and the verdict needs the whole rack.
- **The last ones were last because of who asked them.** The last heirs had no more work than others, and most of their machines had room. Their probes came from the load's saturated machines: every member that needed over 7.1 s had at most 2.3 idle cores.
- Servers were evicted twenty times, on four machines that had stalled.

The two later tenths cost 19 and 43 core-hours, and this cluster 443.

## What stands in the way

| | the measurement that says so |
|---|---|
| **A client on a full machine.** It should refuse what it cannot send, but some requests wait for a minute. Until then, a run needs a third more machines for its load, or must be able to drop the slowest | The long tail of 8 to 11 s, and the p99 of 2 to 8 s before each fault |
| **Heirs queue for processors, and compile.** Half of what a loss adds is compiling, which no flag cured. Four heirs on eight cores are also half of what [we advise](../../docs/operating/sizing.md#machines) | In a plain loss their threads queue over four times as long as they run, and a read takes 55 ms on a network of 2 |
| **A successor is slow to record opens and to tell the clients** | With both leaders, 0.77 s from the opens to a first request, and over 1 s until the record |
| **A rack's verdict waits for its last machine** | 1.45 s in the second loss |
| **Robbed machines are evicted and refilled again and again** | 16 and 20 evictions in the two runs |
| **The drill believes its slowest member** about the time of the fault, and takes its time from the first member, which also carries load | A fault that was 18 s early, and clocks of 11 ms |

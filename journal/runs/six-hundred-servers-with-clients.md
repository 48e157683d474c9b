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

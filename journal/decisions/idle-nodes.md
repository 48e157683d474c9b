# What an idle node costs

A node that does nothing took 30 to 70 ms of processor time a second, which is two cores of `twentieth`.

## Where it goes

We profiled a local cluster of four servers with 400 shards each, four file nodes, two coordinators and three members of the catalog. The machine was virtual and busy, and the nodes had the quick compiler only.
**No one piece of work is large. A node makes 200 to 400 wakes a second, and each costs 100 to 200 µs** on cold caches, partly in code that is too rare to be compiled.

| role | ms a second, before | of which |
|---|---|---|
| server | 42 | Heartbeats 7, as a gRPC call each. Other calls 8: the coordinator's `Attend`, pings, clocks and the list of file nodes. The thread of the alarms 7. Looking over the shards 7. Polls on virtual threads 7, over half of them the check of the log's spares. Probes 2 |
| file node | 39 | Over half is the coordinator's two logs, whose cost these four nodes share and a large cluster's would hardly notice. Alarms 4, heartbeats 3, probes 2, the scrubber 2 |
| member of the catalog | 41 | Calls and Raft, for file nodes' heartbeats and the lengths of those logs |
| coordinator | 72 | Its core's ticks and heartbeats, rounds of probes, and the standby's following |

A server set 65 alarms a second. Each wait of any thread was an alarm, so the alarms' thread woke in order to wake it.

## What changed

- **A dedicated thread times its own waits.** Virtual threads keep the alarms, since [the JDK's timer has a lock](../../base/environment/src/main/java/io/refloat/environment/TimerQueue.java). So does the simulation.
- **Polls with one period fall into step** (`Environment.untilRound`), so that four of a server's share one wake. A round comes at most a quarter early and never late, so no failure is noticed later. Each process counts from its own start, or a local cluster's nodes would all wake together.
- **[Lanes](lanes.md)** make the coordinator's appends cheaper.

Three clusters ran side by side on the same four cores, and were read three times for 10 s. Each cell has the median of ms, and then wakes, a second. Compilers are left out.

| | `243d78fb` | with lanes | and the other two |
|---|---|---|---|
| server | 41.6; 192 | 41.5; 191 | 38.6; 153 |
| file node | 38.9; 281 | 33.6; 247 | 30.7; 218 |
| member of the catalog | 40.5; 251 | 42.2; 252 | 40.2; 231 |
| coordinator | 71.8; 393 | 71.9; 402 | 69.1; 369 |

**That is 7% of a server and 21% of a file node, and far less than we had hoped.** We had guessed that timers were the cost. A wake that only passes another on is the cheapest kind, at about 70 µs, and the dear ones are calls. The two changes to waits were not timed apart.

## What is left

- Heartbeats and `Attend` are seven whole gRPC calls a second for each server, at over 1 ms each there. One standing stream would carry both.
- The call that the catalog holds for each server is silent for over a second, so its path pings the leader 1.4 times a second. With 600 servers that is 840 calls a second.
- `SegmentAllocator` looks at all file nodes five times a second, and two threads walk all shards ten times a second. They could wait for news.

## The JVM's options

Nodes of a crowded local cluster have only the quick compiler. In a loaded server's profile it leaves 7% in stubs for virtual calls, and 7.5% in method handles, as for records' `equals`. The compiler itself took 1%, and 2 s of a server's first minute. The collector took 1%.

Two `drill steady --shape tiny` ran side by side on the same cores, once for each option. Figures are µs a write.

| | servers | file nodes | a server's compiling, s |
|---|---|---|---|
| as shipped; with more inlining (`C1MaxInlineSize=80` and its kin) | 326; 375 | 167; 165 | 2.1; 3.3 |
| as shipped; with the serial collector | 320; 309 | 154; 162 | 2.2; 2.2 |

Neither is a gain that one pair can show, so **no option was changed**. The optimising compiler [was tried before](localcluster-jvm-settings.md), and a deployed node has it.

# The small costs of a server

## The problem

In [`twentieth`](../runs/twentieth-profiled.md) a write costs its server 155 µs, and the aim was half of that. The profile is flat, so we looked for kinds of cost and not for methods. [The beat's page](the-beat.md#under-a-shortage-it-stretches-and-reads-join-it) has the one structural change.

**The aim is missed. A server with room takes 5 to 11% less, and one that is short of processors a quarter less. On a beat of 30 ms it takes a third less than at 10.**

## How it was measured

The machine was virtual and shared, and one build took from 140 to 250 µs a write from one minute to the next. So two servers of one cluster ran two builds at the same time, on four cores. Each had 400 shards of a table with a limit on age, under the drills' mix from 100 clients, and every answer was checked. Time is that of a server's threads by `/proc`, without its compilers.

The first server got 5% more writes, which lowers its cost for each by about 3%, so the builds changed places. Other seeds gave one server up to a quarter more, and are of no use for this. Two whole clusters side by side agreed to 1%, but overloaded the cores.

| µs a write, with the beat at 10 ms | `ddef2de0` | now | |
|---|---|---|---|
| quick compiler, 2,000 writes a second | 200; 240 | 181; 224 | 8% less |
| 3,300 | 182; 171 | 167; 154 | 9% |
| 4,500, from 140 clients | 143; 158 | 129; 141 | 10% |
| optimising compiler, 2,000, after 75 s | 147; 143 | 138; 137 | 5% |
| idle, ms a second | 53 | 55 | nothing |

## What each change gave

No one of them can be seen in a whole server. These are their own parts of one pair of profiles by async-profiler, in µs a write. The new build had 12% more writes there, so its figures are up to a tenth too low.

| part | change | before | after |
|---|---|---|---|
| Taking in a file node's clock | Loops for streams and chains of `Optional`. A decision looks at all anchors only if one can have lapsed | 7.5 | 2.1 |
| Building answers | The single puts of a beat share one reply and its bytes. Their sizes are noted while the request is in the cache | 8.7 | 6.0 |
| Polls | `MemtableCompactor` looks twice a second unless the log grows fast. The figure includes a shortcut in `FlushNoteWriter` that was undone, and was not taken again | 3.4 | 1.3 |
| The plan of a read | A list for a tree of families, and no sorting of one column | 3.2 | 1.2 |
| Records as keys | `equals` and `hashCode` are spelled out for seven. A record's own go through method handles | 2.6 | 0.9 |
| Sending answers | Several for one connection are joined, and pass Netty by | 14.6 | 13.3 |
| `Duration.dividedBy` | It goes through `BigDecimal`, and the log's steps and ticks asked for such times | 1.1 | 0 |
| Drafting an edit | An array of cells, and no empty trees | 4.3 | 3.4 |

The gains of sending and of drafting are within that tenth, or near it. Where a connection had several calls on a stretched beat, joining them took their sending from 15.7 to 12.8.

Blocked callers lost nothing. Under `drill steady --shape tiny --only single`, in turn, 64 made 5,712, 6,377 and 5,637 puts a second before, and 5,959, 6,302 and 5,951 after.

**One cost grew with the cluster.** Five times a second a log's allocator asked whether it lacked a refuge, and for each of six nodes that meant two or three passes over every file node. It held the lock that each step of the log takes. It now first looks whether a refuge is far enough for any answer. With 600 nodes, in a loop on warm caches, that took 850 µs and takes 16. With the optimising compiler it is 306 and 21.

## What failed

| | result |
|---|---|
| The parallel collector, for its cheaper barriers | 173 µs against 173. The loops took 4% less, and collections more |
| A cheap optimising compiler: shallow inlining, no traps or unrolling, lower thresholds, and the start-up cache's profiles | 20 to 35 s into the load, 239 µs and 103 of compiling, against 240 and 8. Local clusters keep the quick one |
| `FlushNoteWriter` walking the shards only while a report was queued | It missed the report in flight, and [writes stopped while no coordinator ran](../bugs/first-flush-of-an-outage-was-not-noted.md). Undone. The figures above were taken with it, so they may be up to 2.1 µs too good |
| Fewer objects | A write allocates about 13 KB, before and after. Protobuf's parser has 1.5, splitting ahead 2, and no place of ours over 0.6 |

With the usual options the optimising compiler still took 37 to 59 µs a write after 75 s, which is a quarter of such a server.

## What stands in the way

This is the old build at 3,333 writes a second, by one profile on robbed cores. The floors are [the earlier estimates](direct-sockets.md#the-roofline), for a quiet machine where the whole was 113.

| | % | floor, µs | why it stays |
|---|---|---|---|
| reads, one to twenty writes | 27 | 9 | Cold code, four wakes and three questions each. Only waiting shares those |
| running writes | 19 | 8 | A third is the reads of increments and conditions. The rest, we think, is mostly cache misses in one of 400 shards |
| the beat's wakes, clock round and append | 14 | 5 | A hundred times a second, whatever the load |
| receiving and sending writes, mostly in the kernel | 9 | 10 | At the floor |
| parsing, merging and answering | 13 | 3 | Generated messages, which every check of a request reads |
| timers, heartbeats, checkpoints and collections | 14 | 3 | 250 wakes a second for alarms, and about 3 ms in two threads for each heartbeat |

Outside the kernel no method has 1.5%. These were weighed and not built:

- **One loop for the beat and the log** would spare two wakes a beat and the crossing of each request between cores, which we put at 5%. But the busiest server of `twentieth` takes 0.9 cores, and would have one thread.
- **A decoder of our own for writes** might take 14 µs of 240 to 4. Tenants, the check of time, the slow log and the simulation would each need a second form of a request.
- **A cache of rows' newest cells** would spare most of 12 µs. Every edit, horizon, load and change of schema would have to reach it.
- **Keeping the watch on clock rounds in step with the log's tick** would spare 80 wakes a second, which is under 1%.

# Chaos on two cores, third attempt: know when processors are short

## The problem

The independent check's scenario `starved` puts 19 nodes on two cores, and cuts their power under load. At `2e3b458a` its longest outages were 72 to 99 s, where 60 are promised ([T1](../bugs/chaos-on-two-cores-has-no-slack.md)).
All runs here had three cores of their own, on a virtual machine whose other cores were full. Such a core's speed varies by a third from one minute to the next, so counts of calls say more than times.

## Where the time went

We read the kernel's account of every thread, and counted every call, connection and timer with a temporary patch.

| phase | wall | processor time | of which |
|---|---|---|---|
| until the time's cold start, before which no shard opens | 30 to 39 s | 60 to 78 s | In the first 60: compilers 19.5, main threads 15, network threads 12 |
| until the last open | 15 to 35 s | all of both cores | Network threads 36%, compilers 16 to 19%, **requests 3 to 4%** |
| until the backlog is gone | 14 s or more | the same | |

**Even with no load, a return took 54 s.** So the backlog was not the first cause, as we had thought. In 35 s after a cold start the nodes made 30 appends a second, and beside them some 260 calls about clocks and logs' tails, and 60 new streams.
In a later run we counted pings too: 100 a second, with 20 new connections. Each is what a node rightly does when *one* peer is late. A server's network thread got 4% of a core, so it found *every* peer late, and gave itself more to do.

**The least that is needed** is about 3.7 s for each JVM to start and warm up, which we measured on a cluster with no load. That is 35 s on two of these cores. The backlog's own work adds about 3 s.

## The options

| | |
|---|---|
| Have each limit follow its own recent delays | Tried twice before, for one limit after another. Each learns only from calls that were already late, and cannot tell a slow peer from a slow machine |
| Make every timer late while starved | One place, but heartbeats and the clock's looks would be late too, and those evict servers. Not built |
| Lower the priority of housekeeping threads | A process may not raise it again without privileges. Not built |
| **One measure of the shortage, which each wait may ask for** | Taken |

`CpuPressure` reads how long Linux keeps the timer thread waiting for a processor. Pauses and collections are not in that figure. Under the scenario half of all timers were over 1 ms late, and nearly every node reported a slowdown of 7 to 10.
`Environment.stretched` applies it. No limit on which a right answer depends is stretched, and a node that has processors behaves as before. So do simulations, unless they ask for a slowdown.

## What each change gained

Each row includes those above it. Rates are calls a second in the half minute after the cold start.

| change | what it gained by itself | longest outage |
|---|---|---|
| none | | 99, 75 and 72 s |
| Polls, retries and turns to more peers are stretched | Questions about clocks fell from 138 to 48, `Follow` from 125 to 58, and nodes' attempts to connect during the start from 100 to 11. **No time was gained:** pings took what was freed | over 68 s |
| Silence counts only while a node's own network threads keep up, pings wait longer, and streams last longer | Nodes' pings fell from 88 to 9, and new connections from 20 to under 5. The first cut's opens took 8 s and not 23 | 80 and 69 s |
| Opens go before the backlog and operators' compactions; the catalog records lengths and beats less often; reads that wait for an append share their questions about clocks | The catalog fell from 0.34 to 0.28 cores, and `Confirm` from 108 to 43. The second cut's opens took 15 to 20 s and not 32. But appends became more frequent, and `Keep` rose from 40 to 150 | 73 and 57 s |
| `Keep` and coordinators' `Witness` share streams, and the parts of a reply gather for 0.5 s | Not counted | over 73 s |
| The young generation has at least 24 MB | In two runs side by side, a server's collections in one life fell from 40-113 to 10-24, and its pauses from 6-13 s to 2-4 | 84 s |
| Waits for memory are stretched ([since taken back](../bugs/flushes-waited-for-a-look-each.md)), awaited flushes go one at a time during the backlog, and no cache is warmed | Not measured alone | 95 and 91 s, while starts took up to 45 s |
| In the minute after a recovery only 16 requests hold a cheap thread, and those give way every 50 ms. Callers get longer to ask for the next part | Before, one server often stood still for 15 s, and hundreds of its requests failed after `NOT_FOUND` or `DEADLINE_EXCEEDED`. By reading, cached reads kept both carriers, and it could not say "still at work" | 64 and 66 s, and see [the other runs](../bugs/chaos-on-two-cores-has-no-slack.md#nodes-know-when-they-are-starved) |

The young generation was a surprise. A collection that needs 10 ms of a processor took 110 ms, so G1 missed its goal, and shrank the young generation to one or two regions, in a heap that was three quarters empty.

## Tried and dropped

| | result |
|---|---|
| A starved standby reads the log only every 0.75 s | It spared some 25 calls a second. But a standby is a witness of the log's length, so that traded a risk of loss for time. The fourth row above still had it |
| Fewer rounds of comparing clocks, in servers and the coordinator | Every row above had it. We then ran eight classes of tests of clocks and old disks with a slowdown of 10, and thirty suspensions of 0.7 s left a timestamp about a second behind. Without it they did not, on 20 seeds |
| Telling keepers of lengths less often | Not run, for the same reason. `UnrecordedLengthsTest` shows that the quarter of a second still holds |
| `-XX:-AOTReplayTraining` | Five nodes needed 11.9 s of processor time to come up and not 12.8, but 19.2 against 19.5 s a quarter of a minute later |
| Less inlining in the quick compiler | 12.2 and 18.4 s in the same trial. Too little to change every node's compiler for |

Picocli is still nearly half of each main thread's time, or about 3 s of the outage, since its classes are too old for the start-up cache.

## What it costs

While a node is starved, it notices a lost rack in up to 0.8 s and not 0.2, waits up to 1.25 s and not 0.25 before it stands for the catalog's leader, and looks for a relay after up to 4.5 s and not 1.
A starved leader of the catalog is replaced by followers that are not. A read whose log has a silent copy may wait 1 s and not 0.1 before an append confirms it. Part of a large reply may wait 0.5 s for the rest. An heir does not warm its cache. Scrubbing is up to ten times slower.
A machine that runs many clusters at once, as in CI, may count as starved.

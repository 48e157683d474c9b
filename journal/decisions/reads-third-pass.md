# Reads, third pass: the order of a loop's work

[The second pass](reads-second-pass.md) left gets from 64 threads at 95,000 a second, a lone caller at 1,520 and scans of 50 rows at 52,000. HBase made 107,000, 3,200 and 64,000.

## The profile

async-profiler ran the same load on four cores of a machine with a load of 230, so these are shares and not times.

| per cent of a server | gets | lone gets | scans |
|---|---|---|---|
| the shard | 13 | 6 | 24, of which 11 open and seek in its runs |
| comparing the file nodes' clocks | 12 | 11 | 8 |
| writes to sockets | 10 | 17 | 9 |
| the compiler, still at work | 15 | 2 | 11 |

The rest is flat: on the loops, no other method of ours had over 1.5%. So we looked at the order of the work more than at its amount.

## What each change gained by itself

One build had a switch for each idea, which the load turned while it ran ("Try switches on the path of reads", with the load's program). There were six runs on an idle machine of 32 cores, each on a new cluster.
**Each setting was timed for only a second, always in the same order, and the unchanged code ranged from 70,000 to 116,000.** So no single change is shown to gain. The three together beat the unchanged code, which came right after them, in all six runs, by 10 to 40%.

| gets from 64 threads | thousands a second, in the six runs | median | |
|---|---|---|---|
| unchanged | 96, 116, 96, 94, 70, 83 | 95 | |
| A client's loop sends its next call before it wakes the callers of the last | 101, 116, 101, 101, 108, 102 | 102 | kept |
| A server replies before it begins the next round, which the requests of that turn then share | 85, 120, 80, 101, 108, 101 | 101 | kept |
| A loop polls while an answer is due, at any rate of work | 99, 111, 98, 126, 84, 95 | 99 | kept |
| **Those three** | 126, 128, 123, 121, 98, 112 | **122** | 145 µs of processor a get, from 172 |
| The first, and a server sends its questions at once too | 87, 118, 71, 106, 103, 102 | 102 | no further gain |
| The confirmation is asked for before the rows are read | 108, 116, 89, 112, 73, 93 | 101 | dearer for the server |
| Twice the polling | 105, 111, 105, 105, 101, 104 | 105 | it would poll at an ordinary rate of writes |
| Three calls of gets at once | 83, 97, 83, 91, 84, 86 | 85 | lost |
| One | 86, 94, 86, 87, 88, 89 | 88 | lost |

A lone caller's median went from 1,360 to 1,550 with the polling for answers, and its own process from 180 to 540 µs a get. That is the price of this change, and it falls only on processes with eight processors or more.
The trial polled for a fixed 0.5 or 0.6 ms. What we ship has a `PollingBudget` of its own, so that a loop stops where answers take over 0.6 ms, as they do between zones.

`RecentAgreements` lasted for 3 ms, and a lone caller comes to each server a little less often. So each of its gets put three clocks before the whole rule. At 25 ms it made 1,470 a second, which is within the noise.
We ship 25 ms, for a clock that has kept pace to within the same 3 ms, so the tolerance has not grown. Three streams became loops, which was not timed.

## Scans gained nothing

| scans of 50 rows | median, thousands a second |
|---|---|
| unchanged (47 to 64) | 50 |
| All on workers | 52, for two fifths more of the server's time |
| All on the loop | 46 |
| A scan that goes to a worker asks for its confirmation at once | 51 |
| Workers poll for 0.1 ms | 47 |
| All on polling workers, with the confirmation asked at once | 51 |
| Replies first | 50 |

We had taken the shard's work for the limit. But the rate is about the same whether the server's loop does all of that work or none. Our guess is now the two loops of each connection, through which every page of 11 KB is copied five times, with a call of its own. We did not show that.

**Merging runs for reads** was built ("Merge a shard's runs once reads have paid for it"), since a shard that is no longer written keeps up to thirteen. Forced on all shards at once, it had 400 MB stored again, and scans were at 24,000 four seconds later.
Gets after that made 94,000, as before. Scans were not timed once it was over, so they may gain. We took it out, as the cost was shown and the gain was not.

Servers whose heaps were touched beforehand, as a deployed one's are, made 87,000 gets in their first timed seconds against 69,000, and no more later. Local clusters stay as they are.

## Other loads

Each ran once, on four cores of a machine with a load near 200, with three servers whose heaps of 320 MB held only part of the table. The compiler took a fifth of their time. Processor time is over the client, servers and file nodes.

| load | a second | µs each | with TLS | µs each |
|---|---|---|---|---|
| Gets spread over the table, many of them cold, 32 threads | 4,500 | 790 | 3,000 | 1,140 |
| Rows of `getAll`, 100 at once, 8 threads | 15,600 | 230 | 11,500 | 310 |
| Rows of scans of 10,000, 4 threads | 500,000 | 6.8 | 480,000 | 7.0 |
| Values of 1 MB, 4 threads | 273 | 10,400 | 207 | 14,100 |

Cold gets are still the worst gap, and we did not close it. The two causes that the second pass named are small: a file node spends 8% on opening files, and the server's loop 9% on all first tries, hits included.

In `GatewayCostBenchmark`'s last round, on the same cores, a gateway reached 42% of the client's rate for a lone get, 20% for 64 gets at once, 67% for a scan and 61% for batches. Google's client took more processor time for those 64 gets than the gateway did.

# The balancer: counts first, and load that lasts

**Problem.** Nothing moved a shard unless an operator asked. In an independent run on thirty machines the racks that came back never got a shard, and at Tidewell
the survivors would carry 7% more after each loss. A rack that returns should have 90% of its share within five minutes, clients should hardly notice, and nothing should be moved back and forth.

## What to balance

We wrote five planners, and ran each for an hour of rounds against a cluster of numbers: 30 servers in 15 racks, 12,000 shards and 100,000 requests a second. The shards' rates were
very uneven (log-normal), and varied by 30% from round to round. `PaperCluster` in the tests is that cluster. The four planners that lost were not kept.

- **Counts** looks only at the number of shards.
- **One weight** adds a shard's load to its count, as placement after a death does, and moves from the heaviest server to the lightest while any is 10% off.
- **Smoothed** is the same with each shard's load averaged over a minute.
- **Random search** is HBase's kind: 200,000 random moves and swaps against a cost for counts, smoothed load and moves.
- **In order** evens out counts, then load that has lasted for two minutes, then each table's spread. Each goal keeps to those before it.

Each cell gives the moves in the hour, how many of them moved a shard that had been moved before, and the busiest server's load over the average. They are means of three seeds.

| | a rack returns | a 30 s burst on a new shard every 10 s | hot shards shift every 10 minutes | one shard has a tenth of the load |
|---|---|---|---|---|
| counts | 776, 0, 1.45 | 0, 0, 1.72 | 0, 0, 1.91 | 0, 0, 3.57 |
| one weight | 227, 161, 2.04 | 1,488, 660, 1.56 | 186, 59, 1.18 | 750, 284, 2.74 |
| smoothed | 47, 0, 1.95 | 219, 43, 1.68 | 90, 6, 1.28 | 406, 0, 2.69 |
| random search | 889, 0, 1.20 | 2,302, 952, 1.68 | 566, 55, 1.24 | 635, 55, 2.76 |
| **in order** | 776, 0, 1.20 | 14, 0, 1.70 | 205, 17, 1.36 | 49, 0, 3.15 |

One weight was our first guess, since the code had it already. It fails at the main job: it fills an empty server with the few hottest shards, which then has 5 to 7% of its share of shards
and twice the average load. Beside one very hot shard it empties a whole server. Smoothing alone does not stop flapping either: random search chased bursts with 2,302 moves, and gained nothing by them.
What stops it is asking that a server be overloaded in twelve rounds in a row, and then bringing it well under the threshold.

We chose the last. It is the slowest to follow load that shifts (1.36 against 1.18 to 1.28), and that is the price of 14 moves in place of hundreds when nothing lasts.
When it fills a server, it picks shards by the load that both servers will have *in the end*, so load is shared out by the same 776 moves that counts alone would make.

## How gently

A move pauses its shard for some tens of milliseconds. So at most one shard in 200 is being moved at a time, and two on any server, which should keep those pauses out of the p99.
`refloat drill rolling-restart` ends with one of four servers empty, and times the requests that were due while the balancer fills it. We ran it on six cores, also with only the older limit on admission.

| seeds 1, 2 | p99 before, ms | p99 while balancing, ms | longest, ms | seconds, with the wait for the last server |
|---|---|---|---|---|
| only admission, so up to 16 on a server | 29, 91 | 79, 58 | 381, 374 | 12, 22 |
| **one in 200** | 33, 34 | 43, 36 | 289, 175 | 17, 27 |

That machine was busy, as the 91 shows, and two runs each are few. On a quiet one of eight cores the p99 was 3 ms while balancing.

The balancer submits an operation only if its locks are free. Had it queued like an operator, moves in a held table would have used up its few turns until their deadlines.
Nothing is submitted during a recovery, and the plan is thrown away. A recovery that waits only for quarantined shards does not count, since it may never end.

A server waits three rounds before it gets shards, and twice as long each time that it dies again soon or a move to it fails. One that died four times, 50 s apart, was filled once.

## At 600 servers

The core's thread only copies a reference for each shard. The rest is done on another thread: 0.1 s a round at rest, and 0.6 s to plan the 15,520 moves for a returned rack. With 2,000 tables it is 0.3 s and 3.5 s.
Plans are not durable. A new coordinator watches for three rounds and plans afresh, so there is nothing to resume or to go stale.

`refloat drill fleet` now waits for the lost rack's 40 servers to get 90% of their share. Both runs were on eight cores, and the second machine was about three times slower in every phase.

| | from the rack's return | the core's processor time | longest query meanwhile |
|---|---|---|---|
| first run | 61 s | 8.9 s | 66 ms |
| second run | 102 s | 32 s | 241 ms |

Those servers hold no data and answer at once. With two moves at a time, a server gets its 360 shards within the five minutes for as long as a move takes under about 1.4 s.

## A cold start

We had thought that a cold start was uneven only when servers came late. But `drill fleet` showed a server with half of its share after all had started at once. Each dead server's orphans go to its part of the
survivors, rounded up. With as many dead as living that part is about one, and so it became one for some logs and two for others. In a test with twelve servers they got from 16 to 45 shards.
Now, when most shards are orphans, a log goes to the fewest of the emptiest servers that have room for it within their share. The same test now stays within 28 and 33, and the emptiest of the fleet's 600 servers has 94% of its share.

## Checking it under faults

The simulation and `drill chaos --eager-balancer` run with rounds of 50 to 250 ms and tiny thresholds, and report what the cluster did as `unasked`. Their check of operations used to explain each table by the load's own operations alone.
It now reads the cluster's from the list of operations, and demands that each of those shows too. A moved shard may be elsewhere only if one of them touched that very shard meanwhile.

The first two failures were the checker's. When its listing was held up for ten seconds it learned of dozens of splits at once, and could not try every order. It now takes the coordinator's word for which had ended before
another began. That failed once more, in a form that a clock going back would explain, so the order is now also kept from going back with it. A third time, the very first listing was held up, so that nobody knew which splits the first look had seen. Both are now made before the faults.

In 150 seeds the cluster made 4,604 moves, 2,034 splits and 93 merges by itself, with no violation. All 29 planted bugs that the store's simulation is to catch were still caught, though `writes-into-the-reserve` took four minutes.
With that option chaos splits shards at 1 MB, so in a long run its table grows from 24 shards to over a hundred, and its late storms are heavier. It was at first the default, and
[failed on two cores](starved-restart.md#the-long-runs). Plain chaos has the balancer on with its shipped thresholds, so that its load is what it has always been.

## The exact rules

Balancing, splitting and merging pause during a recovery, until it has brought no shard back for a minute. `op list` shows their operations as by `cluster (balance)` and so on, and `refloat_automatic_operations_total` counts them.

- A server that has just joined waits 30 to 40 s for its first shard. Each time that it dies again within ten minutes, or fails to take a shard, it waits twice as long, up to eight minutes.
- A shard that you have moved stays there for ten minutes, or until a takeover. To keep a layout of your own for longer, switch balancing off.
- A move is no pin, even then. A shard leaves its server at once if that dies, or is emptied to try [a quarantined shard](../../docs/operating/alerts.md#refloatshardsquarantined).
- A split for load needs a key that divides that load, and goes on doing so. One hot row has none, nor do keys that only rise, such as those that begin with the time.
- A table is never merged to fewer shards than it was created with, and a shard that has never had a file is not merged. A table that is restored, undropped or cloned keeps both rules of the one that it came from.

- **A very hot shard is cut into up to 16 parts at once**, and those are spread, if `balance` and `split` are both on. That is a shard with over 4,000 requests a second (twice `split-shard-rate`), and one and a half times an average server's load. It takes about 20 s.

A drain moves four shards at a time. A drained server takes shards only if every other server is dead, full or unresponsive, or has been failing to open them for 30 s. A drain waits for a table that another operation holds, and up to a minute for a recovery.

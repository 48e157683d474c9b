# Shedding at the server, by how long work has waited

## The problem

Each client guessed at overload, lane by lane. A study on five racks of real processes, each rack with under a core, found:

| case | before |
|---|---|
| five times the capacity, timeout of 2 s | 20% of the capacity was answered, and no failure was a refusal |
| twice the capacity for 30 s, timeout of 70 s | latency was normal 125 s afterwards; after five times, not in 200 s |
| a server killed under cold reads | the median read took 23.5 s for a minute, since starved heirs allowed eight reads at once |
| a rack lost at 70% of the capacity | the median read took 40 s for 150 s, and 19% failed |

## Telling overload from a queue

A long queue is no proof. A burst, a pause, an outage and a caller with a large window all leave one, and none of them may fail a request.

| rule | verdict |
|---|---|
| CoDel: the least wait stays high | Not built. A full window is a standing queue, so every bulk writer would be refused |
| The wait keeps rising | Not built. In a burst it rises by a second each second, which is faster than in any overload |
| Adaptive LIFO | Not built. By arithmetic, after an outage of 35 s at 70% load the oldest request would wait 81 s, and not 35 |
| **More is offered than is served, period after period, while waits are long** | Chosen (`Arrears`) |

Most of a backlog lies in the clients, so each call says how long its items have waited there, and how many requests were made since the last call. What waited for a shard or a lost call says nothing, and is never shed. No one period can count for more than 40% of the patience, so a stall or a jump is not enough. A shortfall below what the server has lately done counts a quarter, for its first 15 s.

From then on an item is refused when it has waited too long, at the door or at its turn. At first only a refusal told its client what share of new requests to send, as in RFC 7339, steered to 1.25 times what gets done.
[Now every reply does](overload-on-real-processes.md), and the figures on this page are of the first form.

In `SheddingTest`, with a modelled processor of 200 requests a second, twice and five times that are answered at 200 a second, with either timeout. Shedding begins after 1 to 5 s, waits are then 0.11 s, the server itself refuses about 50 a second, and all is normal within 2 s of the end. With 1,000 quiet clients it refuses 410 a second, since few of them have fresh advice.

## What failed on the way

- **A fixed 100 ms sheds everything** where every request waits longer whatever the load. So the allowance doubles, up to 1 s, while shedding costs throughput. With a delay of 400 ms the model answered about 75% of the capacity when the allowance rose by half and fell by a tenth, and 89% when it doubled and fell by a twentieth. On starved processes noise keeps it near its top, so it now falls by 8%.
- **A shard's own refusals were never shed.** The client counted their pause as a wait for something else.
- **The queue moved past the door.** On a busy server 256 reads held their slots for 1 to 2 s each, waiting for processors, and then timed out. See below.
- **A lasting shortfall of 7% was taken for a passing fault**, and waits reached 25 s. Hence the 15 s. The first cure measured arrears against the present rate, which a stall brings to nothing, and `SlowStorageTest` caught it refusing 338 requests.
- **A spell ended in the middle of its overload.** Clients' advice lasted as long as the calm that ends a spell, so they made that calm themselves. The server then needed seconds to find the overload again, and reads waited 17 s. It now stays wary for 10 s.

| reads at once, at five times the capacity and a timeout of 2 s (one run each) | answered, over the capacity | failures that were timeouts |
|---|---|---|
| 256 | 1.10; 1.64 in a shorter run | 9%; 10% |
| as many as get done within the allowed wait (never committed to the main line) | 0.90 | 7% |
| **fewer while virtual threads queue for a carrier** (`ReadConcurrency`), as CockroachDB does by runnable goroutines | 1.29, in the shorter run | 4% |

The second failed because the allowance sat at its top. The third now falls twice as fast as in that run, and rises more slowly. The capacity is that of a closed loop, and overload makes larger batches, so ratios over 1 are real. It also varies by half between runs on that machine.

## With real processes

The study's rig on four cores of a busy machine, one run each. Every answer was right in all of them. Even at 70% of the capacity the median request takes 0.25 s there, so it cannot show a brownout by the limit of 100 ms.

| case | now |
|---|---|
| a server killed under cold reads | The median read took 0.5 s, against 0.37 before the kill. One heir stayed short for 18 s, and then shed 2% of the requests |
| a rack killed at 70% of the capacity, before the last two cures | The four others carried 95% of the load. The median request took 1.3 s, and 5% were refused. So the aim of no failure was **missed**, on a rig whose survivors lack the room |
| twice and five times the capacity, timeout of 70 s, before the last cure | 1.7 and 1.8 times the capacity were answered, and every failure was a refusal. But latency was **not** normal 15 s afterwards |

## What is left

The last cure was checked only in the model, and `drill overload` was not run. A queue that stands without growing is never shed, so survivors at exactly their capacity keep the wait that the outage left. Serving new requests before an outage's backlog, until that is urgent, might cure it. The rule that held back flushes and compactions on a starved heir went with the rule for reads, and chaos on two cores was not run again.

## `drill overload` at version 13

One run each on a busy machine, for 15 s. Every answer was right. None of them shows the target to be met.

| offered, timeout, clients | the cluster's cores | goodput | failures that were refusals | normal again | |
|---|---|---|---|---|---|
| 2 times, 70 s, 8 | 2 | 1.98 | all | 1 s | The search ran on cold code and found half of the capacity, so this was hardly an overload |
| 5 times, 2 s, 8 | 1 | 0.66 | all | 3 s | The capacity was guessed, and half of it already had a p99 of 0.5 s |
| 5 times, 70 s, 8 | 1 | 0.75 | 99% | **not in 20 s** | The same guess. Not traced |
| 5 times, 70 s, 1,000 | 1 | | | | Stopped after 150 s with no result |

## The exact thresholds

A server that is offered more than it can do goes on at its capacity, and refuses the excess as `OVERLOADED`. It does so only for the caller and table whose queue keeps growing, and logs when that begins and ends.

- It begins once that work has fallen behind by a sixteenth of the client's timeout, but by at least 1 s and at most 5 s. If the load is no higher than the server has lately managed, it allows four times as much for the first 15 s. A higher load that fills the flow's memory is shed at 1 s. Requests with a timeout of up to 16 s are judged apart from the others.
- From then on a request is refused once it has waited 100 ms, or up to 1 s where a shorter wait would cost throughput. Clients are told what share to send, so that the wait is half of that, and refuse the rest themselves.
- A burst, a full window of requests, and the backlog of a pause or a recovery are not overload. Their queues do not keep growing, and are worked off.

In `refloat_requests_refused_total`, the reason `shed` is for overload, and `rate_limit`, `space_limit` and `paused` are for limits.

The real client before the real door, in virtual time, shows neither miss. The server there does 1,000 writes a second, and a refusal costs it nothing. Each run offered half of that before and after 15 s of overload.

| offered, timeout, clients | goodput | slowest answer in the first second afterwards | last refusal |
|---|---|---|---|
| 5 times, 2 s, 8 | 1.00 | 66 ms | in the second second |
| 5 times, 2 s, 200 | 0.93 | 109 ms | the same |
| 5 times, 70 s, 8 | 1.01 | 75 ms | the same |
| 5 times, 70 s, 200 | 1.00 | 94 ms | the same |
| 2 times, 70 s, 8 | 1.01 | 76 ms | the same |

So there was nothing to tune there, and no constant was changed.

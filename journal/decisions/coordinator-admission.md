# A burst of splits: admitting operations

**Problem.** Locks keep conflicting operations apart, but nothing limited those that do not conflict. An independent review queued a split of each of 4,000 shards
behind a hold, on four servers, and released it. `./refloat drill split-burst` repeats that under load, and we ran it on four cores.

Each server was told to flush a thousand shards, and did eight at a time. A shard that had been flushed was closed at once, and its last small flush then queued behind all
the others. So thousands of shards were offline together. After 15 s the coordinator evicted servers for not closing shards, which added recoveries to the load.

| | before: seeds 1, 2 | with admission: seeds 1, 2 |
|---|---|---|
| longest write | 18.6 s, 17.3 s | 0.62 s, 0.70 s |
| p99 of writes | 4.3 s, 2.4 s | 0.22 s, 0.20 s |
| most shards offline | 3,380, 2,559 | 75, 80 |
| servers evicted, of 4 | 3, 2 | 0, 0 |
| all 4,000 splits took | 39 s, 33 s | 37 s, 37 s |

## Where to make an operation wait

| option | |
|---|---|
| A step of the procedure that waits for a turn | Every waiting procedure would be woken for each turn that came free, and a turn would be one more thing to undo in a rollback |
| Hold back the close | The thousand flushes would still run at once, and be stale by the time of the close. A merge could also get one of its two shards closed and not the other |
| **Hold back the first flush, in the assignments** | Chosen. The shard serves while it waits, whatever has begun runs to its end, and no procedure changed |

A shard is *busy* from its flush until it, or its children, serve again. An operation is let in while its server has fewer busy shards than its limit of at most 16, and the cluster fewer than
its limit. The two shards of a merge are let in together, or half-admitted merges could hold every turn. Nothing here is durable: a new coordinator works out who is busy from the shards' goals.

**A stuck operation must not starve others.** A flush can fail for ever, and a child can fail to open. So a shard that has been busy for 5 s stops counting.
Stuck operations thus delay those behind them on one server by 5 s each time that they fill its limit, and a recovery never waits here at all.

**A closing shard's flush goes first**, and has eight turns that no other flush may take.

**A server is not blamed for how many closes it was given.** The time that it has for a close starts again whenever it finishes its oldest. One close that it passes over still gets it evicted.

## A fixed limit was not enough

The figures above are with a fixed 16. Two more runs gave 0.67 and 0.88 s. In the fifth the machine was running at about half its speed, and a write waited 1.39 s.
When processors are short, a shard is offline for as long as all the busy ones together take. So the limit now follows the server: it falls by one, down to 4, for each shard that was
busy for over 250 ms, and rises by a tenth for each that was not. We ran both side by side, each on four cores of one slow machine:

| seeds 9, 10 | longest write | all 4,000 splits took |
|---|---|---|
| a fixed 16 | 1.09 s, 1.29 s | 55 s, 59 s |
| **a limit that follows the server** | 0.57 s, 0.72 s | 96 s, 106 s |

On a still slower machine it gave 0.90, 0.75 and 0.84 s, and the splits took 150 to 160 s. We chose the clients' latency over the operator's wait.

## What it costs

- `drill fleet`, with 600 servers, did 663 operations a second with admission and 516 without, in one run each on eight cores.
- In `drill stuck-lock` on eight overloaded cores, operations on other tables had a p99 of 0.29 s against 0.35 s before. But working off the 10,000 queued operations took 218 s with the fixed limit, against 152 and 160 s
  with none. We guessed that the cluster's limit of 64 was the cause, and raised it to 256. That gave 239 s on a like machine, so the guess was wrong and the limit stayed. Smaller batches are the likelier cause.
  With the limit that follows the server it took 343 s, and the other tables had a p99 of 0.45 s. So on an overloaded machine a backlog of operations now takes about twice as long.

## The limits in brief

A split, merge or move begins only while few other shards are being flushed, closed or reopened. The limit is 4 to 16 on its server, and is lower when they come back slowly. In the whole cluster it is 1% of the shards, or 64 if that is more.
Until then its shard serves, and tables take turns. An operation that has taken over 5 s no longer counts, so it cannot starve the others.

The balancer submits an operation only when its locks are free and no recovery is running, and at most one runs for each 200 shards. The relief of slow servers and of hot shards is not bound to that.

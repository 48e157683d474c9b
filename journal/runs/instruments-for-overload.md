# Instruments for overload, slow nodes and bad neighbours

The request path and admission are to be rebuilt, and no drill gave the figures by which to judge that. [The page on testing](../../docs/internals/testing.md#brownout) describes the new ones. No product code changed with them.

## Choices

The alternatives here were reasoned about, and not measured.

- **A second with no recorded request is browned out.** A generator that falls behind leaves no record of what it never sent, and would otherwise make the worst seconds look good.
- **The watched time is reported too.** A brownout cannot be longer than the drill looked.
- **`steady --clients` leaves out the fills**, whose compactions would be charged to the clients.
- **A slow node is stopped by signals**, which need no privilege, unlike a control group. It keeps all its processors while it runs, so a light load only waits and does not queue.
- **The culprit shares the live load's process.** In one table each sees the other's rows, so one history must check both. Its jobs are closed loops, so it has no backlog for the collector.
- **A flood is a fill that can be stopped.** Every row starts as refused, and is cleared when acknowledged. An ordinary fill ends at the first batch that fails whole, which a server that sheds load would soon cause.

## First runs, which are no baseline

At `bb136f6b`, shape `tiny`, one run each. The three drills and the linter ran **at once on four cores**, of a machine of 32 with a load average of 38 to 55. They show that the instruments work and that every answer was right. Most controls were browned out too, so they say next to nothing about the product.

| case, at 300 writes a second | brownout, s | in the calm | p99, ms | in the calm | besides |
|---|---|---|---|---|---|
| `limp`: `slow-server` | 8 of 8 | 4 of 4 | 2,913 | 3,448 | it kept its 50 shards |
| `limp`: `lossy-file-node` | 1 of 8 | 3 of 4 | 128 | 235 | |
| `neighbours`: `scans/same-table` | 4 of 4 | 0 of 3 | 345 | 83 | no scan ended in the 4 s |
| `neighbours`: `hot-row/same-table` | 4 of 4 | 3 of 3 | 166 | 246 | 3,652 answers a second |

No request of the live load failed, and nobody was evicted.

`steady --clients 300 --writes-per-s 500` had only 10 writes a second acknowledged, and 165 in all, at a p99 of 17 s. So the load itself fell far behind, and its 119 ms of processor time a write are start-up and idling. Starvation is the likely cause, but it was not shown. A client's first request may also hold up the one thread that sends.

Not run: 2,000 clients, and the brownout of `overload`, of `lifetime` and of a team. Of the other cases only `backfill/other-table` has run on real processes, in the tests.

# Draining a server, and restarting every node

**Problem.** To stop a server was to kill it. Its shards came back within a second or so, but cold, and through a recovery. `refloat server drain` should empty it first, as one operation that can be cancelled and that survives a crash.

| option | |
|---|---|
| A parent with a move for each shard as its children | A child may lock only what its parent holds. The drain would hold 400 shards, and their tables, for a minute, and one held table would keep it from starting at all |
| Close the shards without locks, as the quarantine does | That is for recoveries, which must not wait. It would cut across an operator's split, and leave no record of each move |
| **A durable mark, and moves of their own** | Chosen. The procedure sets the mark and waits until the server is empty. Whichever coordinator is active submits moves for as long as a marked server has shards |

The mark goes by the server's name. So a server that is evicted and joins again stays drained, and only a new process or `undrain` ends it. Placement passes over a drained server unless there is no other,
because no shard may stay offline for want of one. It is then emptied again, with no further code.

**Rolling back.** It would have been simplest to drop the mark and leave the rest to the balancer. But an operation that is rolled back should leave no trace, and the balancer may be off. So the mark lists the shards that the server had,
and the undo moves them back. Each gets one try, since a server is often drained because it ails, and an undo must end. `CrashAtEveryRecordTest` crashes the coordinator at every record of this, with a cancel or a death after each.

**Every node in turn.** `refloat drill rolling-restart` follows [the procedure](../../docs/operating/operations.md#restarting-every-node) under load. On an eight-core machine, with 13 nodes, 200 shards and 2,700 requests a second,
no request failed and no shard needed a recovery. The other roles needed no new code.

| while restarting | seconds | p99, ms | longest, ms |
|---|---|---|---|
| nothing | 5.0 | 6.8 | 23 |
| the catalog | 3.5 | 7.8 | 19 |
| the file nodes | 2.7 | 20.0 | 49 |
| the coordinators | 1.4 | 6.8 | 13 |
| the servers, each drained first | 12.4 | 8.5 | 77 |

**Rack by rack.** The drill now gives each part's brownout, and has `--by-rack`. Its one run (seed 1245233868, `tiny`, four cores of a machine with a load of 180) failed no request.
The racks' brownouts were 8, 7, 6 and 1 s, and that of five calm seconds was 2 s. So the target of 1 s a rack has not been shown, and needs an idle machine.

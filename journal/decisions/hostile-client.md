# A hostile client

## The problem

Thirty-two valid scans from one client once ended every server in six seconds. No drill had sent a request that was large in any way, or one that was wrong.

## The drill

`refloat drill hostile` starts a cluster whose nodes all have heaps of 256 MB, and keeps the recorded load running on one table. On another, 32 attackers with connections of their own
go through twenty attacks, one at a time. They use no client library, since that would keep them polite.

- *Valid and extreme:* the largest values, columns, changes, batches and selections; small requests that make the server read much; a new client id for each write; calls that ask to be
  held for ever; large operations queued behind a lock; the largest tables; and the extreme reads and writes all at once, in sizes that are drawn at random.
- *Invalid:* every field of every method that clients may call, filled with odd values by way of its schema; messages cut short; two million empty parts.
- *The transport:* large requests that are not announced, compressed zeros, requests that never end, replies that are never read, idle connections, and random bytes and frames on every port of every node.
  Some of these write HTTP/2 by hand, because no library will misbehave so.

A process that ends is a violation, and so is any that the recorded load shows. A dead node is started again, so that one run names every attack that kills. Evictions are a figure: they cost time, and no answer.

## What it found

Before the [memory budget](server-memory-budget.md), `large-reads` and `large-conditions` each ended a server, and `many-shards` ended the coordinator. The first two were cured by the budget. The rest:

| attack | what happened | the cure |
|---|---|---|
| `large-conditions` after `large-writes`, on 512 MB | a server ran out of heap, three times of three. A dump showed 300 MB in the local variables of 30 threads: each had taken a block of 10 MB from the cache, and waited for the budget while the cache replaced it | a reader lets the block go, waits, and looks again |
| `many-shards` | a valid request for a million shards became 150 MB of objects in the coordinator, before anything looked at it | an operation may have a 64th of the heap on the wire, and is refused unparsed beyond that |
| `queued-operations` | by reading: 100,000 operations may wait, whatever their size | large ones are pushed back once those waiting have a 128th of the heap |
| `many-shards` | by reading: the limit of 10,000 shards a server applied to each table alone | it applies to all tables together, and long keys count for more |
| `queued-operations` | a page of the list of operations had 88 MB, and no client could take it: each named eight blockers by their whole keys | a page ends at 2 MB, and the names are cut short |
| `many-parts` | 4 MB of empty changes were parsed on a network thread, and the server was evicted for silence | on a small heap shorter requests are screened too, and a batch of far too many items is refused there |
| `unannounced-sizes` | each method had its own allowance for arriving bytes, and the coordinator's and the catalog's had none. A server was evicted | one allowance for each port. Requests that hold only names and numbers may have 16 KB |
| `unfinished-requests` | gRPC keeps a whole request until its caller ends the stream, and nobody counted those. A server stalled for 15 s and was evicted | they count as arriving until the handler has them. Handing them over at once was tried first, and did nothing: gRPC holds them further down |
| `unread-replies` | a server ran out of heap, just after it had inherited the shard of 10 MB values | the [budget](server-memory-budget.md) allows one large overdraft at a time |
| `unread-replies` | 6,400 scans were still served after their connections had closed, and another table's scans were refused behind them | a call is dropped when its caller goes |
| `damaged-messages` | 13,614 stack traces in the logs in five seconds, and the status `UNKNOWN` | `INVALID_ARGUMENT`, and no log line |

## Runs after the fixes

These are all the full runs made after the fixes of the independent hunt. Each had all 25 attacks for 10 s, from 32 attackers, with changes of 16 MB, and 256 MB both of heap and of buffers.
They shared four cores with builds and tests. An eviction would have failed a run.

| seed | TLS | code | result |
|---|---|---|---|
| 395210357 | yes | `6dd0d7a9` | passed |
| 1036744237 | no | `6dd0d7a9` | passed |
| 601590104 | yes | later, with `--gateway` | passed |
| 774244379 | yes | the same | passed |
| 181358621 | yes | the same | passed |
| 1047294926 | no | the same | passed |
| 141462337 | no | the same | passed |
| 297615702 | no | the same | passed |

"Later" is with the fixes of K28, K29, E7, X8 and X9, and with `every-method` calling each method's twins too. It is before that day's changes to the cluster's time, to lost logs and to the gateway's handlers.
The gateway's own methods get only noise here; `HostileCallerTest` sends it valid extremes. Two short runs of one or two attacks, made to try `--gateway`, passed too (seeds 470869465 and 1928270789).

## What is left

- An attack could keep a server's network thread so busy that the server was evicted. [That is now rare](requests-before-parsing.md#evictions). Without TLS, a coordinator's clients and nodes still share its port and its threads.
- The drill holds only about 1,300 connections at once. [A later hunt](../runs/independent-hunt-memory.md) held more, attacked the relay, and led to limits on both.
- Attacks on [the relay](../bugs/one-ping-halted-any-node.md), on [handshakes](../bugs/strangers-handshakes-starved-nodes.md) and on [unread streams](../bugs/buffers-had-no-budget.md) came later.

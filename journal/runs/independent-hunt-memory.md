# An independent hunt for what ends a process

After the [memory budget](../decisions/server-memory-budget.md) and the [hostile client](../decisions/hostile-client.md), a reviewer who had written none of the code looked at commit f3ad7c8 for more of the same kind:
a request, a shape of data or a number of connections that ends a process, or leaves a shard that cannot be read. The method was to read the code for anything whose size a caller chooses and
nobody counts, and then to try it on real processes on an eight-core machine. Coordinators, catalog members and file nodes had heaps of 256 MB.

## What was found

| what was sent | what happened | the cure |
|---|---|---|
| One ping or tunnel chunk to the relay: 48 MB of unknown fields, a few dozen kilobytes when compressed | All eight nodes that got one ran out of heap: two of each role, with the servers on 1 GB. The relay's messages were counted on the wire, and parsed unscreened | They pass the same screen as other requests |
| A change of 100,000 increments, then 2,000 tiny changes with its number | Each was answered as a retry, with all 100,000 counters. A server of 1 GB ran out of heap | A change with fewer mutations than the remembered outcome has counters is no retry, and is invalid |
| 50 connections with 16,000 streams each, and no whole request | A server of 1 GB ran out of heap. Streams were limited only for each connection | `ConnectionLimit` bounds the streams of a port, and closes the connection that has the most |
| 4,500 idle connections to each coordinator or file node, with 4,096 file descriptors a process | Nobody died, but a new client got no answer while they lasted | Connections may have half of the descriptors. One more closes the one that has been idle for longest |
| 2,000 listings of 41 tables, never read | The coordinator ran out of heap | Eight listings are made at a time. Unread replies may have an eighth of the heap, and the oldest are dropped |
| 6,000 batches of 8,000 empty changes, never read, on 256 MB | The refusals were not counted as replies are. The server could no longer reach its catalog, left the cluster, and had not rejoined three minutes later | The same bound on unread replies covers all that no handler counts |
| Calls that ask to be held, from connections that then close | The coordinator ran out of heap. `drill hostile --each 5s --seed 187453647` met it too, in one of three runs before any cure. A dump showed 128,579 closed streams, each kept by its held call | A call lets its stream go when its caller goes |
| 6,000 tables of 100 families with long names | The coordinator ran out of heap, and the list of tables was too large for any client | The families of all tables together have a limit: about 250,000 with short names |
| Ten files of falling size, each beginning with a value of 10 MB, on 512 MB | No scan of those rows ever succeeded. A read holds a block of every file, and the size tiers saw no reason to merge them. A heir of 256 MB after a server of 4 GB met the same | A read that fails for its blocks has the newer half of the files merged, and the client's retry succeeds. A full page no longer reads the next row only to leave it out |
| 400,000 cells with keys of 20 KB, on 256 MB | No row of the shard could be read. Each cell had a block and an index entry of its own, and the top index outgrew the budget | A block that ends with a long key holds at least sixteen times that key |

Each has a quick test: in `StreamGuardTest`, `RetryTest`, `ConnectionLimitTest`, `ListingQueueTest`, `OperationsTest` and `ReadScopeTest`.

## Choices

- **Whom a full port refuses.** Refusing the newcomer is simplest, and would let one caller keep heartbeats out. So the idle and the greedy are closed instead. That needs the connections themselves,
  which gRPC shows only to a protocol negotiator, a part of it that is marked internal. The other way was to own Netty's threads, which would have changed more.
- **Listings wait, and are not refused.** The first cure refused the ninth. Nine honest clients that start together would have met that.
  The queue was still too strict for small listings, as [the fleet drill later showed](../decisions/console.md#what-went-wrong).
- **A cure that made another fault likelier.** With streams limited, the hostile drill's callers lost their connections and called again sooner, and the coordinator died in three of four runs.
  Our first guess was the listings. A heap dump showed the held calls.
- **Merging on demand.** Recording each file's largest block would let compaction act before any read fails. That changes the format, and still would not know the heap of the next heir.

## What held

- A dead log of 34,000 writes of 256 tiny cells to one row with nothing split ahead, on 1 GB, and of 135,000 with the coordinators away, on 4 GB. No heir died.
- 512 values of 10 MB over 256 shards on 512 MB, and then the loss of a server.
- Four million versions of one column and half a million tombstones of another on 256 MB, and then the loss of their server.
- Values of 10 MB written on servers of 4 GB, which were all killed and came back with 256 MB. Nobody died.
- The HTTP port was only read: it has 64 connections and one thread.

## What was left, and has since been cured

| what was left | the cure |
|---|---|
| The top index grew with the file | [The index is a tree](../decisions/shard-file-format-2.md). Large values left the blocks at the same time, so merging on demand has gone again |
| A caller with one stream on each of thousands of connections kept new connections out | When hardly any connection is idle, the one that began a call longest ago is closed |
| A held call whose caller had gone kept a few hundred bytes until its time was up | It ends with its caller (`Callers.whenGone`), so the limit on a port's streams bounds all tables' followers together. Those who wait for an operation are kept by the engine, and have a limit by the heap |
| Answers under 1 KB were not counted | On a shared stream every unread answer counts, with 512 bytes for its wrapping |
| The methods that nodes use among themselves were not screened | [Every method is](../decisions/requests-before-parsing.md), and their arriving and unread bytes have an allowance of their own |

Without TLS anybody may still call those methods, and a well-formed call is obeyed. The attacks of this hunt were not tried under TLS.

## Found afterwards

At `9515bbb`, `./refloat drill hostile --each 5s --seed 10936707` failed on an eight-core machine. A server with a heap of 256 MB ran out of it during the attack `wide-selections`, which came just after `many-items`.
One suspect, from reading: `RequestScheduler.admit` counts a call as at most a quarter of the budget, so that a large one need not wait for an idle server.
Several calls that each take much more than that can therefore be admitted together.

The same drill's short form then hung once in the tests, with a server refusing all requests two minutes after the last attack. A dump of its threads showed one call still in its first turn at a processor, copying values for one get after another.
A get that copied megabytes, and then had to wait for more memory, was thrown away and counted for nothing, so the turn went on through the whole batch. Such work now counts towards the end of the turn, and the rest of the batch
waits in the queue, where it is dropped once its caller has gone. That call held most of the budget, so we guessed that it was also the cause of the death above.

That guess was wrong, or not the whole cause. With the fix (`38f3978`) we ran `./refloat drill hostile --each 0s --attackers 12` three times at once, beside the project's tests. In one of the three (seed 2117954713)
a server again ran out of heap in `wide-selections`. So one burst of twelve calls is enough, with no long attack before it. [Two heap dumps showed the cause](../decisions/requests-before-parsing.md), and it has been cured.

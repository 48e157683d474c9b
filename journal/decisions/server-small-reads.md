# Reads that wait for storage without holding memory

This design is gone: [the scheduler](server-scheduler.md) and [the memory budget](server-memory-budget.md) replaced it.

## The problem

A read's size is not known until it has been made, and a reply may hold a megabyte. So reads took *turns*: 4 at a heap of
256 MB, and 64 on a large one. A turn spent waiting for storage serves one get for each round trip, which is nothing when a
recovery has left a backlog and a cold cache. Chaos showed it as a broken promise: gets that waited for over 60 s
([finding 13](../runs/chaos-findings.md)).

## What we tried

The yardstick is `ReadBacklogTest.aBacklogOfGetsThatOutgrowsTheCacheFetchesEachRowOnce`, in virtual time: eight batches
of 128 gets at once, each row in a block of its own, 20 ms for a read of storage, and a heap of 64 MB.

| | gets answered, of 1,024 | after | reads of storage |
|---|---|---|---|
| fetch a batch's blocks into the cache side by side, then read in a turn | not run; failed chaos at `916d632` | | |
| the same, with the cache keeping its latest arrivals (`fa70730`) | 278; failed chaos again | 2.26 s | 1,291 |
| **make the reads themselves side by side, as small reads** | 1,024 | 0.40 s | 1,041 |

Two more were reasoned about and not built. Fetching and reading in slices within the turn still holds the turn through
every round trip, so single gets and scans would queue behind batches. Pinning the fetched blocks until the turn needs
16 KB for each waiting get and file, which is the memory that turns were there to save.

## What we chose

Every get is first tried as a *small read*, with no turn. Its cursors count what they meet, and it is abandoned at 128 KB
of cells, or of blocks from one file. A block is judged by its unpacked length before it is unpacked, since a megabyte
of zeros is 4 KB on disk. So 16 small reads may run for each turn, and their answers wait under a bound of their own.
Only a row that proves large takes a turn, and is read again in full. A scan is tried as a small read only when no turn is
free, because a long one is better off reading ahead.

The cost: a large row is begun twice, wasting at most 128 KB. A batch stops trying after eight such rows.

## The wrong guess

We took the cache for a place in which to hand something from one step to the next. It promises no such thing, and it
fails just when it matters: the longer the queue, the longer a block must survive, and the more arrivals push it out. We
then spent a round making the cache keep that promise a little better. The test above needs a second to write off that
idea, and we wrote it only after two 24-minute failures. The cache still keeps its arrivals, for two short hand-overs that
remain: a row's blocks from several files, and the rows that a batch of increments is about to read.

## The same cliff for writes

We fixed the gets and did not look at their twin. [The next check](../runs/promise-check-scale.md) failed on it. A batch of writes has one second, and
that ran while the rows of its increments were fetched. With storage slower than that, one change of 500 was applied and the rest refused, plain puts
too, and the client sent the same batch again: about two writes a second.

Now the changes that need no storage go first, unless an earlier change to their row must wait. The rest are fetched and applied in slices of 32, and a
slice's time begins when its rows have come. In `ReadBacklogTest`, with reads of 1.2 s, all 500 are applied. Only starting the limit after the fetch (not built)
would have left the puts behind rows that are read one by one.

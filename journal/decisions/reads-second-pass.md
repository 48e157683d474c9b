# Reads, second pass: where a get's time goes

[The first pass](../runs/requests-at-version-6.md) left 64 blocking threads at 47,000 gets a second. Twice HBase is 214,000, or 300 µs a get.

## The floor

A small C program measured these on our virtual machines, over loopback.

| | µs |
|---|---|
| A TCP write whose reader is polling | 6 to 8 |
| The same if it must wake its reader | 21 |
| Waking a thread, for the one that wakes it | 14 |
| From either until the sleeper runs | 41 |
| A look at `epoll` that finds nothing | 0.3 |

A get among many callers wakes six threads in a row: the client's loop, the server's, a file node's, the server's, the client's, and the caller. That is 250 µs before any work or queue.
A lone caller runs the client's loop itself, which leaves four. It made 8.1 context switches and 27 system calls over all roles, idle chatter included.
A confirmation is three writes and three reads on the server's loop: 75 µs if the file nodes sleep, and 30 if they do not. A get waits for about one and a half of them.

With every loop polling, 214,000 a second leaves each of five server loops 23 µs a get. At four gets a round, the round and the reply take about 11 of them and the shard 6 to 7.
So the target lies at the roofline of this cluster, with no queue allowed for. On the idle machine of 32 cores, the same build also took about twice the processor time that it took on four busy cores. We guess at cold caches, and had no counters to check that.

Shares of processor time under gets from 13 threads, in per cent, by async-profiler, before the changes and after the first draft of them:

| | sockets and `epoll` | gRPC, Netty and our transport | clocks | shard | the router | sleeping and waking |
|---|---|---|---|---|---|---|
| server | 24, then 53 with polling | 29, then 15 | 8, then 3 | 14, then 17 | | |
| file node | 29, then 64 with polling | 50, then 19 | | | | |
| client | 11, then 15 | 16, then 3 | | | 19, then 6 | 40, then 65 |

## What each change gained by itself

The load is that of the first pass, on an idle machine of 32 cores: two million rows, uneven keys, a limit on age, and every answer checked. Each figure is 3 s of **one run**, unless several are given, and one build varied by up to a third between runs.
Processor time is for one request, over all roles.

| change | load | without | with |
|---|---|---|---|
| [Frames](call-frames.md) | gets | 57,600 a second; server 72 µs, file nodes 34 | 57,300, 65,400, 61,900; 58 to 63, and 24 to 29 |
| | a lone caller's median | 687 µs | 485, 403, 523 |
| Packed rows, decoded by the caller | scans of 50 | 46,700; client 144 µs, server 190 | 50,200; 121, 158 |
| [Loops that never sleep](polling-loops.md) | gets | 65,500; 164 µs | 125,700; 160 |
| [Direct reads](direct-reads.md), while loops sleep | gets | 62,100; client 56 µs | 57,300, 65,400, 61,900; 46 to 52 |
| The same while they poll | gets | 95,500 | 125,700 |

Some changes were not timed alone. `RecentAgreements` spares most comparisons of clocks, and its gain is in the profile above. Blocks of files travel in frames, and a small part of a reply needs no thread.

The runs that polled at 200 µs or more also sent a round's replies before the next round's questions. That was never timed alone, and it is not kept. With it two tests failed at their fixed seeds, and neither fault is its own:
`BystandersTest`'s blackout is about 400 ms and not 230 at two seeds of eight without any of this, and a quiet table's large read in `SchedulingTest` passes a backlog only if it happens to share that backlog's confirmation. [That second test was wrong](../bugs/large-reads-hold-up-other-tables.md#a-test-that-passed-by-its-seed).

## What lost

| design | result | commit |
|---|---|---|
| Two rounds of confirmation at once | 68,100 gets became 59,400. The loop's time is the limit, and not the wait | "Try rounds side by side, and callers that never sleep" |
| Callers that yield and never sleep | 112,800 became 103,600, at three times the client's processor time | The same |
| Several connections to a server, with two or three loops there | Scans went from 48,100 to 50,200, for a third more processor time. Gets went from 111,500 to 98,900 | "Spread a busy client's scans over several connections" |
| Four calls of gets at once, and not two | 125,700 became 112,800 with polling. Without, it gained under a tenth | |
| Asking two copies outside the server's rack, of which a seal must revoke one | Not built. It saves a third of a round, and a recovery would stop if just those two were silent | |
| Rows written straight from cursors | Not built. Making a result's objects was 1% of a server under scans, and the messages that packing removed were 12% | |

We expected frames to be the large gain, and polling a small one. It was the other way round.

## Other loads

These ran once on four cores of a machine with a load of 95, much of it while the compiler was at work. They show only where to look next.

| load | a second | where the time went |
|---|---|---|
| Cold gets of 1 KB, 32 threads | 2,800 | The worst gap. Each is tried on the loop, again on a virtual thread, and passes two threads of a file node, which opens the file anew |
| 100 gets at once, 8 threads | 38,000 rows | 43% of the server is the shard, half of it seeking in blocks |
| Scans of 10,000 rows, 4 threads | 630,000 rows | Cursors 40%, packing 14% |
| Values of 1 MB, 4 threads | 170 | Sockets and copies |
| 1,000 clients of one thread | 3,700 | The clients' own process. The server spent 155 µs a get |

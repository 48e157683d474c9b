# What 600 servers cost a client

## The problem

At the user's size a client has 1,200 connections and a map of 240,000 shards, and nearly every write is a call of its own. [A process with twelve clients took 30 s to start](../runs/where-the-time-goes.md#600-servers-two-losses-without-clients).
On separate machines such processes also spent a whole core on virtual threads for seconds after a rack was lost, just when their requests had to reach the heirs.

## How it was staged

Real clients in one process called 600 addresses of another, which answered on a beat, checked that each row came to its shard, and served the map. One request in 21 was a get, whose value was checked, and a twentieth went to one hot spot.
To lose a rack we deleted the route to 40 addresses, so that their packets vanished, and sent the heirs 0.7 or 1.9 s later. That showed the slow start and the busy core on the first try.

Both processes shared four cores of a machine with a load of 60 to 190, whose speed changed twofold between runs. **So trust the counts, and only large differences in time.** The clients had no start-up cache.

## The map

Each shard was eight or nine objects: a route, two keys, a slot, nodes of a skip list, and a boxed entry in a hash table. Reading it made five more.
Twelve maps were two thirds of the process's heap, and for its first eight seconds it did nothing but build and collect them.

Routes now lie in blocks of up to 128, under one array of the blocks' first keys (`RouteIndex`). Neighbours share the key between them, ids are in a table with open addressing, and a page is read as columns (`UnpackedPage`).
That replaces both the skip list and the flat array beside it, which went out of date with each split. In a profile from separate machines, two fifths of the time of look-ups was in the skip list.

| one map in a fresh process, three times in turn | before | after |
|---|---|---|
| heap, MB | 62, 63, 62 | 30, 30, 30 |
| bytes allocated for each shard, in a map of 4,000 | 821 | 392 |
| taking it in, ms of the thread | 547, 580, 609 | 501, 486, 480 |
| the first news of 16,000 heirs, ms | 80, 106, 82 | 41, 43, 42 |
| the third | 17, 18, 17 | 12, 15, 13 |
| a look-up, µs | 1.2, 1.2, 1.1 | 1.1, 1.2, 1.1 |

We had expected the whole map to take a third of the time. But a single one runs mostly in cold code and on fresh pages, and what was saved is the collector's.
The floor for a rack's news is four cache misses a shard, or about 6 ms. The first is slower because it is interpreted: no part of it is large.

| option | why not |
|---|---|
| Columns, with a route made at a shard's first use | Half the memory at first, but more once uniform traffic has touched them all, and those minutes would be spent on copying new routes |
| One flat array, copied for each split | 4 MB of garbage for each round of news |
| Netty's `LongObjectHashMap` | It does not scatter consecutive ids, so by reading, a removal walks all 240,000 |

## New connections

A call that had heard nothing for half a second brought a ping, and 50 ms later a bare connection of `CutWatch`. While thousands of handshakes share a few threads, that is true of nearly all.
Now a connection that is still being made gets neither until its silence has lasted 3 s, and the end of its handshake counts as an answer. A first ping also waits until the client's own loops have had a turn.

100 clients and 30 addresses need 6,100 connections. They made **10,965, and now 6,737**. Six clients and 600 addresses need 7,206, and made 11,663. Now they make no more than they need.
The price is that a first connection whose first packet is lost in a short cut waits for TCP's own second try, after a second. The search for another way begins when it did.

## A lost rack

The busy core was `CutWatch`. Each connection that had been silent for 0.55 s knocked at its dead server twenty times a second at first, and went on for minutes, though the map had long sent its requests elsewhere.

| six clients, one run each | bare connections | their threads' processor time |
|---|---|---|
| before, with news after 0.7 s | 7,000 in ten seconds, and going on | 2.5 s, and going on |
| a watch ends when its calls are disregarded | 820, all before the news | 0.3 s |
| the same, with news after 1.9 s | 3,900 | 0.9 s |
| and a process has one watch for each address | 1,150 | 0.6 s |

Sharing a watch saved no time that we could see when the news came after 0.7 s. A process with one client can at most halve its knocks by it.
If a disregarded connection is called again and is still silent, its watch begins again. If the cut has ended by then, the watch sees none, and the call waits for TCP or for the search.

### A slow link is no cut

In a run of 600 servers the coordinator's link was full, and it replaced about ten healthy connections a second. By reading, a link with over 50 ms of queueing fails the first knocks, passes a later one that waits longer, and so looks like a cut that has just ended. The knocks themselves were up to 12,000 a second.
The first knock now stays open (`FirstKnock`). If it is answered before TCP would have repeated it, nothing was lost, and the watch ends. And beyond 64 watches they slow down, so that a process knocks at most about 1,300 times a second.
The price is that a node that really is cut off from 600 peers notices the end up to half a second later. **We could not stage a slow link**, so this has unit tests, and `drill false-alarms` for real cuts, but no measured gain.

## Connections at rest

| six clients, three times in turn | before | after |
|---|---|---|
| 12 to 24 s after their last request: ms a second, less the compilers' | 58, 58, 71 | 36, 50, 50 |
| their wakes a second | 640, 640, 760 | 440, 440, 550 |
| the ports' ms a second | 57, 57, 68 | 34, 49, 47 |
| under 6,000 requests a second: µs for each in the alarms' thread | 3.3, 3.9, 3.8 | 1.7, 1.9, 2.1 |
| and in the paths' tick | 2.3, 2.2, 2.3 | 1.5, 1.6, 1.8 |

These changes were timed together, but each has a thread of its own. Pings are the loops' only work at rest, which went from 40, 40 and 50 ms to 23, 34 and 37.

- Each stream had an alarm of its own, which rang twice in 7.5 s. A client's streams now share one (`StandingStreams`).
- All its connections to servers are pinged every 40 s, where half were every 10. A server with 1,000 clients gets 50 pings a second in place of 125. An idle connection that has died is now closed after 50 s and not 20. One that a call waits on is watched as before.
- The tick visits each path once, and asks gRPC nothing about one that is at rest.
- Names are looked up on multiples of half a second. With names for addresses, that thread went from 2.8 to 1.0 µs a request, in one pair of runs.

**The shared alarm had a bug that no test showed, and that stalled two staged runs of about a dozen.** It rang for a stream that was listed but not yet started, took it for idle, and cancelled it. By reading, that stream never ended, and asked for a ring at once, for ever. A test now shows the cancelling, and no run has stalled since.
We first blamed alarms that multiplied while their thread was late. The guard that we built against that stays, since it keeps each overtaken alarm from walking all streams.

## The start, with all of it

| twelve clients and 12,000 requests a second, three times in turn | before | after |
|---|---|---|
| until under 600 requests waited, s | 21.5, 16.8, 14.6 | 16.5, 13.2, 12.8 |
| processor time until then, s | 60, 52, 44 | 48, 40, 38 |
| the most that waited, thousands | 148, 129, 107 | 113, 90, 93 |
| refused by a client whose loops were behind | 14,283; 7,203; 4,890 | 7,952; 6,430; 4,778 |

**That is a fifth less, and still slow.** Two fifths of a start is the compilers, and a third the connections.

## What was tried for a request, and dropped

| trial | result |
|---|---|
| [Ticks](client-ticks.md) of 4 ms in place of 1, for one client with 2,000 requests a second | 1.8 to 2.0 wakes a request became 1.2 to 1.3, and 260, 268 and 280 µs became 232, 249 and 239. But the median went from 9 to 12 ms |
| Ticks of 3 ms, for six clients with 9,000 | 59, 60 and 74 µs became 62, 64 and 77, and the median rose by 2 ms. A third fewer wakes bought nothing |
| All loops tick at the same moments, to share the wake of the callbacks' thread | 229 and 231 µs, against 232 and 249 |

## What stands in the way

**A request costs a client what it did, apart from its connections' upkeep, and an append costs a file node what it did.** The aim was half.

| % of a client with 1,500 requests a second to 600 servers, twelve to a process, before the work on connections | |
|---|---|
| sending and receiving, in the kernel | 24 |
| sleeping and waking: 0.3 to 1.0 wakes a request | 17 |
| queues, protobuf and futures, on the loops | 40 |
| building the request and finding its shard | 9 |
| compilers, alarms, callbacks and the rest | 10 |

A request allocates 5,800 bytes. The largest source has 8% of that, and no method of ours has over 3% of the time. A process with only one such client takes 250 µs a request, of which waking is over two fifths, since a wake of a virtual machine's idle processor is dear.

| % of a file node under `drill steady --shape tiny`, at 1,500 writes a second for each server | |
|---|---|
| syncs, in the kernel | 27 |
| writing, answering and waking for appends | 13 |
| appends in Java | 17 |
| confirmations and other calls, a third of it in the kernel | 27 |
| heartbeats, the scrubber, compilers and the rest | 16 |

An append makes five system calls, and a confirmation three, which is the least. Zeros add 0.8 to an append, and 2% to the node. Neither changes threads. A quarter of a sync went to the inode, probably since ext4 without a journal writes each new time of change.
So only fewer appends and confirmations would make a file node cheaper, and the server decides those.

- A connection still costs about 1.2 ms on the loops, as much again in compilers, and 22 KB. gRPC's channel, Netty's pipeline, HTTP/2 and the kernel each have a part. A bare lane for clients might halve that without TLS, but needs a cluster version.
- A server that is merely slow still gets one bare connection from each process. The kernel's count of unacknowledged bytes would say the same for nothing, but gRPC hides the socket.

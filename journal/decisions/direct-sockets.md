# Small frames pass Netty's pipeline by

## The problem

We expected the quick compiler to be why a crowded node is slow. But on separate machines, with the optimising one, a write still cost a server 150 µs, and the shard took the same 19 µs under both.
**A node that wakes a thousand times a second is bound by cache misses, and not by instructions.** A connection has a frame every 30 ms, and is cold by the next. So the cost is the number of objects and methods that a frame touches.

Netty's handlers, pools and HTTP/2 took 22% of a server and 38% of a file node, where the system calls took 12% and 13%. With TLS they took twice that, of which the cipher was a sixth.

## Options

| option | verdict |
|---|---|
| A bare lane for clients, as file nodes have | Not built. Lanes were on Netty too, and cost as much. HTTP/2's decoder was only 3% of a server, and a lane needs its own roles, versions, tunnels and bounds |
| A loop of our own, on sockets of our own | Not built. It gains no more than the next row, and must do handshakes, backlogs and errors again |
| **Netty keeps the connection, and `DirectSocket` has the first look** | Chosen |

`DirectIoHandler` registers our handle with the loop in place of the channel's. If the pipeline holds no part of a frame, the handle reads into the loop's one buffer, and gives whole frames to the lane or the stream. Anything else goes on to the pipeline, in its order.
A frame is written at the socket if nothing waits to be sent, and no other answer of its stream is about to follow. With TLS the same is done with the handler's own engine, between its records. No byte on the wire has changed, so older peers see no difference.

At the same time a call on a shared stream lost its context, its entry in a map and three futures. A confirmation is no longer measured before it is parsed.

## What it gave

Two servers ran two builds side by side, as for [merged calls](merged-calls.md). "Before" is scaled by the 1.08 between them. File nodes are from runs in turn. Each figure is one run.

| | before | after |
|---|---|---|
| a server's loops, ms a second | 380 | 307 (**19% less**) |
| file nodes, µs a write | 64 | 51 |
| with TLS: a server's loops | 513 | 387 (**25% less**) |

**A surprise.** With TLS, a write cost 231 µs in servers and 123 in file nodes. A connection with a node's certificate was given its thread before its first bytes were seen, so it never reached the beat. That is every gateway's, and the drill's.
With that mended and the direct way, a run gave 157 and 65, though one of its two servers still had the old way.

## The roofline

For a write among 100 clients, with one read to twenty writes, by a profile without TLS.

| µs in a server | now | floor |
|---|---|---|
| receiving and sending, in the kernel | 10 | 10 |
| parsing, merging and building the answer | 18 | 3 |
| the shard, with the rows that increments read | 21 | 8 |
| the beat's wakes, clock round and append | 14 | 5 |
| reads, at 550 µs each: three confirmations, and four wakes | 28 | 9 |
| checkpoints, timers, heartbeats, compilers and collections | 22 | 3 |
| **all** | **113** | **38** |

The floors but the first are estimates. A write makes 0.47 wakes in its server, and by arithmetic about three system calls. No row has a method of over 1%, so what is left would take a smaller program, and not a better mechanism.
A read cannot ask fewer than three copies while one witness may seal, and it may not wait to share a round.

## The JVM's options

| side by side with the shipped options | result |
|---|---|
| The optimising compiler, 25 to 35 s into the load | The loops took 27% less, but the whole server over twice as much. A file node's compiler took as much as all its other threads |
| The same after 100 s (in turn, before these changes) | 104 µs against 133, of which a fifth was still the compiler |
| The parallel collector | 4% less in the loops, which is within the noise, and more in collections |

So none was changed. The heap and the code are on huge pages already.

## All of it together

`261d578e` and the build with merged calls, direct sockets and [ticks](client-ticks.md) took turns on four shared cores, with two servers and four file nodes. Every answer was checked.

| | before | after |
|---|---|---|
| `drill steady --clients 300`: µs a write in servers | 163; 162 | 132; 120 |
| in file nodes | 61; 59 | 50; 46 |
| in clients, whose compiler was still at work | 136; 177 | 205; 123 |
| 64 blocked callers: puts for a second of processor time | 2,391; 1,979 | 3,206; 3,045 |

**The nodes are at 0.78, and the aim of a third is missed by far.** Control nodes and idle ones were left as they were.

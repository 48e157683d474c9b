# The catalog among 600 file nodes and 600 servers

The file service had never had more than 30 nodes. By arithmetic we expected three troubles when a rack is lost: 1,200 processes
asking every member who leads, twenty times a second; the table of nodes sent whole to every server just as the fences need the leader;
and 360,000 connections.

`./refloat bench catalog --nodes 600` has five real members, 600 real clients of the file service with a log each, and 600 file nodes
that keep only lengths. Those share one port, so it shows nothing of connections to them. It silences a rack of 40, and fences its 40 logs
1.9 s later. It does not start a coordinator. Each row below is **one run**, on 32 cores that others were using.

| | leader at rest | the 600 clients and nodes | 40 fences | with the leader lost too | leader lost as they begin |
|---|---|---|---|---|---|
| before (`dfe9ee0`) | 1.55 cores | 6.7 cores | 0.12, 0.24, 0.12 s | 0.10, 0.07, 0.06 s | 1.63, 1.03, 0.90 s |
| after, without a whole start-up cache | 1.32 | 3.9 | 0.59, 0.19, 0.14 | 1.14, 0.11, 0.09 | 0.64, 0.58, 0.76 |
| after (`71d4d30`), a calmer machine, profiled | 1.33 | 3.8 | 0.09, 0.03, 0.03 | 0.03, 0.03, 0.03 | 0.61, 0.53, 0.51 |

No entry was lost, and no healthy node was taken for dead. **We had overrated the storms**: with cores to spare, the old code got through.
The two runs after differ by more than the first two columns of fences differ from before, so only the last column and the clients' CPU show a gain.
What is left on the leader is linear: half is gRPC, for 2,400 heartbeats and some 700 polls a second, and a quarter is Ratis.

## What changed

- **Who leads?** A client has one call at a time to each member. One that does not lead, or is still starting, holds it for a second,
  or until it does lead (`LocateThrottle`, `LongPolls`). That is about one call a second in place of twenty (`LeaderSearchTest`). We had planned to send
  the known term; it is not needed, since only a leader has anything to say. A slow call now also leaves for a new leader at once, not at its next 50 ms.
- **News of nodes.** The leader holds a server's call until something has changed, answers only at its ticks of 250 ms, and sends only the changed
  records: 40 rather than 600 (`NodeChangeFeed`). Each answer needs a proof of leadership, which is four calls; those of one tick share it.
  Failures no longer make a client ask again. Encoding a reply once was not built: it is small now.
- **Probes.** A server asked the catalog every 2 s whether it was there. The held call says the same, so `SharedStorage.probe` asks only if that is late.
  Servers and the procedure engine share one `StorageProbe`. We gave the coordinator's `Vigil` one too, and took it back: the core may have no timers of its own.
- **Spares** went through all nodes twelve times every 200 ms, under a lock that the log's writer takes. We had planned a cache. Stopping at the
  third rack needs none.
- **Unrest**, which stops writers from leaving a slow copy early, now takes a fiftieth of the nodes being overdue, not any one.
- **Repair** makes two copies at once for each node, and at least the 128 that was its limit. Not measured. Its scan of all nodes for each segment, and its
  sealing of stuck logs one by one, were left: neither is on a recovery's path.

## A leader that is short of CPU

With each member pinned to one core (`taskset`), and everything starting at one instant:

| nodes | | |
|---|---|---|
| 600 | before, and after | both failed: no leader lasted long enough, and a call gave up |
| 300 | before | failed in the same way |
| 300 | after | passed, with 7 changes of leader that nobody caused; fences took 0.3 to 2.9 s |
| 300 | after, and Raft's calls on a network thread of their own | passed, with 1 such change; fences 0.4 to 3.4 s; 15 wrong verdicts on healthy nodes in one loss |

The machine was losing a third of its time to its host during these runs. A run at 600 that shared four cores with builds failed as the first row did.
Our reading is that a leader's heartbeats wait behind its clients on gRPC's threads, so that it is deposed, and its successor is colder still.
The thread of their own was built and **is not in the product**: it had one run, and no chaos. So give each member several cores at this size.

## Connections

Measured with a throwaway program, between one cold process and 600 peers, on a busy machine: 8 KB of heap for a connection that comes in and 13 KB
for one that goes out, and 4 and 8 MB of direct memory in all. We had guessed 40 KB. Handshakes cost 7 to 11 ms each, compiling included, and the pings of
idle connections 2 to 3% of a core. So every server keeps its connection to every node, and pings stay at 10 s. But all servers greeted the same four
nodes at once, and needed 75 s for all. Each greeting now has a random moment within 40 ms for each node: 24 s, and 25 a second at a node that has just come back.

## Hedging on a slow network

A read that is late asks a second copy, which only adds to the wait when the network is the cause. For a while hedges had an allowance: a tenth of the bytes
read, with 8 MB saved up. A node that the catalog calls overdue, or a read that is five times late, is hedged regardless.
In a throwaway program, four clients read 590 MB from 24 real nodes through one link (`tc`, htb), twice at each speed:

| | before | after |
|---|---|---|
| 960 Mbit/s | 6.6, 6.7 s; 1.31, 1.37 bytes sent for each read | 5.9, 6.0 s; 1.19, 1.22 |
| 480 Mbit/s | 13.1, 13.2 s; 1.33, 1.34 | 12.2, 12.5 s; 1.24, 1.27 |

We had feared three times the bytes; `ReadPace` already followed the typical read. The excess is still over a tenth, in part because each new client begins
with its allowance whole.

**The allowance is removed again** (added in `cf59a41`, gone in `e9b0331`). With two of five file nodes on lossy links, far more than a tenth of reads need a second copy, and
[a chaos run](../runs/promise-check-scale.md) then took over 60 s. We only suspect it, from reading. But a gain of 12% in one run is not worth a doubt about a promise.

## Disks that fill up

Placement ignored free space, and nodes that share a disk shared a reserve of 64 MB. The reserve is now a 32nd of the disk, from 64 to 512 MB. With
under a fifth free a node is *tight*, and whoever draws it draws once more (`NodeTieBreak`). Leaving tight nodes out (not built) would send all writes to the last
few with room; weights by free bytes (not built) would make every node's record change all the time. Both states end only by a margin (`DiskSpace`).
This has unit tests, and has not been run on disks that really fill.

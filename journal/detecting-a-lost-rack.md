# Finding a lost rack in 0.2 s

**Problem.** For the first 1.8 s of a silent rack's loss nothing happened. If the rack held the active coordinator, a standby waited 1.5 s, and then counted 2 s from zero. The aim is to have the shards back in half a second.
The limit on one server cannot simply be lowered: in an earlier trial, one of 400 ms evicted a server that paused for 0.8 s.

What tells a loss from a pause is that *several processes* fall silent *together*.

## Options

| option | what we knew or found | |
|---|---|---|
| Call each rack's servers every 20 ms | In that trial it evicted healthy racks three times, around full collections and under a flood of writes | no |
| Call its file nodes too | No false verdict in three short runs. But a call waits behind requests on an event loop, and one lost packet stalls a connection for 200 ms, which is the whole limit. Watching 600 machines that way would about double the coordinator's calls | no |
| Ask the kernel, by a bare connection | It tells a collection from a lost machine for certain. But a frozen machine's processes, and a drill's SIGSTOP, would look healthy | only for [cuts](stall-cost-of-a-cut.md) |
| **Datagrams, echoed by a thread that does nothing else** | Losses are independent, there is no backoff, and only a safepoint or the scheduler delays an echo | chosen |

For the second observer we considered the other coordinators. But with two, of which one is in the lost rack, there is no other. File nodes are in every rack, have small heaps, and are connected to every coordinator already.
They are asked by a call and not by a datagram, since a datagram that names a target would let anybody aim them.

## The rules (`DomainDetector`)

It counts rounds of 33 ms, and has no clock. Each round probes an eighth of each rack. Once a node misses a probe, all of its machine are probed; once a rack does, all of the rack.

| rule | without it |
|---|---|
| A round counts only if most racks answered in it | A paused or cut-off coordinator blames everybody |
| After five blind rounds or more, nothing counts for as long again | The last racks to wake from a pause of everything are evicted |
| A file node and another node, or else eight nodes, fell silent within three rounds | While a file node is down, one pause of the server beside it passes for a lost machine |
| A file node elsewhere hears the coordinator, and not the rack | One bad link evicts a rack |
| No call to the rack is answered, and a node that never echoed is never blamed | A firewall that drops UDP evicts a rack |
| The limit is three times the recent silences that ended before it | An overloaded host's next, longer stall is a verdict |
| A rack that came back from a stall of 0.2 to 2 s must outlast that by the limit, for ten minutes | A flapping rack is evicted each time. One verdict in ten minutes, which we first planned, would make a real loss after a false alarm take 2 s |

Standbys run the same detector, with a list of nodes from the active coordinator. So a verdict is theirs already when they take over, and goes into their first record. They take turns half a second apart, in the order of their addresses.

## What it costs

With 8 servers, 8 file nodes, 7 catalog members and 2 coordinators idle on four cores, the probes' threads and rounds took 3.8% of one core. The whole cluster took 87%, against 80% before, in one run each.

## Gaps of healthy racks

These are from `drill false-alarms --shape tiny`, whose rack has only a server and a file node, with verdicts only counted. The machine was busy, and the cluster had four cores.

| provocation | longest gap of the rack |
|---|---|
| 119 full collections of both nodes at once | 66 ms, three times |
| A flood of writes, and a tenth of a server's packets lost, each with a second cluster on the same cores | see the next row |
| Full collections of both at once, with that flood's cluster on the same cores, so that requests waited 6 to 11 s | one of 366 ms between the two clusters, with no verdict; otherwise under 66 ms |

A safepoint stops the echoing thread too. So if all of a small rack's processes collect at the same moment for 0.2 s, it is evicted. Java alone offers no way to answer during one.

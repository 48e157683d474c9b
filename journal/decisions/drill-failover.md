# The failover table: cases that can fail

**Problem.** Chaos mixes faults at random, ends most of them within seconds, and allows 60 s. So it rarely holds a given partial fault for long
enough to matter, and it cannot say what each fault costs. The known limits on time had been found by reading. We wanted a table like that of
CockroachDB's failover tests: one role, one fault, held under load, and the longest that any request waited.
[The figures](../runs/earlier-benchmarks.md#failover) are with the benchmarks.

## What a case is

Each case starts a cluster of its own, so that no case inherits another's damage and any number can run side by side. That costs about 15 s of
each case's 45. It sends the chaos drill's traffic, injects one fault with the chaos drill's shim, and keeps sending for 20 s. Then it waits for
the last answers *with the fault still in place*. Only then does it heal the cluster, which must become whole, and check the history.

The figure is the longest wait of any one request, from when it was due. A shard that answers a trickle of requests would hide behind a
measure of outages. A server counts as wrongly evicted if its incarnation has changed and it was not the fault's victim. A fault of a disk
excuses no server, and neither does a fault that most servers share.

The shim had to learn to cut off clients. The drill's own process does not load it, so a node now treats any caller that is not a node as a
client, and drops its packets.

## Most faults cost nothing until something else dies

A standby that is cut off, or a catalog that no server reaches, does no harm while nothing happens. So a case also kills a server half a second after
the fault, and the active coordinator too if the victim is a standby. Our first table still had cases that passed for the wrong reason.

| case | first figure | why it could not fail | afterwards, on the same code |
|---|---|---|---|
| most servers cut from the catalog | 1.6 s | Nothing had been flushed, and a shard with no files opens without the catalog. Now the load runs past a flush first | 32 s |
| one server cut from the catalog | 1.4 s | the same | 14.7 s |
| a file node cut from its peers, which restart | 22 s, then 3.8 and 3.1 s | It matters only if the dead log's end must come from that node. Now it is the only node that does not restart, and alone gets the last append | 32 s |
| a rack with a slow processor | 0.5 s | Killing a server resumed every node, and the throttle then waited for them to stop | 1.0 to 13.5 s |

A figure of 32 s means that the request was answered only after the healing. We also added a second death, 10 s into the fault, because some faults
do their harm only once they have lasted: a catalog leader that hears no file nodes takes seconds to call them all dead.

## What the table found

- Most of the failures were partial partitions, which [the relay](relay.md) cured.
- **A coordinator that was cut off from the catalog** waited 5 s before it asked to be relieved, and a request waited 10.9 s. The 5 s were meant to
  outlast an election, but a standby acts on that plea only while it reaches the catalog itself. It is now 2 s.
- **Two standbys got in each other's way.** Both take over at the same moment. The loser waited 150 ms for the winner, which was still making its log, and then stepped
  over it and began again. It now waits as long as for a silent active coordinator. Half of that was enough except when a rack had just gone silent.
- **A slow server was made an heir.** With a whole rack running a tenth of the time, the coordinator took 3 s to fence a dead server, and the shards
  then needed nearly 8 s to open: a request waited 13.5 s. Nothing told the coordinator that one heir was slow, and being stopped at the same moments it could not
  have seen that. So a heartbeat now says how late its thread woke, and a server that is always late, unlike most, gets no new shards.
  That was not enough. In the next run a slow server could not keep up with what it had already, and a request waited just over 10 s. So it is also evicted after 5 s.

## What is still slow

A silent rack with both leaders takes 6 to 9 s, because its steps come one after another: 1.5 s until the standby acts, 1.5 s or more for the takeover while
storage still tries the silent file node, and then 2 s for the new coordinator's detector, which starts from nothing. Standbys that watched the servers would save the last of these.
A coordinator with a slow processor never falls silent, and was not replaced. [Now it is](../bugs/slow-coordinator-was-not-replaced.md).

The cluster is small, the load is light, and each fault has one strength: 10% loss, 300 ms for a slow disk, a tenth of a processor.

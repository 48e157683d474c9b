# A firewall that rejects took the whole cluster down

Id: K7, K22. Status: fixed.

Found by: the independent hunt at `0c425d1a`, with real processes; its twins by an independent reviewer, in virtual time.

**How it showed.** In the hunt's reproduction `RejectedLink`, a firewall answered the active coordinator's calls to the servers with a reset. The coordinator evicted every server, again each time that they joined,
and the standby never took over. A client that one server rejected never reached its shards. All our drills' partitions dropped packets, and those were borne.

**Cause.** We took a refused connection for proof that the process had gone. So the coordinator evicted at once, and the network counted the refusal as an answer and looked for no [relay](../decisions/relay.md).
Since the servers' heartbeats still arrived, the coordinator never thought itself cut off.

**Fix.**

- To `PeerPath` a refusal is now silence. It asks other nodes, and tunnels through one that reaches the peer.
- A refusal is a death only if other nodes are refused too. `Network.askOthersAbout` asks three, over connections that exist. One that reaches the address outweighs the rest.
  If none can tell, the usual limit on silence decides. A standby asks too before it takes over from a coordinator that refuses it.
- A server that the coordinator cannot call gets no shards, whatever its heartbeats say. A coordinator that cannot call most of them for three seconds resigns.

We did not choose to wait for a missed heartbeat. That would add a quarter of a second or more to the recovery from every crash, where a question to other nodes takes one round trip.

K22 was that servers which lose the catalog are not evicted if most do, and stall unless a peer relays. Eviction could help only where the coordinator both hears them and reaches the catalog, and then it can relay.
That now holds for a cut that rejects too, as `most-servers/rejected-by-catalog` in the failover table shows.

**Tests.** Three tests of rejections in `FailureDetectionTest`, and `PeerPathsTest.aPeerBehindAFirewallThatRejectsIsReachedThroughAnother`, were seen to fail without the fix.
Both forms of `RejectedLink` now hold, with no eviction. Chaos has the fault as `rejected_calls`, and the simulation as `REJECT_ONE_WAY`, so old seeds of both now draw other faults.
The failover table has twelve more cases, `rejected-by-ROLE`. All passed in one run, two at once on four cores: the longest wait was 2.2 s, and no healthy server was evicted.
Those drills reject only nodes' calls, since clients do not run under their shim.

**Cost.** A crash is believed one round trip later, or up to 125 ms later if one of the three who are asked is slow. With nobody to ask, the rules for silence decide.
On HDFS a coordinator whose servers have all died, or whose only server has, therefore evicts nobody until some server has joined it. No shard could be opened before that.
A relay now answers a ping whose target refuses it with `NOT_FOUND`.

**What remains.** A server that rejects every other node cannot be told from a dead one, and is evicted once. When it has joined again it gets no shards until it can be called.

## Attempts to break it

An independent reviewer found three twins, each with no end to the outage, and fixed them. Each has a test in `FailureDetectionTest` that was seen to fail without its fix.

| what happened | now |
|---|---|
| A server began to reject everybody during a takeover. It had never answered the new coordinator, and its heartbeats arrived, so nobody was asked about it and it kept its shards | If it has shards, others are asked after a dozen refusals, which take about a second |
| A server's firewall *dropped* all calls to it and let its own calls out. It kept its shards, and could be given more | After a dozen failed calls it gets no shards. Ten seconds later, some 23 s in all, it is evicted if it has any, no other node reaches it, and some other server can be called |
| The same firewall dropped all of a coordinator's calls to servers. It stayed active | A dozen failed calls count as no connection, so it gives way |

Also, only the placing of orphans had passed over a server that cannot be called. The balancer still moved shards to it, where they could not be opened. It no longer does,
and a server that has joined again gets no shards from the moment that its first call fails. A firewall that rejects with "no route to host" falls under the second rule.
All this ran only in the simulation (`Links.ignore`), with no real firewall.

By reading: only the coordinator and its standby take a refusal for a death. Between servers, file nodes and the catalog it is a failed call and starts the search for a relay, as the failover table's cases show.

## When most servers drop everybody's calls

That reviewer left one case. If most servers' firewalls dropped all calls, none was evicted, their shards served nobody, and the coordinators gave way to each other every quarter of a minute, for ever.

**Cause.** Eviction needed half of the servers to be in reach. And a new coordinator counted a server as in reach from its first heartbeat, before any call had been answered. So each in turn believed that it had *lost* most servers, and that another would do better.

**Fix.** A server is in reach only once it has answered, and one that never did has not been lost (`IsolationCheck`). So the first coordinator gives way, in case the fault is its own, and the second stays.
That one evicts a server which no node can call if there is any other to take its shards. If there is none, nobody is evicted.

**Tests.** In `FailureDetectionTest`, all four cases of `ifMostServersDropEverybodysCallsTheRestGetTheirShardsAndTheCoordinatorsSettle` failed before, and so did
`ifAllServersDropEverybodysCallsNobodyIsEvictedUntilOneCanTakeTheirShards`. The shards are now back within 50 s of the fault, nearly all of which is detection, after one takeover. This ran only in virtual time.

**Cost.** If a flood keeps most servers from answering any node for some 40 s, they are now evicted too. A new coordinator that alone cannot call most servers stays, and depends on [the relay](../decisions/relay.md).

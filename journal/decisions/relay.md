# Finding another way to a peer

## The problem

Networks fail partly: a switch or a firewall rule can part a client from one server, or the servers from the catalog, while everybody else reaches both. Nobody is dead, so
failure detection has nothing to say, and the wait lasts as long as the cut does. [An earlier review](liveness-one-link-at-a-time.md) had cured such cuts one at a time and left four.
`./refloat drill failover` then measured them: eight cases waited until the cut was healed (over 31 s), and a ninth for 22 s.

## Options

| option | why not |
|---|---|
| A rule for each pair of roles: evict a server on a client's word, have a standby refuse to take over, and so on | That is how we got here. Each rule has its own timer and its own way of being wrong, and one client with a bad cable could evict the whole cluster. |
| A proxy for single calls | The relay would have to hold whole messages of up to 24 MB. It would also call with a node's certificate on behalf of a client, so it would have to enforce roles and pass on who is asking. |
| Routing that all nodes agree on, as in Nifty (OSDI 2020) | It needs every node to probe every other: 1,200 nodes make 1.4 million pairs. |
| **A tunnel for the whole connection, through one peer, found by trying** | Chosen. The relay copies bytes in chunks of 32 KB, and TLS runs inside from end to end. Nothing above the network layer knows of it. |

## How it works (`protocol/paths`)

1. A connection on which a call is open and nothing has come back for half a second gets a ping. A busy connection therefore needs none.
2. After a second of silence, the caller asks three of its other peers, over the connections that it has, whether the silent one answers *them* within half a second. It asks again at growing intervals, of 8 s at most.
   If one says yes, it tries a tunnel through that one, and a new direct connection.
3. The first way on which the peer answers two pings, while the old connection has stayed silent, replaces it. The calls that were open fail as on any broken connection, and are sent again.
   A peer that is dead, paused or overloaded is silent on every way alike, so nothing changes for it.
4. Once a direct connection has answered for ten seconds without a break, it replaces the tunnel.

Two rules keep it safe. A refused connection is [a sign that a process is dead](../bugs/rejecting-firewall-took-the-cluster-down.md), and a tunnel that fails must never look like one, so its failures lose their cause. And a relay connects a caller only to
an address that has just answered the relay's own ping as a member of its cluster, so it cannot be used to reach anything else on the network.

`refloat_peers_relayed` tells the operator that the network needs mending.

## What it does not do

It takes one hop, through a peer that the caller has already talked to, or [a server that has called it](../bugs/file-nodes-found-no-relay-to-the-catalog.md). A client that can reach no node at all, or a node that is cut off from everybody, is simply cut off.

## A first version that made starvation worse

The first version asked nobody. After a second of silence it simply tried a new connection and three tunnels, and we reasoned that a busy peer would be silent on those too, so that nothing would change.
But the trying is itself work: four handshakes for the peer that is already short of time, from every node that waits for it. With sixteen nodes on two cores, chaos failed four runs of four. In one, a single
catalog member was restarted, and the catalog then had no usable leader for 44 s. It was the very fault that we were removing elsewhere, overload that sustains itself.

Two things changed. A search now costs only three small calls until somebody vouches for the peer. And it begins only after twice as long as answers have lately taken, from this peer or from any two others, though within 3 s.
We first made that four times, and up to 8 s. A cluster that had just started was then still so patient that two cuts in `drill failover` took over 9 s.

## What we had not expected

The new direct connection was an afterthought, and is useful by itself. After a cut of a minute has healed, TCP may wait many more seconds before it next retransmits. Before, only gRPC's keep-alive ended that, after 20 s.

# Clients share a port and its threads with nodes

Id: K29. Status: open.

Found by: the independent hunt at `0c425d1a`, among the weaknesses that the journal had recorded.

K29 had three parts.

**Calls that waited at the catalog had no bound. That is fixed.** Each had a thread, which lived on after its caller had left. `Routes.addBlocking` now allows 8,192 for each method, and refuses more with `UNAVAILABLE`.
So a monitor's flood of one method takes no room from another. `RoutesTest` shows it.

**Callers that never read can hold up other large reads on a server. That is partly fixed**, and has [a page of its own](bug-unread-replies-hold-up-large-reads.md).

**A port's network threads served clients and nodes alike. That is fixed with TLS, and open without it.** Their allowances of memory were apart, but time on those threads was not shared out, so a heartbeat waited behind clients' requests.
Now a connection whose certificate is not a node's moves to other threads as soon as its handshake has ended (`ClientHandover`). Nodes' connections stay where they are, with the handshakes, which [have a budget](bug-strangers-handshakes-starved-nodes.md).
`ClientThreadsTest` was seen to fail without that.

The cost is a second set of network threads on a node that has clients, and one more change of thread for a client's write. We did not measure speed. A gateway has a node's certificate, so what it passes on counts as a node's work.

Without TLS nothing tells a client's connection from a node's, and the only cure is a second port on each node, which we did not attempt. `SharedPortTest` shows that case, and is marked as a known bug.

## What a user sees

On a cluster without TLS, heartbeats are slower while clients flood a coordinator or a server. Nothing is lost. Use TLS, or stop the flood.

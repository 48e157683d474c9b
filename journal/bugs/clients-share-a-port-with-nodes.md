# Clients share a port and its threads with nodes

Id: K29. Status: fixed.

Found by: the independent hunt at `0c425d1a`, among the weaknesses that the journal had recorded.

K29 had three parts.

**Calls that waited at the catalog had no bound. That is fixed.** Each had a thread, which lived on after its caller had left. `Routes.addBlocking` now allows 8,192 for each method, and refuses more with `UNAVAILABLE`.
So a monitor's flood of one method takes no room from another. `RoutesTest` shows it.

**Callers that never read can hold up other large reads on a server. That is fixed**, and has [a page of its own](unread-replies-hold-up-large-reads.md).

**A port's network threads served clients and nodes alike. That is fixed.** Their allowances of memory were apart, but time on those threads was not shared out, so a heartbeat waited behind clients' requests.
At first a connection whose certificate is not a node's moved to other threads as soon as its handshake has ended (`ConnectionHandover`). Nodes' connections stayed where they were, with the handshakes, which [have a budget](strangers-handshakes-starved-nodes.md).
`ClientThreadsTest` was seen to fail without that.

The cost is a second set of network threads on a node that has clients, and one more change of thread for a client's write. We did not measure speed. A gateway has a node's certificate, so what it passes on counts as a node's work.

## Without TLS, and in a storm of connections

We had written that without TLS only a second port could tell clients from nodes. That is true against an attacker, but the users' case is thousands of honest clients. Reading the code for it, we found two more faults.
A coordinator had no threads for its port at all, so clients shared them with its appends to the procedure log. And a successful handshake was not counted against the budget, so a storm of honest ones ran unchecked on the nodes' threads.

A node now marks its connections by a setting in their first bytes (`NodeMark`). A port accepts on a third set of threads, which do the handshakes, and then moves each connection to the nodes' threads or the clients'.
Every coordinator does so, and so does a server with more than two processors.

| option | why not |
|---|---|
| A second port | Every deployment, firewall and relay would change |
| Decide by the first call's headers | gRPC has bound the connection to its thread by then |
| Refuse new connections in a storm | A second try costs more than finishing the first. What is dear is the map that follows, so [that is what is shed](../decisions/maps-for-thousands.md) |

A node of an older build counts as a client during an upgrade, which is no worse than before.

**Test.** `SharedPortTest` was this bug's expected failure, and passes unchanged.

# Clients share a port and its threads with nodes

Id: K29. Status: open.

K29 had three parts.

**Calls that waited at the catalog had no bound. That is fixed.** Each had a thread, which lived on after its caller had left. `Routes.addBlocking` now allows 8,192 for each method, and refuses more with `UNAVAILABLE`.
So a monitor's flood of one method takes no room from another. `RoutesTest` shows it.

**Callers that never read can hold up other large reads on a server, ten seconds at a time. That is open.** Their replies are now dropped, oldest first, once they fill [their share of the buffers](bug-buffers-had-no-budget.md).
But a server's own budget for reads may be full before that, and it frees an unread reply only after ten seconds. It has [a page of its own](bug-unread-replies-hold-up-large-reads.md).

**A port's network threads serve clients and nodes alike. That is open.** Their allowances of memory are apart, and strangers' handshakes have a budget, but time on those threads is not shared out.
A cure needs a second port on each node, or to move a connection to other threads once its role is known. We did not attempt either. `SharedPortTest` keeps every thread busy for a client, sees a heartbeat wait, and is marked as a known bug.

## What a user sees

While clients with valid certificates flood a coordinator or a server, heartbeats and other clients' requests are slower. Reads of megabytes can wait ten seconds at a time behind callers who never take their replies.
Nothing is lost; stop the flood, or keep its machines away with a firewall.

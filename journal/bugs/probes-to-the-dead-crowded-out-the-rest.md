# Probes to dead machines crowded out those to live ones

Id: AS10. Status: fixed.

Found by: an independent check of what the code assumes of Linux, at `67bf8071`.

## How it showed

With Linux's usual cap on a socket's buffer, and 200 dead nodes in the prober's subnet, a live node echoed 125 probes of 300. With 80 dead ones it echoed all.

## The cause

The kernel keeps a datagram while it asks for its target's hardware address, and charges it to the socket. Every absent node was probed twice a second, through the one socket.

## The fix

Only 20 absent nodes are probed each time, in turn. A second socket would need a second port in operators' firewalls.

The cost: with 400 absent nodes, one that comes back is covered by the quick detector up to 11 s later.

## The test

`AbsentNodesTest` counts the probes in 3 s, which were 2,000 without the fix. The trial with a real kernel was not repeated.

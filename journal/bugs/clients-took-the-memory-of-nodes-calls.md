# Clients' requests could take all the memory for nodes' calls

Id: RD21. Status: fixed.

Found by: an independent test of the guards at `67bf8071`, as a lead. A test then showed it.

**How it showed.** With a port's memory for requests full of clients', a heartbeat of 2,000 shards was refused. It was not seen on real processes.

**Cause.** Clients' reads, writes and operations shared one budget with the calls of nodes.

**Fix.** Nodes have a thirty-second of the heap to themselves, and share the rest as before. A whole second budget would let two of the largest requests in at once, which a heap of 256 MB does not bear. [Held questions](held-questions-filled-the-coordinator.md) had been set apart already.

**Tests.** `RequestScreenTest.clientsWhoFillThePortsMemory…` failed without the fix.

**Cost.** Requests may take that much more of the heap.

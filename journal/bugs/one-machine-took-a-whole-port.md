# One machine could take a whole port from the others

Id: N42, N43, N37. Status: N43 is open.

Found by: reviews of earlier fixes, by reading.

**How it showed, and the cause.** A port bounds its connections, streams and bytes, but made room at the cost of the oldest or the largest single connection. So a machine with many small connections had another's busy one closed (N43).
One that kept sending megabytes had others' unfinished requests reset (N42). And with a heap of 800 MB or more, clients that filled every share left a server's log 81 MB of buffers, where it can need 96 (N37).

**Fix.** `ConnectionLimit` chooses the machine that has the most, and then one of its connections. `HeldBytes` does the same among messages, unless one has been held for over 5 s. Without that exception, three silent machines could have kept out a larger request for minutes.
Clients' unread replies get a quarter of the buffers and not a third, which leaves the log 131 MB of the usual 600.

**Tests.** The two tests of machines in `ConnectionLimitTest`, `HeldBytesTest.aMachineThatFloodsLosesItsOwnMessagesAndNotTheOldest` and `BufferSharesTest` were seen to fail without the fixes.
The last only adds up the shares. Nobody has staged a port with all of them full.
Six attacks of `drill hostile --seed 26` that fill a port passed on heaps of 256 MB, once with TLS and once without, and no server was evicted. All of those callers were on one machine.

**Cost.** Callers behind one address share one machine's part. A large server holds 150 MB of unread replies, and not 200.

A caller that had its bulky requests refused on purpose kept others' out for a third of the time (N42). [A queue](large-writes-had-no-queue.md) has ended that.

## What is open

- N43: a machine's own programs can crowd each other out. A certificate would tell some apart, but a connection must be counted before its handshake. `ConnectionLimitTest` has the expected failure.
- A storm of bare TCP connections costs a node the accepting of them. Only a firewall can spare it that, so there is no test that a fix could pass.

N43 also named waiting reads at the catalog, and queued creations of tables. Both have bounds, which `RoutesTest` and the coordinator's `ExcessTest.creationsOfLargeTablesDoNotPileUpEither` show.

A gateway whose heap is full ends, as every node does, and that is a crash like any other. Its calls [have a bound](../decisions/gateway-bounds.md), and no request is known that fills it.

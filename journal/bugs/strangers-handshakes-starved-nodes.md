# A stranger's handshakes took a node's processor and memory

Id: R1, X6. Status: fixed.

Found by: the independent hunt at `0c425d1a`.

**How it showed.** With no certificate, the hunt's reproduction `HelloFlood` sent the coordinators one recorded first TLS message again and again, and a dead server's shard stayed offline for over 70 s.
`HalfHellos` left 8,000 long first messages unfinished, and a server took 1.3 GB beside its heap.

**Cause.** Handshakes are computed on the threads that carry heartbeats and requests, and nothing bounded their work or their size.

**Fix.** Until a handshake has succeeded, its bytes pass a `HandshakeGate`, on gRPC and HTTP ports alike. It allows 32 KB and 10 s. Each step is charged the time that it took to the port's `HandshakeBudget`, which gains a quarter of one processor.
A handshake that succeeds gets its time back, so honest crowds are not held to that. When the budget is spent, connections wait unread, and gRPC's have no TLS state yet. Machines take turns, so a stranger delays only callers at its own address.
Charging time rather than allowing only cheap curves also covers costly certificates, and the JDK's own TLS.

When a port has too many connections, those that never made a call go first. An HTTP port closes the oldest of the machine that has the most, where it closed the oldest of all.

**Tests.** `HandshakeFloodTest` and `HttpPortTest.aMachineThatKeepsConnectingPushesOnlyItsOwnConnectionsOut` were seen to fail without the fix. `HandshakeGateTest` shows the limits on size and time.
`HelloFlood` now holds, and in `HalfHellos` the server grows by 99 MB.

**Cost.** A chain of certificates of about 30 KB or more is refused. A flood of bare TCP connections still costs a node the accepting of them, which only a firewall can spare it.

## Attempts to break it

An independent reviewer found that **the budget locked out an honest crowd**, and fixed it. Machines took turns in one queue, so no handshake reached its second step, and earned its time back, until every machine had had its first.
With enough machines that took over 10 s, so nearly all were closed and came again. Tests from one address could not show it. First steps and later steps now take turns. `HandshakeBudgetTest` was seen to fail without that.

We had each caller connect from an address of its own, all at once, with native TLS. The callers and the port shared three overloaded cores, and each case ran once.

| machines | before | after |
|---|---|---|
| 600 | a tenth were in after 2.1 s, all after 2.8 s | a tenth after 0.7 s, all after 2.7 s |
| 3,000 | 36 got in within 30 s | all after 9.3 s |

# An expired certificate still got in

Id: X5, and the part of K28 about open connections. Status: fixed.

Found by: the independent hunt at `0c425d1a`.

**How it showed.** In the hunt's reproduction `ExpiredCertificate`, an admin connected 20 s after her certificate had expired, and dropped a table.
A connection that was open already went on for as long as its caller liked. Expiry was then the only way to shut one person out.

**Cause.** TLS looks at a certificate's dates only in a full handshake. It does not when an earlier session is resumed, and never again on an open connection.

**Fix.** `CertificateExpiry` stands on every TLS connection: on the ports of nodes and gateways, on HTTP ports with the console, and at the calling end too. After any handshake, full or resumed, it notes the
earliest expiry in both chains, and closes the connection then, with all its calls and streams. A tunnel is a stream on such a connection, and has another inside it. `CertificateHolder.peerOf` also gives an expired certificate no role.

That alone would break the calls of those who have renewed, since a connection keeps the certificate that it began with. So a gRPC port gives notice (HTTP/2's GOAWAY) five to ten minutes before the end,
or in the last half of a shorter time, and again on each new connection that would end as soon. Open calls finish, and new ones use a new connection. The client library used to read its files only at the start, and now reads them again
when it connects in the last ten minutes of its certificate ([since then](new-authority-cut-off-clients.md), whenever it connects).

The wall clock is read once for each connection, and the rest is timed by the monotonic clock. We chose that over a check at each call, with which a clock that jumps ahead would cut a node off at once.
So a connection that is made while the node's clock is behind ends late by as much.

**Tests.** `CertificateExpiryTest`, for the caller's certificate and for the node's. Its test of expiry was seen to fail without the fix. `ExpiredCertificate` now holds.
We also ran a real cluster whose certificates all lasted 45 s, and renewed them after 9 s. Of 23,754 writes until 12 s after the old expiry none failed, none near it took over 150 ms, and no node was evicted or replaced.

**Cost.** A node or client that does not renew now loses its connections at expiry. Calls that are still open on the old connection then, such as a log's stream of appends, break and are made again.
gRPC may turn back, unsent, a call that begins in the very instant of the notice. Our client sends it again.

## Attempts to break it

An independent reviewer found one fault, and fixed it.

**The notice could cut a node off from a peer that it reached through a relay.** A tunnel carries one connection, so after the notice no new call could pass. A busy stream on the old connection, such as a log's appends,
still showed signs of life, so no other way was sought until the certificate expired, up to ten minutes later. A tunnel now closes as soon as its connection takes no more calls, and another is found.
That breaks its open calls once. `PeerPathsTest.aBusyStreamDoesNotKeepATunnelInUseAfterThePeerHasAskedForANewConnection` got no answer for a minute without the fix.

`CertificateExpiryTest` has our own client at the calling end, which hangs up by itself, and the JDK's TLS. `ExpiryOnEveryPortTest` now has a caller who does not hang up, and the native TLS that nodes use.
An open stream on a gateway's kind of port and an idle HTTP connection both end at expiry, and the same HTTP client gets no page afterwards. A tunnel is such a stream, and `CertificateExpiryTest.expiryEndsAConnectionInsideARelaysTunnel` shows that the connection inside one ends too.

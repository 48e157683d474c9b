# A running client stayed connected to a node that had been revoked

Id: L7. Status: fixed.

Found by: a review, by reading.

**How it showed.** With a node's name added to `revoked.txt` in a client's folder, a call on a connection that was already open still waited for that node a minute later. Whoever had stolen the node's key could have gone on answering that client.

**Cause.** Only nodes watched their files. A client read them when it made a new connection, which one with a steady cluster never does.

**Fix.** While a client has connections, one of them reads the files every 2.5 s, and the connections to revoked holders are closed as they are on a node.

**Test.** `MutualTlsTest.aClientEndsTheConnectionThatItHasToANodeThatIsRevokedLater` fails without the fix.

**Cost.** A client with TLS reads its four small files that often, on a thread of the network.

# One certificate could not be revoked

Id: K28, N44. Status: K28 is fixed. N44 is fixed but for the keys of nodes.

Found by: a review, by reading.

K28 had three parts. Open connections outlived their certificates, which was [fixed earlier](expired-certificates-got-in.md).
Without TLS anybody may call the methods that nodes use. That cannot be cured, since there is then nothing to tell callers apart by, and a node listens beyond loopback without TLS only if it is given `--insecure`.

**How the third showed.** A stolen certificate went on working until it expired, by default for two years, unless the whole authority was replaced.

**Cause.** Nodes knew only the authority, so every certificate that it had signed was good.

**Fix.** A folder of credentials may hold `revoked.txt`, with a holder's name on each line. It reaches a node as a renewed certificate does, and is taken up within 5 s.
`Revocation` then closes that holder's open connections, and each new or resumed one before anything on it is read. That goes for every port, and for the connections that the process makes itself.
A node refuses a list that has its own name, since nodes often share one and would all shut each other out.

We revoke names, and not single certificates. That needs no command, works with anybody's authority, and covers the holder's earlier certificates, of which the operator may have no copy.
Issuing a certificate again does not revoke the old one: that is how one is renewed, and the old one must work until the new one has been copied.

**Tests.** `MutualTlsTest.aRevokedHolderIsShutOutBeforeItsCertificateExpiresAndNobodyElseIs` and `aCallerSendsNothingToARevokedNode` were seen to fail without the fix.
They replace a known bug's test, which expected the issuing alone to shut the old certificate out.

**Cost.** A revoked holder needs a new name. Each node logs the list when it changes.

## A node that lacked the list let the holder in (N44)

The operator had to copy the file to every machine, and nothing told of one that was missed. We had stated that as a limit, since with a list that nodes pass on, one stolen node's key could revoke everybody. A reading of the manual at `4aec7cd4` listed it as a bug.

**Fix.** Each second a node with TLS trades the names that it knows with one of the nodes that it calls anyway (`RevocationExchange`). So they reach every role, a gateway too, with no coordinator.
A name that was only heard is believed for two minutes, and only a node that has it in its own file renews that. So there is nothing to store or to number, and a name that is taken out of every file gets in again.

A heard name never shuts out a node. A stolen node's key can thus keep clients out, which it could do anyway by fencing every log, but it cannot keep the operator from replacing it.

**Not built.** A list that the authority has signed would cover nodes too. It needs a new command, and the authority's key at each revocation, which an operator with another's authority does not have.

**Tests.** `MutualTlsTest.aHolderThatOneNodeHasRevokedGetsInAtNoOther` has both directions, and `HeardRevocationsTest` the lapse. The test's earlier form, in which the two nodes had only called each other, was an expected failure before the fix. On a real cluster of ten nodes of all roles, an eleventh was started with a list. All ten had logged the name 2.5 s later, and its holder got no answer.

**Cost.** One small call a second from each node with TLS. To let a name in again takes two minutes after the last file has lost it.

**What is open.** A node's key must still be revoked in every folder. `MutualTlsTest.aNodeThatOneNodeHasRevokedGetsInAtNoOther` is the expected failure.
And a node without the file lets a revoked holder in for the first seconds after its start, or after two minutes with no word from any node that has it.

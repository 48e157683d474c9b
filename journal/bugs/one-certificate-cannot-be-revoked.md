# One certificate could not be revoked

Id: K28, N44. Status: K28 is fixed. N44 is stated in the manual, not fixed.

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

**Cost.** A revoked holder needs a new name. The operator must copy the file to every machine, and a node that lacks it still lets the holder in. Each node logs the list when it changes.

**What is left (N44).** Nodes do not pass the list on, as `MutualTlsTest.aNodeTakesNoListOfRevokedHoldersFromAnother` shows. If they took it from each other, one stolen node's certificate could revoke everybody.
So the list would have to be signed by the authority and numbered, as a CRL is. That was not built.

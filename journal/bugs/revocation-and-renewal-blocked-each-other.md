# Revocation and renewal blocked each other

Id: GU6, GU7. Status: fixed.

Found by: an independent test of roles and limits at `67bf8071`.

**How it showed.** While a node's folder had a new certificate without its key, or `revoked.txt` also named the nodes, a revoked admin could still purge a table. And one bad line in that list kept a renewed certificate from being used, so the cluster stopped when the old one expired.

**Cause.** `TlsCredentials.renew` read all four files as one, and gave up at the first complaint.

**Fix.** The certificate and the list are taken up apart, each with a complaint of its own. A list that cannot be read lets nobody back in. Of one that names the process itself, only that name is left out. `refloat_credentials_trouble` shows either complaint, and `RefloatCredentialsNotTakenUp` fires after two minutes.
A process still does not start with a bad list, since it has no earlier one to go by.

**Tests.** `TypedCredentialsTest.aHolderIsRevokedThoughAnotherFileIsDamaged`, `aListThatNamesTheNodeItselfStillShutsOutTheOthers` and `aCertificateIsRenewedThoughTheListIsBad` were seen to fail.

**Cost.** None that we know of.

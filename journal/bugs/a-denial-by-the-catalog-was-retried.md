# A denial by the catalog was retried

Id: GU10. Status: fixed.

Found by: an independent test of roles and limits at `67bf8071`.

**How it showed.** A command that the role forbade took 10 or 30 s, and then blamed a missing leader.

**Cause.** `CatalogClient` took every failure but a malformed request for a reason to look for another leader.

**Fix.** A denial is final too. A member of another cluster reaches the caller as `UNAVAILABLE`, and is still passed over.

**Test.** `SecureClusterTest.aCommandThatTheCatalogForbidsIsNotBlamedOnAMissingLeader` was seen to fail.

**Cost.** None that we know of.

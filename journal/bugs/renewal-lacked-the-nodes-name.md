# A renewal that no peer would accept was taken up

Id: RD22. Status: fixed.

Found by: an independent test of the guards at `67bf8071`, as a lead. A test then showed it.

**How it showed.** A running node took up a soundly signed certificate without the name `refloat-node`, which all its callers require.

**Cause.** A renewal was checked for its signature, dates and role, and not for what a handshake asks of it.

**Fix.** It must keep that name, and the usages for calling and serving, if the old certificate has them. Otherwise the old one serves on, and the alert for credentials is raised. A start is not held to this, since a gateway whose callers check its own name works without.

**Tests.** Two cases of `TypedCredentialsTest.aRenewalIsTakenUpOnlyIf…` failed without the fix.

**Cost.** To drop the name on purpose takes a restart.

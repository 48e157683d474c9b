# An idle gateway missed an upgrade

Id: CN20. Status: fixed.

Found by: [an independent reading of the fixes](../runs/testers-at-version-10.md), as a lead. An independent test of the clients at `99824313` then lost a row by it, also through a gateway that was still starting.

**How it showed.** In virtual time, a gateway that had sent no row since version 10 was finalized submitted a drop without attendance. That could be begun long after the gateway had died.
One that had last heard of version 8 refused every idempotency token, and would have done so for as long as it got no other reads or writes.

**Cause.** After its start a gateway learned the version only from servers' replies. Operations and refused tokens reach no server.

**Fix.** `FreshVersion` asks the coordinator before a call does without something that a later version has. That covers attendance, the ids of an alteration, restores and tokens.
A server also gives the version when it refuses a write for lack of a reading of its clock, as it does an idle gateway's first. To poll would have left a window.

**Tests.** `AbandonedAttemptTest.aGatewayThatWasIdleThroughAnUpgradeAttendsItsNextOperation` and `andTakesItsNextIdempotencyToken` were seen to fail.

**Cost.** One more call to the coordinator for each of those, until the upgrade is finalized.

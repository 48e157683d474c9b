# A `CreateTable` that lost a race ended `ABORTED`

Id: GW15. Status: fixed.

Found by: an independent test of the gateway at `67bf8071`, with real processes.

**How it showed.** Of 100 calls that lost a race for one name, 54 ended `ABORTED`, where programs expect `ALREADY_EXISTS`.

**Cause.** Creations that arrive together are all accepted. All but one are then rolled back, and every rollback had the same code.

**Fix.** After a rollback the gateway looks whether the table exists. For a family, the manual promises `ABORTED`.

**Test.** `NamesakeTest.thoseWhoLoseARaceToCreateATableAreToldThatItExists`, seen to fail.

**Cost.** None.

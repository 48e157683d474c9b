# A backup that waited for its turn was not found

Id: GW16. Status: fixed.

Found by: an independent test of the clients at `2e3b458a`, as a lead.

**How it showed.** `CreateBackup` answered with an unfinished operation, and `GetBackup` then said `NOT_FOUND`.

**Cause.** A snapshot has no record until its operation has its locks.

**Fix.** The gateway also looks among the live operations, and shows such a backup as `CREATING`, in lists too. To delete or restore it is `FAILED_PRECONDITION`. Its `expire_time` is shown only once it has begun.

**Test.** `BackupsTest.oneThatWaitsIsShownAsBeingCreated` was seen to fail without the fix.

**Cost.** A list of backups, and a look for one that has no record, also fetch the live operations.

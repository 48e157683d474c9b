# A backup held its table for as long as it copied

Id: BK14, N51. Status: fixed.

Found by: an independent test of backups at `67bf8071`.

**How it showed.** An alteration waited for a long backup, and the table's splits and moves waited behind that. A drain was rolled back, and so would the alteration have been after ten minutes.

**Cause.** The engine could release locks only at a procedure's end, though the copy needs only the snapshot.

**Fix.** `Step.keepOnly` lets go of the others, and is recorded as a second `Started`. Each backup's snapshot now has a name of its own.
With one name for each table, a second backup would have waited for the first while it barred the table, which is the same convoy.
Letting later operations pass it was rejected: a drop could then overtake the backup that was meant to precede it.

**Test.** `BackupTest.anAlterThatWaitsForABackupHoldsUpNoSplit` failed before. `LockingTest` checks that released locks stay so after a restart.

**Cost.** It needs cluster version 9. Two backups of one table now copy side by side, and may both copy a file that the second would have shared.

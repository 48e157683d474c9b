# An alter that waits for a backup holds up its table's splits and moves

Id: BK14 (N51, DR5). Status: [fixed later](backup-held-its-table.md).

Found by: an independent test of backups at `67bf8071`.

**How it showed.** A family was added during a long backup. A later split stayed queued, and a drain was rolled back at its deadline.

**Cause.** A backup holds its table for the whole copy, although only its snapshot needs it, and nobody may pass the alter that waits.

**Fix and cost.** A backup now holds only its snapshot while it copies. That had to wait until the engine could release a lock early, and [the later page](backup-held-its-table.md) has the cost.

**Test.** `BackupTest.anAlterThatWaitsForABackupHoldsUpNoSplit` was an expected failure until then.

# One broken object failed every later backup

Id: TN2, TN4. Status: fixed.

Found by: [an independent test](../runs/independent-test-of-manifests.md) of [sharing by ETag](../decisions/later-backups.md).

| id | how it showed | cause | fix |
|---|---|---|---|
| TN2 | The place answered 500 for one file of the last backup. The next backup failed, and so would all after it, since they share with the same one | The request for the ETag stood outside [the rule](complete-backup-could-not-be-restored.md) that a file is copied again whatever is wrong with it | Any failure to prove a file has it copied. If the whole place is away, the copy fails and is tried again |
| TN4 | A backup was rolled back when its snapshot's manifest could not be read for a moment | A failure before the header is taken for a wrong place, and gets no second try. Manifests are read before it | A failure of the cluster's own storage is tried again at any stage |

**Tests.** `RepositoryContract.aFileForWhichThePlaceOnlyHasErrorsIsCopiedAgain` and `BackupLimitsTest.aBackupWaitsForItsSnapshotsManifestAsItDoesForAFile` failed without their fixes.

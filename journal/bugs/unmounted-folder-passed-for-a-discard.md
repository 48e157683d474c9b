# A backup that failed in an unmounted folder kept its name

Id: OT6. Status: fixed.

Found by: an independent test of the operator's tools at `3267f43f`, which tried to break the fixes of backups and commands on real processes.

## What a user saw

Once the folder was back, the backup was listed as unfinished, its name was taken, and no prune ran.

## Cause

To delete what is not there succeeds, so the rollback thought that it had removed the header.

## Fix

A backup that had begun is discarded again and again, for about a day, until its header has been seen. The rollback waits only for the first answer.

## Tests

The simulated `BackupTest.aBackupThatFailsWhileItsFolderIsAwayFreesItsNameOnceThatIsBack` was seen to fail without the fix.

## Cost

If somebody else has removed the header, the coordinator makes 300 needless tries in a day.

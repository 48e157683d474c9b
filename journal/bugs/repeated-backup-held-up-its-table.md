# A backup that was given again held up its table

Id: OT11. Status: fixed.

Found by: an independent test of the operator's tools at `2e3b458a`, on real processes.

## What a user saw

`backup create` was interrupted and given again. An alter and a split of the table then waited for the first backup's whole copy.

## Cause

The second waited for the lock of the first's snapshot, with its request for the table's lock in the queue.

## Fix

It is refused on arrival, as a second snapshot of one name is. It would have been refused in the end anyway. Before cluster version 9 a backup keeps its table's lock, and all backups of a table share one snapshot's name, so those still queue.

## Tests

`BackupLimitsTest.aBackupThatIsGivenAgainIsRefusedAndHoldsUpNothing` was seen to fail without the fix.

## Cost

A backup that is given again while the first is being rolled back is refused too.

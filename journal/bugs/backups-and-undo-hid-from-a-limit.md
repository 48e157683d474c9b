# Slow backups and undo held data past a limit on space

Id: NL5. Status: fixed.

Found by: an independent test of tenants' limits, on real processes, before they were released. The case of undo was found by reading.

## What a user saw

An owner with a limit of 10 MB loaded 8 MB, began a backup at 1 KiB/s, purged the table, and repeated that. The backups' snapshots held 40 MB, and `limit list` said 156 bytes.

## Cause

A backup's snapshot was left out as short-lived, but the owner chooses how long it lives. Undo was left out since it gave way on full disks, which it [no longer does](promised-undo-gave-way.md).

## Fix

`SnapshotSpace` counts the snapshot of a backup that an owner submitted. An admin's or a schedule's stays free, or a compaction amid it would stop a tenant's writes for something that the tenant cannot cancel.
Undo counts by what it alone keeps past three times the limit. To count all of it would mean that no plain deletion makes room. To refuse deletions by the listed sizes would count a file once for each range delete.

## Cost

A tenant that writes and deletes over three times its limit in a day must purge, or delete its undo. Edits that an undo keeps only in a log are not counted.

## Tests

Seen to fail without the fix: in `OwnerShareTest`, `soDoesOneOfItsOwnSlowBackupButNotOfAnAdmins` and `itsUndoCountsOnlyPastThreeTimesItsLimit`.

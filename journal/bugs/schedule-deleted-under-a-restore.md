# A schedule deleted a backup whose restore was waiting

Ids: BK28 to BK30. Status: fixed, before any release had schedules.

Found by: [two restores that did not complete](../runs/promises-at-version-13.md#not-tried), and then by reading [the six earlier fixes](schedule-deleted-what-was-needed.md) in order to break them. Each case failed a test on the old code.

| id | how it showed | cause | fix |
|---|---|---|---|
| BK28 | A restore was accepted and then failed, and its backup was gone. It had waited behind four others, or had begun while old backups were being deleted | Retention knew only of restores that had read their manifest, and only as its upkeep began | It asks the core just before each deletion, which looks at every live restore, queued or not |
| BK29 | A folder was away for one listing, and the last backup of a dropped table went. With a second gap, a complete backup could pass for an abandoned one | A place that is away looks empty. The index was listed afterwards and showed the backup, but not its mark or its manifest | Only a backup whose header was listed may go. The mark and the manifest lie beside that |
| BK30 | After the time of day had run ahead, an old backup still counted as the newest, if the table also had a later one by hand | The proof that names have gone back is a base with a later name, and the one by hand was always the base | A schedule's backup takes another such for its base, if there is one |

## How retention learns of a restore

| option | verdict |
|---|---|
| The backup's name in the transfer's record | A new stored format, and an operation that waits for its locks has no such record |
| A shared lock on the name | Locks are stored, and one that is queued holds none |
| A mark in the place | It would cover other clusters. But a restore needs only to read there today, and a crash leaves the mark behind |
| **Ask the core before each deletion** | Chosen. It stores nothing, and costs one turn of the core. The answer comes only once the log has shown that this coordinator is still active, so a deposed one stops |

A restore that is submitted after that answer is too late, and fails. A prune deletes no file of a backup that has its manifest, so it needed no change.

## What is left

- Another cluster's restore is not seen. It fails if its backup expires, and never gives a part of a table. Remove the schedule first if the old cluster still runs.
- A coordinator that is paused between the answer and the deletion still deletes that one backup when it wakes.
- If an undropped table's later backups all fail and are discarded, the mark of its drop counts again. The restore then names the table as dropped. This was only read.

We found no way to break the fixes of BK21 and BK26.

Tests: `BackupScheduleTest.aBackupDoesNotExpireWhileItsRestoreWaitsForItsTurnEvenThroughATakeover`, and three in `ScheduledBackupsTest`. One of those has the place away for each choice of up to five among its first eight requests.

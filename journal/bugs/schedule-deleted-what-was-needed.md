# A schedule deleted, or did not restore, backups that were needed

Ids: BK21 to BK26. Status: fixed, before any release had schedules.

Found by: [an independent test of schedules](../runs/independent-test-of-schedules.md), by reading. Each case then failed a test on the old code.

| id | how it showed | cause | fix |
|---|---|---|---|
| BK21 | A hand-made backup such as `daily.20260101T000000Z.t` was deleted by a later schedule `daily` | Ownership went by the name, which only version 13 reserves. A job in `cron` might well choose it | The header must be of version 13 too |
| BK22 | After the time of day had run ahead once, a restore took that old backup for ever, and every later one expired behind it | Names rise only while the cluster remembers the last. `remove` and `set`, another place, or a drop and its undo forget it | See below |
| BK23 | A dropped table's last backup went as soon as a new table of that name had one | Backups were grouped by the table's name | One with the mark of a drop never expires |
| BK24 | A table whose drop had been undone was left out of a restore until its next backup was complete, which can take days. A table with no complete backup was left out with the exit code 0 | The mark stayed. Such a table was only one more line | Any later attempt cancels the mark. The command fails, and names the tables |
| BK25 | The oldest backup expired while it was being restored, which is just when somebody needs it | Retention knew nothing of restores | It spares every attempt that a transfer of its cluster has. That also covers a backup which outlives `remove` and `set` |
| BK26 | A takeover, or one failed request, amid a deletion stopped all pruning in that place until somebody deleted the rest by hand | The entry in the index went last. Alone it does not say whose it is, and may be all that shows of a mislaid backup | A scheduled backup's header goes last. What is left then looks abandoned, and goes the next time |

## The order of a table's backups

| option | verdict |
|---|---|
| Always by the engine's clock | Wrong if the cluster's disks have gone back in time, where names are right |
| Remember the last name for ever | More state, and one wrong day would stay in every later name |
| **By name, unless a backup is named no later than its base** | Chosen. A base was complete first, so that proves that names went back. The engine's clock then decides |

The backup from the future stays until its time has come or somebody deletes it, and later ones take it for their base, so they share less.

## Two more ways, with `--table` (NO1, NO2)

An independent test of the operator's tools at `482bd396` found that BK23 and BK24 were cured only for `--all`. There a dropped table leaves the schedule and joins it again, and both cures hung on that. A chosen table never leaves.

| id | how it showed |
|---|---|
| NO1 | After a drop and an undrop, `backup schedule restore` left the live table out and exited with 0, for up to a whole period |
| NO2 | A drop was marked only at the routine upkeep, up to a day later. A new table of that name then made the last backup expire |

**Our first fix only hastened things.** It made the upkeep due at a drop, and the backup due at a return. An independent test of it broke it three ways within half an hour:

| id | how it showed |
|---|---|
| VS1 | A table was dropped and made again while its backup was being copied, so no upkeep saw it missing, and all its backups expired |
| VS2 | The same while the place was away |
| VS6 | After an undrop, the backup that was to cancel the mark waited behind four others |

**Our second recorded each drop** in the schedule's state until an upkeep had marked the last backup before it as kept. Another independent test broke that in ten minutes:

| id | how it showed |
|---|---|
| VL1 | The place was an empty mount point at the drop, so the upkeep succeeded and the drop was forgotten |
| VL2 | The mark went to the last complete backup, which lacked a file, and the last good one expired |
| VL3 | A drop while the schedule was removed was never recorded |
| VL4 | One header could not be read at the drop, so the mark went to an older backup |
| VL5, VL6 | An undrop was not told for ten minutes after a failed upkeep, or while the table's own backup was queued |

Both had to see a drop happen. **The third needs to see nothing:** a backup's header has its table's id, and each id keeps its own last good backup. We had rejected that at first, believing that a restore changes the id. An undrop does, but a restore over a table and an ordinary truncation do not. It replaced the second mark, and the rule that a marked backup never expires.
The mark of a drop now only keeps a table out of a restore. The upkeep writes or deletes it as soon as a table has come or gone, and tries again every 10 s.

It costs a field in the header and two in the schedule's state, at version 13, and an upkeep without a prune whenever a table comes or goes. One backup stays for good after each drop, undone or not, and after a purge that renews a table on full disks. So a table that is made afresh each night keeps one for each night.
The cases of `BackupScheduleTest` from `thatBackupOutlivesThoseOfANewTableOfItsName` on were each seen to fail on the form before them, but for `butNoneStaysForATruncation`, which is the control. VL1, VL2, VL4 and VL6 have no case of their own.

## What is left

- If the place is away at a drop, a restore brings the table back until the next upkeep.
- BK22 and BK25 [were cured only in part](schedule-deleted-under-a-restore.md) at first.
- Another cluster's restore is not seen at all, so remove the schedule first if the old cluster still runs.

Tests: `ScheduledBackupsTest`, `BackupScheduleTest.aBackupDoesNotExpireWhileItIsBeingRestored`, and `StoreCommandsTest` for the exit code.

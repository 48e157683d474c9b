# Schedules of backups

## The problem

A backup was one table, once, when somebody asked. A job in `cron` would miss new tables, begin a second backup beside a slow one, delete by the wall clock, and tell nobody that it had failed.
It could not have pruned a busy place either, since no file went while any backup there was unfinished.

## What is scheduled

| option | verdict |
|---|---|
| One procedure for each round, with a child for each table | A table with an offline shard never gets its snapshot, so the round never ends and no other table is backed up again |
| Rounds that overlap, and leave out tables that are still busy | Each round needs its list of tables in the log, and a restore must tell whole rounds from others |
| **Each table by itself** | Chosen. It is due a period after its last backup began, and has one at a time. Nothing can pile up, and there are no rounds |

Only the last was built. The state has one small record for each table, and the operation's id is recorded in the record that submits it. So a takeover neither repeats nor forgets a backup.
A failure is tried again after ten minutes at most, and no sooner, since each try flushes the table before it touches the place.

Without rounds, the place cannot tell which tables still existed. A list of them would be overwritten, and a deposed coordinator's late copy could make a restore leave a table out.
So a dropped table's last backup gets a mark. A mark that is missing or late brings back too much, and a restore names each table that it leaves out.

## What is deleted

- A backup expires only when both the time of day and the engine's clock say so, as a snapshot does. Its header has both.
- The newest is found by the time in its name, which rises for each table whatever the clocks do. That was [wrong once the table or the schedule is made anew](../bugs/schedule-deleted-what-was-needed.md).
- A backup goes only if a later one of its table has a readable manifest and every file in the listing. Two coordinators that do this at once both keep the newest.
- Only the cluster's own backups count. After a disaster the new cluster may have the schedule before it has the tables, and its empty backups must neither expire the old ones nor be taken for the latest. The restore refuses to guess between clusters.

## Pruning beside running backups

A schedule whose backups follow each other at once would never have let a prune run.

| option | verdict |
|---|---|
| Begin no backup while a prune is due | One stuck backup would stop all others |
| A lock in the place | [Rejected before](backups.md#sharing-files-between-backups): a crash leaves it behind |
| **Each header names its base** | Chosen |

The base is chosen before the header is stored, and the header never changes. So an unfinished backup can name only its own files and its base's. A prune spares both, and refuses as before if the base has gone or the header names none.
A backup that begins after the prune's last listing has a base that was spared, or one that was made of spared files. Retention leaves the base of an unfinished backup alone, so one that a lost cluster left behind no longer blocks the place for ever.
This argument has no model in Spin. `RepositoryContract` stages both outcomes, and three trials share one folder in the simulation and in chaos, each pruning every second.

## What it costs

A prune reads every manifest, so it runs ten times in the time that backups are kept, or daily. Finding a base used to read every header in the place, which would be 67,000 for each backup of 100 tables kept for a week at 15 minutes. It now reads one of a schedule's, since names tell their table and order.
Each backup still lists the place's records three times, which is about 600 requests at that size.

## How it is checked

- `BackupScheduleTest` has a place that is down, a backup that outlasts its period, drops, takeovers and a new cluster. `TransferCrashTest` kills the coordinator after each entry of its log, from `set` to the restore.
- A quarter of the trials of files, in the simulation's main seeds and in chaos, use a schedule.
- `drill disaster --schedule` kills real coordinators at random moments, and then every node. CI runs it on a folder. One run against SeaweedFS, with eight coordinators killed and 193,000 writes, broke no promise: the older backup had begun 4.2 s before the end.

## Corner cases

A table's other operations wait only until its backup has its snapshot. A second backup with the same table, name and place is refused.

A backup is complete once the coordinator has found each of its files in the place. One that is rolled back frees its name; if the place is away until after a takeover, use `delete`.

- Each table is backed up at once, and again `--every` so long after its last backup began, as `SCHEDULE.TIME.TABLE`. It has one at a time, so a slow one is followed by the next and holds up no other table. One that fails is tried again within 10 minutes.
- A backup goes once it is older than `--keep`, up to a tenth of that later. Time without an active coordinator does not count. **A table's last good backup always stays**, and so do those of other clusters, other schedules and `backup create`, and one that this cluster is copying back.
- So does the last before a drop, until you delete it. A table that is made again before the schedule has noticed its drop counts as the same, like a truncated one.
- `status` and `schedule list` say when a schedule is failing, and when it is *late*: a table has had no backup for two periods and an hour. `refloat_backup_age_seconds` and `refloat_backup_failing` have [alerts](../../docs/operating/alerts.md#refloatbackupslate).

A restore is refused unless storage has room for it beside the running ones, with two copies outside the roomiest rack and zone. It is rolled back if disks fill, or an [undo snapshot](../../docs/using/snapshots.md#undo) would have to go.
It needs 1 KB of the coordinator's heap for each shard and file. A backup from before version 13 needs 2 KB, to make or to restore, and has 3 million at most.

Neither `delete` nor `prune` removes any file while an unfinished backup has lost its base, or is from before version 13. `verify` reads 16 files at a time. Credentials for S3 are never sent between nodes, or logged. If a bucket's rule expires objects, every backup copies all files. A cluster keeps to 3,000 writes or 5,000 reads a second for each place, and a prune to 3,000 deletions.

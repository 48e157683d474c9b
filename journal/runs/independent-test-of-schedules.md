# An independent test of schedules, pages and slices

By a tester who had written none of it, at `0914225b`, on four cores that other work kept busy.

## Found

- [Six faults in what a schedule deletes and restores](../bugs/schedule-deleted-what-was-needed.md), all fixed.
- [A truncate and a restore are still one record](../bugs/truncate-is-one-record.md), which is now a known issue.
- The fixture's writer failed in three ways. The writes that stage a closing checkpoint had the logs' tails checkpointed, so they now come earlier. So did any run that took over five intervals from the last checkpoint to the crash, since a flush or a new file brings a cheap round. A higher threshold was a wrong guess, and the interval is now 15 s. And a checkpoint could go between a listing and its read.
- `drill fleet` [miscounted orphans](../changed-checks.md#with-schedules) while the balancer was busy, as it is after snapshots.

## What held

- **Pruning beside backups, by reading.** We found no order of a prune, a deletion and a beginning in which a complete backup lacks a file or a page. A deposed coordinator begins no upkeep, since that waits for an append. There is still no model.
- **Real processes.** A cluster of `421a3865` made two backups and was upgraded. Three schedules then ran every 2 to 3 s, one to that folder and two to one prefix of SeaweedFS that was spelt in two ways and had a space in it. Amid compactions, a drop and the death of each coordinator, all stayed `ok`, and the restore had every row and named the dropped table. The old backups were kept, restored and verified, and the old build listed and pruned the folder without harm.
- **Slices, by reading.** A clone holds its snapshot's lock throughout, and neither expiry nor a shortage passes a lock. With clones put back into one record, `LargeTableTest`'s count failed with 9,000 shards.

Two blemishes are left. `backup list` shows a backup that is deleted amid the listing as damaged. And a prune that meets another schedule's deletion is refused until its next try, which happened twice in some 100 backups.

## The fleet

`drill fleet --servers 30 --file-nodes 15 --files-per-shard 2 --snapshots 2 --backups --only-rack-loss`, once at each size. These are seconds of the coordinator's processor time, since the elapsed ones followed the machine's other load.

| phase | core, 6,000 shards | core, 24,000 | all threads, 6,000 | all threads, 24,000 |
|---|---|---|---|---|
| second snapshot | 0.59 | 2.37 | 1.6 | 6.0 |
| drop | 0.86 | 2.22 | 3.0 | 7.5 |
| undrop | 0.21 | 0.72 | 0.5 | 2.5 |
| first backup | 0.72 | 3.28 | 3.1 | 14.1 |
| second backup | 0.60 | 2.85 | 3.0 | 14.6 |
| prune, which runs in the drill | 0.08 | 0.34 | 0.4 | 2.8 |
| purge | 0.41 | 1.67 | 1.0 | 7.1 |
| restore | 0.46 | 1.95 | 2.6 | 10.8 |

Four times the shards cost the core 2.6 to 4.8 times as much, and nothing stalled. The sevenfold rise of all threads in the prune and the purge is not explained: those phases lasted seven and eleven times as long, and had an image of the state in them.
**The full size is still not shown, nor 60,000.** With eight files a shard, two of three runs of 24,000 never got their files in, since [the starved catalog](../bugs/starved-catalog-commits-nothing.md) kept losing its leader. We stopped one, and the other failed. The third ended at the miscount of orphans.
The full-size run that printed nothing need not have stalled, since a drill's steps go only to a terminal and to `drill.log`.

## Not tried

Two live clusters in one place, a takeover amid a backup of several windows, and full disks, a lost server or `lost abandon` between slices, beyond what the simulation's seeds do.

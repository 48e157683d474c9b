# Backups

**The problem.** The only backup was an export: text, eleven times the data's size, and of no single moment. [docs/backups.md](../docs/backups.md) describes the result.
A backup is a snapshot whose files are copied out. A restore copies them in as a snapshot, and ends with a clone's steps.

## Who does what

| question | options | choice |
|---|---|---|
| Who copies | The command's own process, or the servers | The servers, a batch of about five seconds each. One machine cannot copy a table of 600 |
| Who writes the manifest | A server, or the coordinator | The coordinator, which must therefore reach the place too. A large table's manifest is far over the limit of one call |
| Who lists, verifies and deletes | The cluster, or the command | The command. After a disaster there is no cluster. The price is that one machine reads all of a backup |
| Where progress lies | A record for each file, or nowhere | Nowhere. An object is stored whole or not at all, so a new coordinator asks for every file again and servers skip those that exist. The log has only the stage and a percentage |
| Where a checksum lies | In the manifest, or at the end of its object | At the end. In the manifest it would have to be logged, or read again, for each file that is skipped. It covers the key, so two objects cannot be exchanged |

## Sharing files between backups

A file's name by cluster and path was the first plan. But the manual's way back from an upgrade is a copy of every node's folder, and such a cluster uses the same paths again for other contents.
A hash of all its contents would make each backup read the whole table. The key is therefore a hash of the path, the length and the last 16 KiB, which hold the footer.

Our first design for pruning had a marker that a prune left and a backup waited for. A crashed prune would have stopped all backups, and clearing its marker could clear a live one's.
Now each attempt writes under its own prefix, and shares only what a finished manifest names. It stores its header before it reads that manifest, and a prune deletes nothing while a header lacks its manifest.
That needs no lock and no conditional write. Its price is that a backup which died blocks pruning until somebody deletes it, and `prune` says so.

A folder that is local to each machine would have scattered the files and still ended in success. Each server therefore looks for the coordinator's header before it copies.

## Restoring into a younger cluster

A delete hides only cells of earlier epochs. The restore draws one epoch above both the cluster's and the backup's before it copies, and copies into that epoch's folder.
So no path can collide, later edits win, and the sweep needs one new line: it spares the epochs of live transfers. What a failed restore has copied is then swept like any stray.

A failed backup removes its header, to free the name. A deposed coordinator that did so at once could delete what its successor had completed, so the failure is logged first.

With the epoch left low, `BackupTest` finds wrong rows in the younger cluster. Without the sweep's line, a slow restore never opens its shards.

## First timings

These are seconds for the whole command, one run each. Ten nodes and the S3 server shared four cores of a machine whose load was about 70, where a command that does nothing took 1.1 to 1.7 s.
The table had 385 MiB of random values in 24 files, and the pace was lifted. Both restored tables scanned the same as the original.

| | folder | S3 on loopback |
|---|---|---|
| First backup | 4.8 | 13.1, with the SDK's loading |
| Second, with nothing changed | 1.8 | 2.2 |
| Verify | 1.7 | 6.0 |
| Restore, to three copies | 5.5 | 6.5 |

Importing the same table took 17.4 s. Copying the folder with `cp` and syncing it took 0.4 s, so **the target of half the disks' speed is not shown**. An earlier run with 962 MiB took 10.3 s against 4.4 s for `cp`.
We did not profile it, or measure the live p99. Each server copies one file at a time, which is the first thing to change for many small files on a distant S3.

Only this trial through the launcher found that the add-on could not be built at all, though its tests passed. The release's test now looks into its archive.

## What is left

- A backup holds the table's lock shared, and its lock for maintenance, while it copies, though it needs them only for the snapshot. The engine cannot release a lock early.
- Backups are not among the operations of chaos or of the seeded simulation, and are not crashed at every record. `BackupTest` crashes nodes at random moments instead.
- No fuzzer reads a manifest. Its checksum keeps damage out, but not a forged one.
- `drill disaster` uses a folder. S3 is tested against SeaweedFS, and never against Amazon's.

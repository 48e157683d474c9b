# Backups

**The problem.** The only backup was an export: text, eleven times the data's size, and of no single moment. [docs/operating/backups.md](../../docs/operating/backups.md) describes the result.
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

Only this trial through the launcher found that the add-on could not be built at all, though its tests passed. The release's test now looks into its archive.

## Later timings

Ten nodes and the client shared three cores, under a load of 66 to 118. The times are of the operation alone.

| change | before | after |
|---|---|---|
| Four files at a time on each server: 1,000 small files | 12.6 and 8.3 s, just after a restart | 4.3 and 4.5 s |
| SHA-256 of pieces' CRC32C, and not of every byte: 400 MB, over the time of `cp` and `sync` just after | 6.2/0.56 and 6.4/0.61 | 8.5/1.13 with cold servers, and 4.9/1.06 |

The second change rests on a guess, that SHA-256 is slow under a local cluster's C1, and on that one warm run. A profile afterwards had no hot spot.
**Both targets are missed here.** The speed is a fifth of the disk's. The p99 of 200 requests a second went from about 70 ms to 930, and to 330 at `--rate` 16 MiB, with the cores saturated. It has not been measured on a machine with cores to spare.
A snapshot of 16,000 shards, of which about 500 had a file, took 2.5 s. That cluster had no room for the clone.

At `f741b456`, ten nodes on three cores backed up 422 MiB in 1.28, 1.12 and 1.21 s with the pace lifted, where `cp` and `sync` took 0.42 to 0.49 s. That is 35 to 44% of the disk's speed. With a simulation on the same cores it took 2.1 to 2.3 s. One restore took 2.7 s.
Servers and file nodes used 3.0 to 3.4 s of processor time for each backup, about half each, so the three cores were the limit. We changed nothing, and did not time requests again.

## What the simulation and the fuzzer found

The first seed with backups among its operations left a restore at 37% for over a minute after all faults had ended. A batch was one call with a timeout of five minutes, so a lost call or reply cost that long.
Now the coordinator asks again every 5 s, and the server joins the question to the batch that is running.

A restore handed the core whatever a manifest with a right checksum said. `RestoredManifest` now refuses shards that do not fit together, references to logs and absurd epochs, and the fuzzer checks that whatever it accepts gives a sound table.
A negative size made `verify` throw, and is now damage. `TransferCrashTest` kills the coordinator before and after each entry of a backup and a restore.

## Bigtable's backups

They lie inside their cluster and expire, which describes a snapshot and not one of our backups, and a gateway has no place to copy to. So a snapshot can be given a time.
It goes only when both the wall clock and the engine's clock have passed that.

## What is left

- A backup holds the table's lock shared, and its lock for maintenance, while it copies, though it needs them only for the snapshot. The engine cannot release a lock early.
- `drill disaster` uses a folder. S3 is tested against SeaweedFS, and never against Amazon's.

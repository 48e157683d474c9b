# Snapshots as manifests in storage

## The problem

Coordinators [kept every snapshot in memory](snapshots.md), with a cap of 2.1 million shards and files on a heap of 4 GB. The user's table has 240,000 shards of eight files, which is 2.16 million. So its first `snapshot create` was refused, as was a backup, and a drop of it lost its undo at once.
Thirty daily snapshots are 58 million references to some 34 million files.

## Who may delete a file

| option | for | against |
|---|---|---|
| Mark and sweep: every file that loses its last counted reference is looked up in all manifests | No new state. This was the plan | The user lets go of 150 files a second, for ever. Each round would read the indexes of 9,000 manifests, 0.9 GB. One manifest out of reach would stop all deletion, and so fill the disks. A clone could not tell whether a file that it takes back is counted already, since a count of one is not stored |
| The same, with a filter of all manifests in memory | No reading for young files | Most old files truly are in a snapshot, so the filter says "maybe". 70 MB and more, which grows with each snapshot |
| Times of birth and death, as in ZFS | No search at all | Clones, restores and undone range deletes bring dead files back to life |
| A mark on each shard's reference | No memory | A sibling's or a clone's reference to the same file would lack it, and be the last |
| **Pin each counted file that a manifest names** | Nothing is read until a snapshot is deleted. The memory is bounded by the live files, however many snapshots there are. Servers are still told at once whether rewriting a file frees it | A set of up to 1.9 million paths in the state. A side that lets go twice would delete a live file |

Only the last was built. The others were worked out on paper.

A pin stands between two sides: the counted references, and all manifests together. The first to let go takes the pin, and the second makes the file garbage. A file that only manifests name takes no memory.
A deleted snapshot's manifests are *discarded*. A search reads their indexes, takes away what any other manifest names, and records for each, in one change, that it is forgotten and which files were its *orphans*.

## How parts get there, and back

| option | verdict |
|---|---|
| The operation writes manifests before its commit | A truncate would keep its shards closed while it writes, a drop on full disks could not keep its undo, and versions 10 and 11 would need the old path beside it |
| **Parts are recorded as before, and a background writer moves them** | Chosen. No operation's commit changed. A cluster below version 12 is the case in which the writer does not run, and migration is the writer starting |
| Replay reads manifests for a clone | A standby would depend on files that may be deleted before it gets there |
| **A clone logs the parts that it reads back** | Chosen. That is 150 MB of log for the user's table, once for each clone or restore |

So `SnapshotPart` and its counts remain for parts that are passing through. References to dead logs stay in memory for good, since the logs are in the state themselves, and only undo has them.
Files that an operator gives up are listed beside the manifests, which never change.

An image of the state used to copy the map of shared files on the core's thread. With 1.9 million pins that would stall it for each sweep, check and search. `ForkableMap` copies a 256th of itself as that is first changed.

## The model

`manifests.pml` follows one file through two snapshots, two manifests and a takeover, with every background thread free to stall between its reading and its record. Spin finds no error in 2.3 million states, in 5 s. With three manifests it had not finished after 100 s.

| planted mistake | what goes wrong |
|---|---|
| Storing does not pin | A compaction deletes a snapshot's file |
| The name is recorded before the file is committed | The state names a manifest that is not there |
| A load is recorded after its snapshot was deleted | It takes back a file that is garbage |
| A load counts from one | The table and the clone share one count |
| Discarded manifests hold nothing | Two of them each let go, and the second condemns a live file |
| Orphans have a record of their own | After a takeover they are let go again |
| Manifests that were stored amid a search are not read | The pin is taken from under a new snapshot |
| A manifest that cannot be read is taken for empty | Its files are orphans |
| A deposed coordinator's search is recorded | The manifest is forgotten twice |
| The sweep reads no manifest, or takes one that is being written for a stray | Either is deleted while it is named |
| Garbage is deleted before its record is durable | A successor still names it |

The fifth, sixth and seventh were each in my first sketch, and were found on paper before the model was run. The sweep may ignore discarded manifests, since it only condemns what nothing counts.

## A manifest that is lost

It stops every search and sweep that needs it, and nothing else. `lost list` names it with its rows, and a restore is rolled back before it closes a shard. Giving it up makes it one empty shard.
A discarded one that is lost, or out of reach for ten minutes, is forgotten with no orphans. That is always safe, and the sweep finds its files once their epochs are over. My first version waited for storage to call it lost, which HDFS never does.

A manifest has three copies, as the files that it names have, but its loss costs the snapshot a thousand shards. A second file on the other side of storage, as for [the twin log](../../docs/internals/coordinator.md#the-twin-log), was not built.

## How the code is checked

- `NamedFileWatch` reads the *parts* of every manifest that the state names, where the coordinator goes by the indexes. After every step and at every deletion, none of those files may be gone. Two seeds in three give each shard or two a manifest of its own.
- `SnapshotCrashTest` crashes at every record of storing, loading and searching, with a manifest for each shard. Storage must then have exactly what is named.
- `SnapshotManifestsTest` stages the races, lost and unreadable manifests, and the migration.
- Before it records anything, a search makes sure that no file of its own is counted and not pinned.

| bug planted in the code | caught in seed 1 of `--only snapshots`, as |
|---|---|
| `stored-files-are-not-pinned` | garbage, but still needed |
| `loaded-files-count-from-one` | 4 references, but 3 are counted |
| `search-ignores-other-snapshots` | deleted, though it is named |
| `sweep-ignores-manifests` | would be swept, though it is named |

## When undo gives way

The manual had a table of six cases and three paragraphs. It now has four points.

| simplification | outcome |
|---|---|
| No rule for memory | As good as gone. A large drop's undo now counts as some 300 entries, and not two million |
| One amount for short and for full disks: a quarter at a time, oldest first | Kept. Full disks used to take every undo at once. The next quarter waits until the last one's search has ended, or a slow search would cost them all |
| One patience, of 20 s | Failed: `whatIsKeptForUndoGivesWayBeforeAWriteIsRefused`. Short disks need their 5 s, and full ones their 20 |
| Any absence of a file node in the last half hour spares undo | Not tried. Four fault tests demand that an absence which came after the shortage spares nothing. So `AbsenceGrace` is as it was, and the manual now says only what it is for |

What each undo alone holds was counted on the core's thread, from the counts. `UndoSizes` now works it out in the background, from an image and the manifests.

## Times

`drill fleet --files-per-shard 8 --only-rack-loss`, one run each. All its processes shared four cores, which the catalog's commits saturated: each stand-in flushes a file for every shard of every snapshot.

| | 15,000 shards, 30 snapshots | 60,000 shards, on a heap of 1 GB, stopped after 6 |
|---|---|---|
| A snapshot | 5.5 to 12.6 s | 12 to 33 s, of which the core worked 2.5 to 4.8 |
| The coordinator's live heap | 205 MB at the end, with the undo loaded | 187 MB on the standby, amid the seventh |
| A lost rack's last command, with all snapshots there | 0.48 s | |
| From deleting the oldest until its first manifest had gone | 4.8 s | |
| Drop, and undrop | 7.5 s, and 1.7 s | |

The larger run came first. Its longest query waited 0.7 to 1.8 s, and one record could take a whole window of the walk, which is 76,800 shards for the user. A record now takes 2,048. That was not timed by itself.
Removing a table and adding a clone are each still one record, as is all of a truncate's undo. The undrop of 15,000 shards held a query up for 0.4 s, so the user's may hold the core for seconds.
A snapshot's time is that of flushing every shard. Naming the runs of a forced checkpoint in place of those flushes was not tried.

## The mechanism in brief

A snapshot has a *part* for each shard, with its references to files. A record takes the parts from the state, and they are counted there as a shard's files are. `SnapshotStorer` then writes them to *manifests* of half a megabyte, and a second record replaces them by the manifest's name.
A clone or restore has `SnapshotLoader` read them back into the log and the state, for as long as it runs. A clone adds its shards, and a drop removes them, a slice to a record. Backups and the survey of losses read the manifests where they are.

A file that is both counted and named by a manifest is *pinned*. The first side to let go takes the pin, and the second makes the file garbage. So compactions cause no reading of manifests.
When a snapshot is deleted, `ManifestCollector` reads the index of every other manifest, and records the files that none of them names. If one cannot be read, it records nothing, and neither does the sweep.

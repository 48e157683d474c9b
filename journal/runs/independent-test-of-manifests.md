# An independent test of manifests, later backups and sweeps

A tester who wrote none of it read [snapshots as manifests](../decisions/snapshots-as-manifests.md), [later backups](../decisions/later-backups.md) and [sweeps](../decisions/sweeps.md), and staged what looked weak.
No file was deleted while it was named, and no answer was wrong.

## What broke

| id | what a user saw |
|---|---|
| TN1 | [A clone of a shard with thousands of files stopped the coordinator](../bugs/clone-of-a-crowded-shard-stopped-the-coordinator.md) |
| TN2, TN4 | [One broken object failed every later backup](../bugs/one-broken-object-failed-every-later-backup.md), and a moment's trouble with a manifest failed one |
| TN3 | [An undo that was being restored kept disks full](../bugs/undo-in-use-kept-disks-full.md) |

While one snapshot's manifest is missing, no undo of any table gives way to full disks, since nothing can be proved free. That is safe, and the manual now says it. If the manifest is missing and storage does not call it lost, only the coordinator's log and a thorough search for losses tell why.

## What held

| trial | result |
|---|---|
| Real processes, with SeaweedFS. Four threads wrote and gave random operations for six minutes, each against a model of its tables, while the active coordinator or a server was killed 22 times | 218 snapshots, 629 deletions of them, 207 clones, 153 restores, 70 undrops, 285 compactions, 191 backups and 79 restores of those. All 933 scans equalled the model, and `check` found nothing |
| Sweeps of a time series against the naive table, with deletes, changed limits, loads, restores, splits, merges and crashes | 150 seeds, in which 1,736 sweeps changed a shard and left it several files, with every read right |

`ModelTest`'s own sweeps hardly meet a file that can be left to expire, since three of its four families have no limit on age. A tenth of those seeds now run as `andWhenSweepsLeaveFilesToExpire`.

## Wrong guesses

- That an undrop which queued behind its drop would lock no snapshot, and have its parts unloaded beneath it. Locks are asked for again as they are granted.
- That a manifest which is given up, or forgotten unread, would let a pin go twice. It only leaves one behind, and the sweep frees that file.
- That a shared object which was cut short would pass by its ETag. The coordinator compares sizes before it finishes a backup.

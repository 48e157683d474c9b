# Files that were never committed filled the disks

Id: FS1, FS7. Status: fixed.

Found by: an independent test of the file service and short space at `4aec7cd4`, on real processes.

## What a user saw

The catalog was down for three minutes. 130 MB of writes filled disks of 1 GB, and [another table's undo was deleted](promised-undo-gave-way.md) for that (FS1).
A server crashed amid a rewrite on full disks. Its unfinished file kept the reserve, so deleted rows made no room (FS7).

## Cause

A copy that the catalog does not list may be a slow writer's, so it stayed until its id expired, an hour later. A commit that got no answer might still take effect, so its writer could not delete the copies either. The flush was then written again in full, every 15 s.

## Fix

Both are cured in the file service, so for flushes, checkpoints, compactions, bulk loads and the coordinator's snapshots alike.

- `AbandonedFiles` keeps each file whose commit got no answer. The process begins no other file until the catalog has settled those, which costs nothing, since no file could be committed meanwhile. To settle one, a single command commits its id under an unused name and deletes that. An id is registered at most once, so this changes nothing if the first commit took effect, and otherwise frees the copies.
- Each batch of a file says whether more follows. A node whose stream ends after such a batch deletes its copy, which no writer can have listed. That also frees the part that a full or lagging node was left with. A fetch of the same file takes precedence.

| option | why not |
|---|---|
| Keep trying to commit, for ever | Every caller counts on a call to storage ending, for a close or a cancel |
| Commit again under the file's own name, and delete it | If the first commit took effect, somebody may have found the file and rely on it |
| A new command that spends an id | It needs a new version of the catalog's log, for what two existing commands do |
| Delete a copy that has unsynced bytes when its stream ends | It misses one that was cut just after a periodic sync, and a writer waits longest there |

## What is left

These still keep their room for an hour, but no longer multiply: a file whose writer dies between its last batch and its settlement, the part on a file node that itself restarts, and one abandoned file for each writer while the cluster is below version 12.

## Tests

`AbandonedFilesTest`. Its tests of an outage and of a crash were seen to fail without the fix.

# Undo snapshots took the whole allowance for handed-over edits

Id: PC24. Status: fixed, at first for splits, merges and moves, and for the rest with [RV4](truncation-pauses-busy-shards.md).

Found by: reading the fix of RV4, and then shown in the simulation.

## How it showed

A table was truncated 181 times, and took 100 KB during each flush. A later split then paused its shard for as long as a file takes, 2 s in the test. That would have lasted for a day, for every table.

## Cause

The coordinator keeps handed-over edits in its heap, up to an allowance. A shard's go with its next flush, but an undo's stay for a day.

## Fix

Splits, merges and moves have 4 MB that no other operation may take. What they hand over is flushed within seconds.

| rejected, by reasoning | against |
|---|---|
| Count the edits in a snapshot's weight | Undo would be deleted to shorten a pause |
| Do not count what snapshots keep | Nothing would bound the heap |
| Move each shard's edits to a log in storage | One truncation could make thousands of logs, and its undo would need every one |

## What is left

Once the allowance is full, the shards of a further truncation, range delete, restore or load flush as they close.

## Tests

`BusyShardsTest.undoSnapshotsLeaveRoomForTheLastEditsOfASplit` was seen to fail without the fix. `andForThoseOfAFurtherTruncation` is expected to fail.

## Cost

Up to 4 MB more of a coordinator's heap.

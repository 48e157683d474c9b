# An undo gave one shard more edits than its open could carry

Id: CO13. Status: fixed.

Found by: an independent test of the core at `99824313`, on real processes.

## What a user saw

A range of 800 busy shards was deleted, the emptied shards were merged, and the delete was undone. The merged shard never opened, so its rows outside the range were offline too.

## Cause

Since [the fix of RV4](truncation-pauses-busy-shards.md) an undo has the edits that each shard handed over. One shard got all 100 MB of them, and an open carries them in one message.

## Fix

In the record that restores the range, `ReturningEdits` splits any shard that would get over 4 MB, at keys where the old shards met.

The same mistake was in the plan for a dead server's heirs, each of which was sent the handed-over edits of all its shards. Those past 4 MB are now left to ordinary opens, whose batches count such bytes.

| rejected, by reasoning | against |
|---|---|
| Refuse the restore | The undo is promised |
| Let the server fetch the edits in pages | One server would still hold them all, and its heap may be smaller than the coordinator's allowance |

## Tests

`BusyShardsTest.anUndoGivesNoShardTheLastEditsOfTooManyOthers` was seen to fail without the fix. The simulated network has no limit on messages, so it counts the shards. The change to the plan has no test of its own.

## Cost

Such a restore leaves a few more shards. After a death within seconds of a large truncation, some shards are not read ahead.

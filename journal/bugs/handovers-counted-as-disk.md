# An undo was deleted for room that it did not take

Id: OT13, CO14. Status: fixed. The mechanism and its tests have since gone: [undo no longer gives way](promised-undo-gave-way.md).

Found by: independent tests of the operator's tools and of the core at `99824313`, on real processes.

## What a user saw

On disks that were short of room, a busy table of 50 KB in 128 shards was truncated. Its undo was deleted at once, which freed nothing.

## Cause

`DiskShortage` went by a guess that was made for placement, and that counts 1 MiB for each reference to unflushed edits. Since [the fix of RV4](truncation-pauses-busy-shards.md) each busy shard leaves one in the undo, and those edits are in the coordinator.

## Fix

Handed-over edits count for nothing. A dead server's log counts once, by its size, and like a file only if nothing else needs it. Everything else that uses the guess places shards.

## Tests

`UndoAndRoomTest.editsThatWereHandedOverTakeNoRoomOnDisks` was seen to fail without the fix.

## Cost

None.

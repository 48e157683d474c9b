# A promised undo was given up for room

Id: FS2, N12, CO17. Status: fixed.

Found by: an independent test of the file service and short space at `4aec7cd4`, on real processes (FS2), and a review of the manual's limits (N12).

## What a user saw

Near the limit on snapshots, a plain drop completed and only then said that it could not be undone. It also deleted another table's undo, to no purpose. Both tables were gone for good.
In the same way an undo went after 5 s of nearly full disks, even when [garbage had filled them](failed-flushes-filled-the-disks.md), and a drop or alteration on exhausted disks kept none.

## Cause

The design: an undo gave way to any lack of room. Several fixes had narrowed when, each by a guess at whether a shortage was real ([1](undo-gave-way-for-nothing.md), [2](short-absence-cost-the-undo.md), [3](takeover-kept-disks-full.md), [4](undo-in-use-kept-disks-full.md), [5](room-on-three-nodes-was-overrated.md)). Each new cause of a shortage then cost another table.

## Fix

An undo goes only when its day is over or an operator deletes it. A deletion whose undo cannot be kept is refused before its commit, and the error names `--purge`.

| what is short | what happens |
|---|---|
| The coordinators' memory | `UndoRoom` refuses a drop, truncation, range delete, restore or deleting alteration. Undo may take three quarters of the limit, so that snapshots and backups go on, and it counts towards an owner's tenth |
| Room for the flush that the undo needs | A drop on full disks flushes first, and is rolled back after 20 s. A truncation, range delete or alteration is rolled back after a minute |
| Room for other writes | They are refused, and the error advises `--purge`, deleting snapshots, or more space |

The guesses went with the mechanism: `DiskShortage`, `AbsenceGrace`, `UndoSizes`, `RunningRestores`, `ShortageWitness` and two fields of the heartbeat. `RoomRecord` stays, since stored logs and snapshots have it. CO17, that a plain drop made no room for half an hour, is now the rule for a day.

| option | why not |
|---|---|
| Give way, but only when no unregistered copy could make the room | One more guess. Another program's files, or a burst of writes, would still delete the only copy of a table |
| Let operators' snapshots ignore the weight of undo, as before | With nothing giving way, the sum could reach twice the limit |
| Reserve a drop's weight at its commit | It needs a stored field. Drops that run together can pass the limit, but only by what their tables took in the same memory |

## Cost

- Disks that undo fills refuse writes until an operator acts or the day ends. A cluster that drops or truncates much must have room for a day of it, or purge.
- A plain drop frees nothing, and one with no room at all for its flush is rolled back, however small it is.
- If the last room goes just after a drop's commit, its servers are evicted to save the undo ([BS3](drop-without-room-evicts-a-server.md)). That used to happen only after a file node's absence.
- A tenant's undo now [counts past three times its limit on space](backups-and-undo-hid-from-a-limit.md), or it could fill the disks.
- Coordinators of an earlier build still give undo up while one of them is active.

## Tests

Seen to fail without the fix: in `UndoAndRoomTest`, `anUndoOutlastsAShortageAndATakeover`, `writesAreRefusedRatherThanAnUndoGivenUpAndResumeOnceAnOperatorDeletesIt`, `aDeletionThatHasNoRoomToFlushIsRolledBackAndNamesTheWayOut` and `aDeletionWhoseUndoWouldPassTheLimitOnSnapshotsIsRefused`, and `OwnerShareTest.itsUndoHasATenthOfTheRoomForSnapshots`.
The tests that demanded an undo's deletion were [replaced](../changed-checks.md).

# A drop on exhausted disks gets a healthy server evicted

Id: BS3. Status: open.

Found by: an independent test of [the fix of OT12](short-absence-cost-the-undo.md) at `dc59bb7f`, on real processes.

## What a user saw

A file node restarted while the disks filled. A plain drop then took 31 s, and ended only when its server was evicted. Nothing was lost.

## Cause

While a shortage is excused, a drop keeps its undo, and so closes its shards with a flush. That has no room, and a close that takes 30 s is held against the server.

## Fix

None yet. To give the undo up would bring OT12 back, which is worse. To excuse the server would keep the shards closed for half an hour. The likely cure is to close without a flush, and have the snapshot keep that part of the log.

## Tests

`UndoAndRoomTest.aDropOnExhaustedDisksAmidAnAbsenceGetsNobodyEvicted` is expected to fail.

## Cost

The server's other shards are offline while they are recovered.

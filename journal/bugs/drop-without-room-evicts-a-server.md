# A drop on exhausted disks gets a healthy server evicted

Id: BS3. Status: fixed in part.

Found by: an independent test of [the fix of OT12](short-absence-cost-the-undo.md) at `dc59bb7f`, on real processes.

## What a user saw

A file node restarted while the disks filled. A plain drop then took 31 s, and ended only when its server was evicted. Nothing was lost.

## Cause

While a shortage is excused, a drop keeps its undo, and so closes its shards with a flush. That has no room, and a close that takes 30 s is held against the server.

## Fix

Such a drop now waits before its commit, while its table serves, if a shard has more to flush than exhausted disks still take. After 20 s it is rolled back, and names `--purge`. That is also the only drop that makes room during the grace.

| option | verdict |
|---|---|
| Give the undo up | It brings OT12 back, which is worse |
| Do not hold the close against the server | The table would be hidden for half an hour, an undrop would wait behind the drop, and then the undo would go. That turns an eviction into a loss |
| Go by the servers' last reports alone | Tried, and the test still failed. A report can be from before the last writes, so the drop now waits until disks have been full for longer than that |
| Close without a flush, and have the snapshot keep that part of the log | The whole cure, and not tried. Storage can keep no part of a live log without keeping all that follows |

## What is left

The plain drop does not complete. And if disks are exhausted only after its commit, its servers are still evicted, which is what saves the undo.

## Tests

`UndoAndRoomTest.aDropOnExhaustedDisksAmidAnAbsenceGetsNobodyEvicted` was seen to fail without the fix. `andCompletesWithItsUndo` is expected to fail.

## Cost

A drop that completed by an eviction is now rolled back. One with little to flush may wait some seconds.

## The second fix

A drop's flush, and any close's, now [gets the whole reserve](../decisions/making-room.md) and the ballast. So the drop completes with its undo, also if disks are exhausted amid it.

The lead from [CO21](deletes-hung-on-full-disks.md) was true. On disks that were full but not exhausted, a plain drop whose flush did not fit got its server evicted after 11 s, with or without a node's absence.
A drop on full disks now tries its flush before its commit, in place of guessing from the servers' reports. After 20 s it goes on, and the undo gives way. It is rolled back only if an absence keeps the undo from that.

What is left is a table that has more to flush than the reserve and the ballast hold. `andCompletesWithItsUndo` leaves no room at all, and is still expected to fail.
To complete such a drop, its shards would have to stay on their servers, unreadable and unflushed, under no name, and an undrop would have to wait for room. That was not built: such a drop frees nothing, and rolling it back loses nothing.

Tests: the three about drops in `MakingRoomTest`.

## Since undo no longer gives way

A drop whose flush finds no room is [always rolled back](promised-undo-gave-way.md), with or without a node's absence.

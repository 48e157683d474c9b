# Every undo was given up for a shortage that passed by itself

Id: SN16, N12, BK4. Status: fixed. The mechanism and its tests have since gone: [undo no longer gives way](promised-undo-gave-way.md).

Found by: an independent test of snapshots and bulk loads, and one of backups at `67bf8071`, on real processes.

## What a user saw

With one disk of three full, restarting another file node deleted every snapshot for undo. So did a restore that did not fit.

## Cause

The first verdict that storage was full deleted them all, whatever they held. That verdict counts only the nodes that work just now.

## Fix

`DiskShortage` waits until room has been short for 5 s, or 20 s if disks are full already, or half an hour if the nodes that are away would end it. It counts only bytes that no table and no operator's snapshot shares, and spares snapshots that hold next to none of those.

A drop or alteration that begins on exhausted disks still gives up its own snapshot at once, but no other. Letting it wait too failed `FullStorageTest.aDropFreesSpaceEvenIfTheTableWasNeverFlushed`.

One long wait for every case would break the promise that undo gives way before a write is refused. The price is that writes are refused for longer when disks fill at once or a node is away, unless an operator deletes the snapshots.
Storage does not say how much room is lacking, so on disks that stay full, undo that holds over 1 MB goes even if that is not enough.

## Tests

Both cases of `UndoAndRoomTest` were seen to fail without the fix. `FullDisksTest.aShortageSaysWhetherItWouldEndWithTheReturnOfANode` checks the new verdict, and cannot be compiled without it.

## Cost

An undo gives way only once the shortage has lasted, so writes can be refused for that much longer.

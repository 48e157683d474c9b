# A node's short absence cost a dropped table its undo

Id: OT8, OT12, BS2. Status: fixed. The mechanism and its tests have since gone: [undo no longer gives way](promised-undo-gave-way.md).

Found by: an independent test of the operator's tools at `2e3b458a`, on real processes.

## What a user saw

One file node of four was down for 90 s, or a DataNode came back 45 s after its NameNode. Nobody wrote. The undo of a drop was deleted, and the table was gone for good.

## Cause

[The earlier fix](undo-gave-way-for-nothing.md) asked at each instant whether the absent nodes' room would end the shortage. Once repair had filled the other disks, it would not (OT12). HDFS never answered the question (OT8).
And when the node returned, the time already waited counted towards the 5 s, so the undo went at once.

## Fix

One rule, in `AbsenceGrace`: a shortage that begins or worsens while a node is away does not count for half an hour. Storage says only that nodes are away, and no longer has to prove that they are the cause.
Three file nodes keep the exact answer, since repair has nowhere to copy to. On HDFS, `MissingDataNodes` goes by the NameNode's list, the capacity seen within a day and the recorded racks.

| option | why not |
|---|---|
| Restart the wait whenever the reason changes | A node that flaps would keep disks full for ever, and 5 s after a return is too soon |
| End the grace two minutes after the return | This was the first design. But the surplus is deleted on the node that returns, and the others get their room back only by balancing |
| Count the half hour from the node's departure | Repair may take hours to fill large disks |
| Widen `isForWantOfNodes` | `truncate --purge` waits on it, and would never make room while one node is dead |

The grace is not stored, and at first a takeover after the node's return still lost the undo. The rerun of OT12 showed that this window is wide: 15 s after the return, the other disks had got nothing back.
So a coordinator that begins amid a shortage, and finds undo that could give way, grants the half hour too. That also covers a NameNode that has restarted with the coordinators, and does not know whom it misses.
At first only undo that was over 20 s old counted, which left out a drop just before a power cut.
An independent test at `dc59bb7f` then lost the undo of a drop that came just after the takeover (BS2). Later undo is now spared too, for as long as disks take writes. We did not extend that to full disks, where a restart would then keep a drop from making room.

We thought that storing the grace could not replace that guess, since a shortage can begin while no coordinator runs. But the guess kept full disks full, and [the grace is now stored](takeover-kept-disks-full.md).

## Tests

Seen to fail without the fix: `UndoAndRoomTest.aNodeThatIsBackIsGivenTimeToEndTheShortage` and `aSuccessorSparesWhatItsPredecessorSpared`, `FullDisksTest.nodesThatFillUpWhileAnotherIsAwayMayBeHoldingItsCopies` and `HdfsRacksTest.dataNodesThatARestartedNameNodeHasNotHeardFromAreMissed`.

## Cost

Disks that really fill while a node is away refuse writes for up to half an hour longer, unless an operator purges or deletes the snapshots. A plain drop on exhausted disks may wait as long for its flush.

# The room on three file nodes was overrated by half

Id: OT7, UN2, UN3. Status: fixed.

Found by: an independent test of the operator's tools at `3267f43f`, which tried to break the fixes of backups and commands on real processes.

## What a user saw

A restore of 200 MiB was admitted where 153 fitted. It filled the disks, and another table's undo gave way.

## Cause

The fix of BK4 divided three nodes' room by two, since two copies suffice. But each node takes a copy until it is full.

## Fix

With three nodes or fewer, the room is that of the second roomiest. To divide by three would refuse a restore that fits on two.

A second test, at `2e3b458a`, read the same mistake in three more places. Tests then showed each.

| id | cause | fix |
|---|---|---|
| OT7 | On HDFS the room was halved whatever the replication | It is divided by the replication. With no DataNode to spare, one that will fill early counts for part of a copy |
| UN2 | With four file nodes or more the sum was divided by three, though one roomy node takes only one copy | The nodes other than the roomiest must take two copies, and those other than the two roomiest one |
| UN3 | Restores that ran together were each admitted against the same room | `RoomClaims` subtracts what the others have yet to copy |

Claims were [at first not stored](successor-forgot-a-restores-room.md).

The estimate also ignored racks. With three roomy nodes in one rack it gave 956 MiB, though the two other racks had 660 MiB free between them. It is now bounded by what the racks, and the zones, other than the roomiest can take. `RoomInRacksTest.roomThatOnlyOneRackHasDoesNotCount` was an expected failure until then.

An independent test of that bound noticed that a node without a zone counted as a second roomy zone. In `RoomInRacksTest.norDoesANodeWithoutAZoneMakeASecondRoomyZone`, which was seen to fail, it raised the estimate from 28 to 416 MiB. Such nodes are now taken to stand in the roomiest zone. The cost is that a restore which would fit only with their help is refused until they have a zone.

## Two racks, and the undo

Once only two racks have room, either may get a file's third copy. The estimate supposed that the roomier does, so as to refuse no restore that fits. It now supposes the other, which halves it in the worst case.
With three nodes or fewer the racks are left out, since each node takes one copy. The plain change would have halved that estimate too, which is exact.

No estimate is the cure, though. A restore is admitted until disks would be *full*, while undo gives way as soon as they are *short*, and other writers take room meanwhile. So a restore that fitted could delete an undo too.
Now, whenever an undo is due for lack of room, the running restores are rolled back instead, and undos are spared until 30 s after the last one ran, so that the freed room shows (`RunningRestores`).
Having servers stop copying on short disks was the smaller change, but would refuse restores where there is no undo to lose, and the undo's 5 s of patience end before the copies are swept.

On real disks that was [not yet enough](rolled-back-restore-still-cost-the-undo.md). A restore that has completed is a table like any other, to which undo gives way as the manual says.
`BackupLimitsTest.aRestoreThatLeavesDisksShortGivesWayBeforeAnotherTablesUndo` failed without the rule, and the last case of `RoomInRacksTest` was an expected failure.

## Tests

`RoomSurveyTest`, `HdfsRacksTest.theRoomForFilesAllowsForThreeCopies` and `BackupLimitsTest.twoRestoresAreNotPromisedTheSameRoom` were seen to fail without the fixes.

## Cost

A batch that is being copied counts twice, so a second restore that would only just fit may be refused until the first has ended.

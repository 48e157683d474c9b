# The room on three file nodes was overrated by half

Id: OT7. Status: fixed.

Found by: an independent test of the operator's tools at `3267f43f`, which tried to break the fixes of backups and commands on real processes.

## What a user saw

A restore of 200 MiB was admitted where 153 fitted. It filled the disks, and another table's undo gave way.

## Cause

The fix of BK4 divided three nodes' room by two, since two copies suffice. But each node takes a copy until it is full.

## Fix

With three nodes or fewer, the room is that of the second roomiest. To divide by three would refuse a restore that fits on two.

On HDFS the room is still halved whatever the replication, so a restore that does not fit can be admitted there. It is then rolled back.

## Tests

`RoomSurveyTest` was seen to fail without the fix.

## Cost

None.

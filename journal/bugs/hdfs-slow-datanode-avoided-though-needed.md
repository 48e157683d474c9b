# On HDFS, a slow DataNode stayed avoided although no file could be made without it

Id: E30. Status: fixed.

Found by: the developer, by reading, while fixing [E25](hdfs-avoided-datanode-outlived-its-cut.md). Tests confirmed it, and so did a tester with real processes, whose whole cluster stopped.

## How it showed

One DataNode of three had a slow disk, and writers avoided it. Then another was stopped, and a new file failed with "Unable to create new block". Logs and fences need new files.
A twin had four DataNodes in three racks. With one rack gone and the only DataNode of another avoided, a new file was put in one rack, from which nothing is acknowledged.

## The cause

A writer went back to a slow disk only when that was quick again. It left the disk out as long as two other DataNodes were offered, even if one of those refused connections, or both were in one rack.

## The fix

When a new block has been placed, `LivePipelines` asks whether its DataNodes are enough to acknowledge a write, not counting those that are silent or refuse connections.
If they are not, it stops avoiding the DataNodes that it has just left out, and has the block placed again. A disk that is still slow once there are enough others is found anew.

In `HdfsCutLinksTest`, `aSlowDiskIsUsedAgainWhenTooFewOthersAreLeft` and `orWhenTheOthersAreAllInOneRackOfThree` failed without the fix.

In the tester's script each sync of the slow disk takes 2.5 s more, and DataNodes have the advised timeout of 3 s. There the writers did go back to that disk, but no segment could be synced on it, so **the cluster still stopped while the disk was that slow** (two runs). That is [E40](hdfs-stops-on-a-needed-disk-that-is-very-slow.md), which is open.
In the run in which the disk was then healed, a coordinator was active 3 s later, and no shard was offline at the next look. Before the fix it [stayed stopped](hdfs-kept-room-for-blocks-that-never-came.md).

## What it cost

Writes go at the slow disk's pace while it is needed. If it hangs altogether, new files wait for it instead of failing at once, and by reading a log may then take up to Hadoop's 18 s longer to go on when the other DataNode is back. That was not measured.

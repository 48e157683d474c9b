# On HDFS, each new segment that failed kept room reserved

Id: E41. Status: fixed.

Found by: the developer, while running a tester's script for [E30](hdfs-slow-datanode-avoided-though-needed.md) with real processes.

## How it showed

While no new segment of a log could be synced, for 40 s, the NameNode came to keep room for about 250 blocks (12 GB) on each living DataNode, and still did 40 s later. On small disks it would have taken them for full, and so prolonged the outage.

## The cause

The NameNode gives such room back when a block is reported or abandoned, but not when its file is deleted. Writers only deleted a spare segment that had failed.

## The fix

`SegmentPipeline.open` abandons the block first. No log has been told of such a spare, so it holds no entry.

`HdfsCutLinksTest.theNameNodeKeepsNoRoomForASpareThatFailed` failed without the fix.

## What it cost

Two more calls of the NameNode for each spare that fails.

**Limits.** By reading, room is still kept for a segment that breaks after its first sync, since its copies are needed for its recovery. The NameNode forgets that after 10 to 20 minutes.

# On HDFS, a DataNode that had been away was taken for full

Id: E31. Status: fixed.

Found by: a tester of the earlier fixes, with real processes and Hadoop's own daemons.

## How it showed

One DataNode of three was slow, and another then died. The cluster stopped, which is [E30](hdfs-slow-datanode-avoided-though-needed.md). But it stayed stopped when the slow disk was quick again, because the NameNode no longer offered that DataNode.
It was keeping room there for 1,442 blocks, which was all of its 66 GB. With a DataNode merely paused, that number grew by about four a second under a light load.

## The cause

The NameNode keeps room on each DataNode that it chooses for a block, until that one reports the block or the block is abandoned. With only three DataNodes it chooses all three, even if told to leave one out.
Refloat then dropped that one from the block's pipeline, and so does Hadoop's client with a DataNode that refuses connections. Neither gives the room back, and the NameNode forgets it only after 10 to 20 minutes.

## The fix

A writer abandons such a block. It lowers the file's number of copies, asks for a block again, and puts the number back before it writes a byte. So the DataNode is never chosen, and the NameNode still makes the third copy later.
A DataNode that refuses connections is now kept out of new blocks in the same way as a silent one.

`HdfsDefaultsTest.theNameNodeKeepsNoRoomForBlocksThatWentAroundADataNode` failed without the fix.
The tester also stopped a cluster by plain crashes: one DataNode of 8 GB was killed for a minute, and 20 s after its return another. With the fix, that script left room for 20 blocks instead of 188, and the cluster went on.
Requests waited up to 17 s after the second crash, on a machine that was badly overloaded (one run).

## What it cost

While one DataNode of three is dead, a new file takes nine calls of the NameNode for its first block. Elsewhere it takes two more whenever a dead DataNode is offered. The time was not measured.

Only a file's first block is treated so, since a lower number would also take a copy from each earlier block. A log's segments have one block. Room is still kept for the later blocks of large files, but no more than was really written elsewhere meanwhile.

Spare segments that failed kept room too, which was [E41](hdfs-kept-room-for-spares-that-failed.md).

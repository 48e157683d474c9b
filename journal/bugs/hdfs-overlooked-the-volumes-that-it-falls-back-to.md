# One rack's SSD hid that HDFS's disks were full

Id: E43. Status: fixed.

Found by: a tester, with real processes, who attacked the fix for [E32](hdfs-counted-volumes-that-it-never-falls-back-to.md). That fix caused it.

## How it showed

The store's folder had the storage policy `ALL_SSD`, and only one DataNode of three had an SSD. When the others' disks were full, no put was refused. Logs failed instead, servers were evicted, and shards went offline.

## The cause

`HdfsSpace` looked at a policy's fallbacks only if the cluster had no volume at all of the policy's own type. Here two copies of three fell back to disks that nobody looked at.

## The fix

The room on the policy's types and their fallbacks together always counts, as it did before E32's fix, beside that on each type alone. The tightest decides.

`HdfsSpaceTest.butTheyMustHaveRoomIfOnlyOneRackHasThePolicysOwnType` failed without the fix.

## What it cost

Large fallback volumes raise the reserve, as they did before E32's fix. If they are full, puts may be refused while small SSDs still have some room.

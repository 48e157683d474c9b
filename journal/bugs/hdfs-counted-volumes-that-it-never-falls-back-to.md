# Empty disks hid that HDFS's SSDs were full

Id: E32. Status: fixed.

Found by: a tester, with real processes, who attacked the fix for [E24](hdfs-counted-volumes-of-other-types.md).

## How it showed

The store's folder had the storage policy `ALL_SSD` or `ONE_SSD`. When the SSDs were down to their last gigabyte, no put was refused. Logs failed instead, servers were evicted, and up to all 12 shards went offline. Nothing was lost.

## The cause

`HdfsSpace` added up the room on the policy's types of volume and on their fallbacks. But the NameNode falls back only when it thinks a volume full, and it does not know of the gigabyte that a DataNode keeps back. So it went on choosing the SSDs.

## The fix

Each of the policy's own types is counted apart, and the tightest decides. Room on the fallbacks makes up for it only if the cluster has none of those types, or if volumes keep nothing back. At first they were otherwise not looked at, which was [E43](hdfs-overlooked-the-volumes-that-it-falls-back-to.md).

`HdfsSpaceTest.norIsRoomOnVolumesThatThePolicyFallsBackTo` fails with the types added up.
In the tester's script, with `ALL_SSD` and SSDs of 2.2 GB, puts were refused as `STORAGE_FULL` and every server lived (one run). The tester's SSDs of 1.2 GB are by arithmetic below the reserve from the start.

## What it cost

Under such a policy, puts are refused once the SSDs are below the reserve, however empty the other disks are. With only a few gigabytes of SSD that is so from the start.

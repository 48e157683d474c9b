# Unless Refloat is HDFS's superuser, it can miss that the disks are full

Id: E19. Status: open.

Found by: the developer, by reading, while fixing [E18](bug-hdfs-filled-up-with-no-refusal.md).

## What a user sees

If Refloat does not run as HDFS's superuser, and the volumes are small or all but one rack is full, puts are not refused in time. Logs then fail, and shards stay offline until there is room. The same holds for any user if the store's folder has a quota on space. Nothing is lost.
Run as the superuser, or set `dfs.datanode.round-robin-volume-choosing-policy.additional-available-space` to 0 and keep the racks even. Put no quota on the folder.

## Why it is open

The NameNode tells other users only the sum of all free space, and not how many volumes or racks it is spread over. A cure could piece that together from the DataNodes that new blocks are offered. No fix was tried.

`HdfsSpaceTest.aUserWhoIsToldOnlyTheSumFindsOutInTimeToo` shows the arithmetic, and is expected to fail.

# Unless Refloat is HDFS's superuser, it can miss that the disks are full

Id: E19. Status: fixed, by refusing to run so.

Found by: the developer, by reading, while fixing [E18](hdfs-filled-up-with-no-refusal.md).

## The problem

The NameNode tells other users only the sum of all free space, and not how many volumes or racks it is spread over. So with small volumes, or all but one rack full, puts were not refused in time. Logs then failed, and shards stayed offline until there was room.
The same held for any user under a quota.

## Options

We could piece the picture together from the DataNodes that new blocks are offered, and follow quotas too. That is a second way of measuring space, for a back end that is experimental, and was not built.

Instead [the check at each process's start](secured-hdfs-could-not-fence.md) refuses any other user, and any quota on the store's folder or above it. `StartupCheckTest` has both, and failed without it.

## What it costs

A cluster that ran as another user must be given the superuser's group before it is upgraded. The NameNode has no cheap answer for a folder *without* a quota: it counts everything below it, once for each process that starts. We did not measure that on a large store.
A quota that is set while the processes run is noticed only at their next start.

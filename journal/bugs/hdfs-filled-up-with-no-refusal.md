# HDFS filled up, and puts were not refused

Id: E18. Status: fixed.

Found by: a tester of the clients, with real processes and Hadoop's own daemons on small disks.

## How it showed

As the DataNodes' disks filled, no put was refused as `STORAGE_FULL`. Logs failed instead, servers were evicted, no coordinator could be active, and a table could no longer be dropped. It needed no fault.

## The cause

Servers kept a reserve by the NameNode's sum of all free space. But a DataNode keeps a gigabyte of each volume back, and still reports it as free, so with small volumes the sum never fell to the reserve.
And room in one rack kept the sum high, though nothing is acknowledged from one rack.

## The fix

`HdfsSpace` now gets the list of all volumes, and leaves out what each keeps back. It also keeps a reserve without the roomiest rack, or the roomiest DataNode if there are under three racks, and goes by the tighter of the two.

`HdfsSpaceTest.whatEachVolumeKeepsBackIsNoRoom` and `norIsRoomInOneRackAlone` have the two cases, and failed without the fix.
In the tester's script, with three disks of 2.2 GB, puts were refused as `STORAGE_FULL`, every server lived, and the drop completed (one run). The tester's disks of 1.5 GB are by arithmetic below the reserve from the start. Uneven disks were not run.

## What it cost

Puts are refused earlier, by a gigabyte for each volume. Each process fetches the list every 30 s, and whenever the sum has moved by an eighth of the room that is left. We have not measured that with hundreds of DataNodes.
Only the superuser gets the list, so [others are as before](hdfs-tells-other-users-only-a-sum.md).

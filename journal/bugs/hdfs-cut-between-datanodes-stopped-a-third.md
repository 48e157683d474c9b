# On HDFS, a cut between two DataNodes stopped the logs of a third machine

Id: E20. Status: fixed.

Found by: a tester of the clients, with real processes in network namespaces.

## How it showed

Packets between two machines of three were dropped. The server and the coordinator on the third, which reached everything, could write no log for as long as that lasted, over 140 s. Nothing was lost.
The DataNodes had Hadoop's default `dfs.client.socket-timeout`. With the advised value, requests waited 8.5 to 10.7 s.

## The cause

A file passes from one DataNode of its pipeline to the next. The writer's own comes first, so every pipeline of the third machine crossed the dead link. Nothing took a DataNode out, since each answered the writer and synced quickly when it was tried alone.

## The fix

When [the disks of a slow pipeline](hdfs-one-hung-disk-of-three-stops-every-log.md) are all quick, `HungDisks` tries each pair of them. If one pair syncs and another does not, the process avoids the DataNode that the good pair lacks, until the bad pair is quick again or [its other DataNode is away](hdfs-avoided-datanode-outlived-its-cut.md). The pair must meet the rule of two racks.

`HdfsDefaultsTest.aLogLeavesADataNodeThatTheOthersCannotReach` failed without the fix. In the tester's script, with a cut of 50 s and Hadoop's default, no request took over 4 s and nobody was evicted (one run).

## What it cost

Such a writer keeps two copies while the cut lasts. A sync that takes over a second causes up to six files of one byte, where it caused three. Only pipelines of three are examined in this way.

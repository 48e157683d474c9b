# On HDFS with three DataNodes, one hung disk stops every log

Id: E15. Status: fixed.

Found by: a tester of [the fix for K30](hdfs-defaults-make-a-lost-rack-slow.md), with real processes, at `c7f94ce8`.

## How it showed

On an HDFS of three DataNodes, the disk of one hung while its process lived. Writes stopped on every server, and servers and the coordinator lost their roles. No write was lost.

| the tester's run | what happened |
|---|---|
| 3 DataNodes, Hadoop's defaults | Every shard was offline for 102 s, until the disk was healed |
| the same again | A healthy server was evicted, and its shards were away for 53 s |
| 3 DataNodes, [our advised settings](../../docs/operating/hdfs.md) | Every client waited 18 to 23 s, the coordinator was deposed, and a snapshot failed |
| 3 DataNodes, one of them paused instead | No request took over 4 s |
| 6 DataNodes, either settings | No request took 5 s |

## Cause

A file is written through a *pipeline* of three DataNodes. A log leaves a slow pipeline by opening spare files until one has synced (`SparePipelines`), and a fence needs such a spare too.
With three DataNodes every spare has the hung disk, unless `LivePipelines` takes it out. That did so only for a DataNode which did not answer a call (`SilentDataNodes`), and the call does not touch the disk.
Heartbeats go on too, so the NameNode never finds the DataNode stale.

## Fix

When a spare has not synced after a second, `HungDisks` syncs one byte on each of its DataNodes alone, in a file with one copy. If just one of them is still missing a second after the quickest
(longer, if the quickest was slow), that DataNode counts as silent, and the process keeps it out of all its new files. Each time that the NameNode offers it, it is tried again, and it is back once it syncs.
The rule of two copies in two racks is unchanged.

## Test and runs

`HdfsDefaultsTest.aLogLeavesAHungDiskThoughThereAreOnlyThreeDataNodes` holds up one DataNode's writes to disk. An append must end before Hadoop's client would give up, and the log must have three copies again once the disk is back. It failed without the fix.

The tester's case, with the fix, once each. No request failed, and no write was lost.

| 3 DataNodes | hang | what happened |
|---|---|---|
| Hadoop's defaults | 45 s | Nobody was evicted, and no request took over 4 s |
| our advised settings | 40 s | The same |
| Hadoop's defaults, and a server is killed as the disk hangs | 35 s | Its shards were back while the disk still hung, and no other server was evicted |

## What it cost

- A disk that is over a second slower than the others is passed over, so new files may begin with two copies.
- A spare that is slow to open causes three files of one byte, and a process has at most one such file open for each DataNode.

## What is left

Each process finds the disk for itself, which takes about three seconds. That is as long as the coordinator bears a stalled log, so on a slower machine a healthy server may still be evicted.
It looks only when it opens a spare. Until then, a flush that meets the disk waits for Hadoop's limits.
We have not run a disk that hangs already when a DataNode creates a file. Nobody else has tried to break this fix.

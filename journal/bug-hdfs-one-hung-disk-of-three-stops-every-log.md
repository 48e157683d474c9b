# On HDFS with three DataNodes, one hung disk stops every log

Id: E15. Status: open.

Found by: a tester of [the fix for K30](bug-hdfs-defaults-make-a-lost-rack-slow.md), with real processes, at `c7f94ce8`.

## What a user sees

On an HDFS of three DataNodes, the disk of one hangs while its process lives. Writes stop on every server, and servers and the coordinator lose their roles. No write was lost.
Stop that DataNode, and run more than three: six were enough, and four and five were not tried.

| the tester's run | what happened |
|---|---|
| 3 DataNodes, Hadoop's defaults | Every shard was offline for 102 s, until the disk was healed |
| the same again | A healthy server was evicted, and its shards were away for 53 s |
| 3 DataNodes, [our advised settings](../docs/deploying.md#on-hdfs) | Every client waited 18 to 23 s, the coordinator was deposed, and a snapshot failed |
| 3 DataNodes, one of them paused instead | No request took over 4 s |
| 6 DataNodes, either settings | No request took 5 s |

## Cause

A file is written through a *pipeline* of three DataNodes. A log leaves a slow pipeline by opening spare files until one has synced (`SparePipelines`), and a fence needs such a spare too.
With three DataNodes every spare has the hung disk, unless `LivePipelines` takes it out. That does so only for a DataNode which does not answer a call (`SilentDataNodes`), and the call does not touch the disk.
Heartbeats go on too, so the NameNode never finds the DataNode stale.

## Test

`HdfsDefaultsTest.aLogLeavesAHungDiskThoughThereAreOnlyThreeDataNodes` shows it, and is expected to fail. It holds up one DataNode's writes to disk, and gives an append 5 s.

## The cure that is left to try

No cure has been built yet.

1. When a spare has not synced for a second, open others that each leave out one DataNode of its pipeline. `LivePipelines` can already shorten a pipeline, but must be told for which file.
2. If one of those syncs while the first still waits, let `SilentDataNodes` count the DataNode that was left out as silent, until a pipeline with it syncs again.
   Without this step flushes would still wait, and a log's search for a third copy would fill its 32 places with spares that hang.

It must not take an HDFS that is slow for everybody for a hung disk: that would [pile up files](bug-hdfs-fences-piled-up-new-files.md) again, and write two copies where three could be had.
Test a fence and a flush as well as an append, and that logs have three copies again once the disk is back.

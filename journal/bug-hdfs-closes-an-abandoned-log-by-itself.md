# With its default settings, HDFS itself may cut a dead writer's log to its shortest copy

Id: E13. Status: open.

This is what remains of [E1](bug-hdfs-cuts-a-log-to-its-shortest-copy.md). It was found by reading Hadoop's source.

## What a user sees

If your own HDFS has restarted with one old or damaged disk, and then runs for 20 minutes before Refloat is started, acknowledged writes can be lost with no error.
Set `dfs.namenode.lease-hard-limit-sec` on the NameNode as [deploying.md](../docs/deploying.md#on-hdfs) says, and it cannot happen. Local clusters have that setting.

## Cause

When a writer has not renewed its lease for that long, the NameNode starts a lease recovery by itself, which cuts all copies down to the shortest. No process of ours is running then.

## Why it is not fixed in our code

We found no way for a client to exempt a file, or to ask the NameNode for that setting. Afterwards the bytes are gone, and the file looks just like one that HDFS closed rightly.
Refusing every log that HDFS has closed would make each long stop need an operator. Recording a log's length at the NameNode every few seconds would turn most such losses,
though not all, into errors. That has not been tried.

## Test

`HdfsRestartTest.anOldCopyCostsNothingInASegmentThatHdfsHasClosed`, which is expected to fail. It asks for the lease recovery, rather than wait for it.

# With `dfs.replication` at 1, writes were acknowledged from one disk

Id: E23. Status: fixed.

Found by: a tester of the clients and connectors, by reading. Another then showed it with real processes.

## How it showed

The `hdfs-site.xml` that Refloat was given asked for one copy. Every write was acknowledged from one disk, with no warning, and one replaced disk lost them. The documents promise two disks.

## The cause

`Redundancy` demanded two DataNodes, or as many as `dfs.replication` if that was fewer.

## The fix

A node refuses to start with that setting, and names it. `Redundancy` always demands two.

## The test

`ClientConfigurationTest.oneCopyOfEachBlockIsRefused`.

## What it cost

An HDFS with a single DataNode cannot be used, even for a trial.

# An order to give up many files unseats one coordinator after another

Ids: TW3. Status: open.

Found by: an independent test of recovery beside lost data at `4aec7cd4`.

## How it showed

A table of 10,000 shards had lost its 20,000 files, and had 50 snapshots. After `lost abandon --all` there were four takeovers in three minutes, and the order had not left its step. Thread dumps showed both coordinators in `ShardContents.givingUp`. The order had committed, so it could not be cancelled.

## Cause

`AbandonLost.relieveShards` marks every snapshot in one record, and `ShardContents.givingUp` looks for each of a snapshot's files in a list of up to 10,000 paths. A step of over 20 s costs the coordinator its term, and its successor runs the same step.

Since [snapshots are kept as manifests](../decisions/snapshots-as-manifests.md), that record marks only the parts that are in memory. So by reading it now takes a cluster at version 11 or below, or very large snapshots that have yet to be stored. It has not been run again.

## A cure, not yet tried

Use a set, and mark a bounded number of snapshots and shards in each record.

Test: `GivingUpWorkTest` counts 125,000 comparisons for 500 files. It is expected to fail.

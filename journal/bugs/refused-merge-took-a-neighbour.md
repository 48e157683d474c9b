# A refused merge took a region that nobody had named

Id: VH1. Status: fixed in part.

Found by: an independent test of [the fix of HB2](hbase-admin-checked-and-then-acted.md), at `a6bb0034`.

## What a user saw

Two admins merged the same three of five regions. One got `MergeRegionException`, and in 22 of 28 rounds the fourth region was merged too.

## Cause

A merge of three regions is two operations, and only the first had conditions. It was rolled back, and the second joined whatever held its key with the next shard.

## Fix

Each operation has a `Joint` among its conditions: the key at which its two shards must meet, and the two ends of the whole range, at which shards must still begin. Keys hold in whatever order the parts run, which ids do not.
The first part still names its shards, and so decides which of two rivals succeeds. The loser's second part can run before the winner's, so a later part's refusal is no failure if the range has become one region.

| option, all judged by reasoning | verdict |
|---|---|
| Submit the rest once the first has completed | A caller that leaves would leave the merge half done, which was HB3 |
| One operation that spawns the later merges | They would lie past its commit point, so one that cannot be done would be retried for ever, with the locks held |
| One change that joins any number of shards | The whole cure, but a new record in the log, and a child with more than two parents |

## Cost

One more field in the stored conditions, which cluster version 13 is the first to have.

## What is left

A merge of three or more regions that fails can have joined some of the regions that it named, and no others. That takes a fault, or another's split or merge among them. No row depends on it.

## Tests

`RacingAdminsTest` queues rival merges behind a hold. What is left is its expected failure.

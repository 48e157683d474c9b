# Each try at emptying a drained server kept its shards offline for half a minute

Status: fixed.

Found by: a change to recovery that shifted the schedule of `DrainTest`, whose one seed had passed by luck. Seven seeds of twelve then failed.

## What a user saw

A drained server takes shards only once every other server has failed to open them for 30 s. It is then emptied again by itself. If the others still failed, each such move began that wait afresh.
So the shards were offline for 30 to 47 s, served for a moment, and went offline again, for as long as the trouble lasted. Nothing was lost.

## Cause

The wait was counted for each shard, from its first failed open, and a shard that had served began at zero. The test passed only if all shards came back between two looks of the balancer.

## The fix

`DrainedServers` remembers for a minute that some shard could wait no longer. During that time a shard goes back to a drained server as soon as all the others have failed once.
We did not stop the moves instead, since one shard that opens nowhere would then hold up every drain.

## Test

`DrainTest.shardsThatOnlyADrainedServerCouldOpenAreNotOfflineAsLongAgainForEachTryToEmptyIt` saw 47 s offline without the fix, and allows 5. It passed six seeds, and the older test twelve.

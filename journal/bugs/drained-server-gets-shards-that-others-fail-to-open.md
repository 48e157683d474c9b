# A drained server gets shards that every other server has failed to open

Id: C35. Status: fixed as far as both promises can be kept.

Found by: a developer, by reading; then shown in the simulation.

## What a user saw

A drain had completed, and the server was promised no shards while there is another. If every other server then failed to open a shard, for only a fifth of a second, the drained server got it.
So it did if the others were merely a second late. An operator who now stopped that server took those shards offline until they were recovered. Nothing was lost.

It came from [the fix for C40](drain-into-a-full-server-took-shards-offline.md), which asks drained servers once all others have failed.

## The fix

Two promises meet here: no shards for a drained server, and no shard offline for 60 s. We had left the bug open because no code can keep both in every case.
But both can be kept through any trouble that passes in time. `DrainedServers` now gives a shard to a server whose drain has completed only in these cases:

| every other server | the drained one gets the shard |
|---|---|
| is dead | at once |
| says that its heap holds no more shards | at once, since waiting cannot help |
| has been unresponsive for 10 s | then |
| has failed to open shards for some other reason | when the shard has been failing for 30 s. It serves within 45 s |

A server whose drain is still under way gets such shards at once, as before.

**The cost.** If only the drained server can open a shard, and the others are not full, that shard is now offline for over 30 s where it used to be back in one.

## What is left

In the four cases above the drained server has shards, and is emptied again by itself once another can take them. To keep them from it would leave them offline until a human acts, which the brief forbids.

## Tests

All are in `DrainTest`. `aServerWhoseDrainIsCompleteGetsNoShardThatAnotherFailsToOpen` failed before the fix. It looks for 30 s. `norAfterAMinute` looks for longer, and is expected to fail.
`noShardStaysOfflineForAMinuteBesideADrainedServerThatCanOpenIt` shows that side, and `aDrainedServerGetsNoOrphansWhileTheOnlyOtherIsLateForAMoment` the late server.

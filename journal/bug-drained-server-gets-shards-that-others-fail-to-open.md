# A drained server gets shards that every other server has failed to open

Id: C35. Status: open.

Found by: a developer, by reading; then shown in the simulation.

## What a user sees

A drain has completed, and the server is promised no shards while there is another. If every other server then fails to open a shard, as a full one does, the drained server gets it.
An operator who now stops that server takes such shards offline until they are recovered. Nothing is lost. So look at `refloat status` just before stopping a drained server.

## The cause

It comes from [the fix for C40](bug-drain-into-a-full-server-took-shards-offline.md). `PlacementQueue.withDrained` asks drained servers once all others have failed, whether or not their drains have completed.

## Why it is open

Two promises meet here, and no code can keep both. Let the drained server be the only one that can open a shard, for over a minute. If it gets the shard, the drain's promise is broken.
If it does not, the shard is offline for over 60 s and until a human acts, which the brief forbids. The brief wins.

The second choice is how the code was before C40 was fixed: a tester saw 180 shards closed after 73 s, beside a server that could have served them. To ask only servers whose drain is still under way would bring that back for every drain that has completed.
To wait half a minute before asking would pass the test below and cure nothing: the same shards would arrive later, after being offline for that long, and nearer to the moment at which the operator stops the server.

The drained server is emptied again by itself once another can take the shards (`Drainer`).

## The test

`DrainTest.aServerWhoseDrainIsCompleteGetsNoShardThatAnotherFailsToOpen`, expected to fail.

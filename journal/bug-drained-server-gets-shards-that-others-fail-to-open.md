# A drained server gets shards that every other server has failed to open

Id: C35. Status: open.

Found by: a developer, by reading; then shown in the simulation.

## What a user sees

A drain has completed, and the server is promised no shards while there is another. If every other server then fails to open a shard, as a full one does, the drained server gets it.
An operator who now stops that server takes such shards offline until they are recovered. Nothing is lost. So look at `refloat status` just before stopping a drained server.

## The cause

It comes from [the fix for C40](bug-drain-into-a-full-server-took-shards-offline.md). `PlacementQueue.withDrained` asks drained servers once all others have failed, whether or not their drains have completed.

## Why it is open

The cure is to ask only servers whose drain is still under way. But then shards would stay offline beside an idle server until somebody undrains it, which is worse. So that was not tried.

## The test

`DrainTest.aServerWhoseDrainIsCompleteGetsNoShardThatAnotherFailsToOpen`, expected to fail.

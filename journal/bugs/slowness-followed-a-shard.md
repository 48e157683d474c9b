# Slowness followed a shard, and server after server was emptied

Status: fixed. It was in no release.

Found by: reading `Examination`, and then `SlowServersTest.aShardThatSlowsAnyServerIsNotHandedRoundForEver`.

## Cause

A [slow server](../decisions/slow-servers.md) was excused only if it had three times its busiest peer's requests. A shard whose requests are few but dear, such as scans that use up a container's quota, gave no excuse.
Its server was emptied, passed its test, and was refilled. The next owner was then found slow. With three servers and 30 shards there were 40 moves for slowness in the first minute, and 55 in the next two, with no end.

## Fix

| option | verdict |
|---|---|
| Compare the costs of requests, and not their number | Not built. It misses compactions and collections, and a server that is saturated at twice its peers' load |
| A longer back-off | It is for each server, so in a large cluster the shard always finds a fresh one |
| **Blame a shard that two slow servers have had** | Chosen (`BlamedShards`). It needs no theory of the cause |

A server that is still slow when it is empty clears its shards. A server with a blamed shard keeps all that it has, as it did before slow servers were looked for.

## What is left

Two servers are emptied before the blame is certain, and again after a takeover or the shard's split. If two servers were slow only briefly, a third that has a shard of both is not relieved while it stays slow.

# A server used a learned coordinator for less than a listed one

Ids: TN2 and TN3. Status: fixed.

Found by: an independent tester, who looked for every other reader of a server's list of coordinators after [addresses had become learned](../decisions/learning-addresses.md).

## What a user would have seen

Nothing, until every listed coordinator had been replaced. Neither fault was staged as far as a wrong answer or an eviction.

- **TN2.** Only listed coordinators had the thread that is kept for heartbeats. A learned one's connection shared a thread with the server's calls to storage, so heartbeats could wait behind a flood.
- **TN3.** Only listed coordinators were asked for their clocks. On HDFS, with servers on few machines, they may be the only witnesses. A lone server then went by its own clock, though another machine was there to ask.

## Fix

`ActiveCoordinator` is now the only holder of the list. It names each address to the network before its first call there, and `WitnessCalls` asks it for the addresses at each round.

| option for the witnesses | verdict |
|---|---|
| Only those that the active coordinator names | A listed address may be the only name of that process that this server can reach |
| **The listed and the learned** | Chosen |

The price: a round that must ask everybody waits 100 ms for a listed address that is silent, as it always has. We first expected the fix to end that wait, and the test's first draft asserted so. It stays until the server is restarted with a new list, and is met by each request only where no two other servers or nodes of storage confirm the time.

## Tests

`LearnedCoordinatorTest` replaces the only listed coordinator, and watches the server's calls. Both cases were seen to fail without the fix.

# A server used a learned coordinator for less than a listed one

Ids: TN2 to TN5. Status: fixed.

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

## Two more readers of a fixed list (TN4, TN5)

- **TN4, by reading.** The console asked only the listed members of the catalog for its status, which only the leader gives. After `catalog replace`, its page on storage failed whenever the new member led. It now has a listed member name the others, as `status` does. It remembers none, so a coordinator that outlives every member in its list needs a restart with a new one before that page works again.
- **TN5, on real processes.** Given a list with another cluster's coordinator at a retired address, `status` showed that one as live, and the others that it named too. By its code it showed the state of whichever cluster had the higher generation. It now refuses such a list and names both ids, unless `ID@` chooses one.

## Tests

`LearnedCoordinatorTest` replaces the only listed coordinator, and watches the server's calls. `ClusterReaderTest` is for TN4, and `CoordinatorViewTest` for TN5. Each was seen to fail without its fix.

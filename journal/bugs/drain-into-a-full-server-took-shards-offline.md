# A drain into a full server took healthy shards offline

Id: C40. Status: fixed.

Found by: a tester, with real processes, who attacked the fix for C30.

**How it showed.** Two small servers had 15,000 shards each, and one was drained. Once the other was [full](survivors-cannot-hold-every-shard.md), the drain went on closing shards, and each stayed closed: 180 after 73 s.

**Cause.** A shard that had been refused was never offered to a drained server while another one lived. And a drain that had no other target went on using the one that had just failed.

**Fix.** If every other server has failed to open a shard, drained servers are asked too. A drain waits until a failed target's probation is over, as the balancer does.

**Test.** `DrainTest.aDrainWhoseOnlyTargetIsFullLeavesNoShardOfflineAndEndsOnceThereIsRoom`.

**Cost.** A drain whose only target has failed a move waits 30 s, and up to eight minutes after repeated failures. Each try closes a few shards for some seconds. A drain that cannot fit goes on trying until there is room, its deadline passes, or it is cancelled.

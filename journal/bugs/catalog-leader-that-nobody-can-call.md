# A leader of the catalog that nobody could call led for ever

Id: F12. Status: fixed.

Found by: a tester of the core promises, with real processes.

**How it showed.** A firewall rejected the calls to the catalog's leader, and let its own calls out. No dead server was recovered, and after a minute every shard stopped taking writes, until the rule was lifted. Nothing was lost.

**The cause.** All of Raft's traffic goes out from the leader, so its followers were content. It heard no heartbeat, so it [gave up every file node](catalog-gave-up-every-node.md).

**The fix.** Each follower calls its leader back twice a second (`LeaderReachability`). If a majority of all members has answered the leader for about three seconds and has not called, it falls silent, as it does when its disk is stuck, and they elect another.
It never gives way to fewer, since those could elect nobody. But it also [gives way to a majority that cannot call out at all](good-catalog-leader-is-unseated.md).

**The test.** `CatalogGroupTest.aLeaderThatNobodyCanCallGivesWay` failed without the fix. In the tester's program, with a server killed meanwhile, the longest outage was 2 s (one run).

**What it cost.** Two small calls a second from each follower, and one more field in them. Members of an earlier build do not call back, so a new leader among a majority of those gives way to one of them.

**What is left.** If a minority can still call it, or is down so that the rest are no majority, it goes on leading. Clients are then served only if one of those members can relay for them.

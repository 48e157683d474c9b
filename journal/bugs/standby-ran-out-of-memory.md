# A flood of held calls filled a coordinator's heap, which ended when it was a standby

Id: C32. Status: fixed.

Found by: the developer, with `drill hostile --seed 26` on three cores of a busy machine.

**How it showed.** Under `held-calls`, an active coordinator of 256 MB got no answer from its log for 10 s, and stepped down. It then got no answer from the catalog, which answered everybody else,
and half a minute later it ended with `OutOfMemoryError`. The attack of that moment, `many-shards`, was not aimed at it.

**Cause.** A port of that heap may have 16,384 streams, and one more closes the connection that has the most. `ConnectionLimit` stopped counting that connection's streams at once.
But the closing was a task for the network's thread, which first reads from every other connection. So each eviction made room that was not yet free, and the evicted connection could go on opening streams that nobody counted.
In a second run of `held-calls` we counted **58,694 streams and 244 MB of live objects** in the active coordinator. The standby beside it had 13 MB.

That second run did not end a process, and there is no heap dump of the first. That the same full heap silenced the first run's log and catalog, and then ended it, is our inference.

**Fix.** An evicted connection takes no more frames. The streams of a connection that is closing, whoever closed it, count until they are let go. If they take the port a quarter beyond its limit,
whoever opens more than its even part of such a quarter is closed too. A caller with a few streams is left alone. This holds for every port of every node.

**Tests.** `StreamBurstTest.aConnectionThatIsToBeClosedBeginsNoMoreCalls` and `theStreamsOfClosedConnectionsCountUntilTheyAreLetGo` failed without the fix. In the second, a port with room for 200 calls held 2,001.
With the fix, the most in six samples during `held-calls` was 18,306 streams and 69 MB, and the whole `drill hostile --seed 26` passed, once.

**Cost.** In the moment when a flood has overfilled a port, an honest connection with many streams can be closed as well. Its caller sees a broken connection, and tries again.

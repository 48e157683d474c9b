# Two full servers kept orphans from a third that had room

Id: C34. Status: fixed.

Found by: the developer, by reading, and then in virtual time.

**How it showed.** Two servers could open nothing more, as when [their heaps are full](too-many-orphans-killed-the-last-server.md). A third, with more shards, failed its opens for three seconds and was then well. The orphans went back and forth between the first two, and were still offline after a minute.

**Cause.** A shard that has failed to open goes to a server that has not failed yet. Once all had, it went to the lightest but the one that it came from, and nothing made the coordinator forget a failure until every shard was open.

**Fix.** When all servers have failed, a new round begins, in which each again gets a turn.

**Test.** `SlowServersTest.twoServersThatCanOpenNothingDoNotKeepOrphansFromOneThatFailedForAMoment` fails without the fix.

**Cost.** None that we know of. A server that has been creeping is still passed over, even for a full one, for as long again as it crept. We kept that, or one shard that cannot open anywhere would send the others to it.

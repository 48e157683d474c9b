# The first server to be back after a power cut kept every shard

Id: C33. Status: fixed.

Found by: [the independent check of the promises](../runs/promise-check-last-round.md), with real processes (`one-host`, seed 366589799).

**How it showed.** After a power cut one server started 31 s before the other four, and was given all 143 shards. It took 36 s to open them, although the others joined when half were still to do. It was then overloaded for another minute, and requests waited for up to 85 s.
That machine was starved, but the fault needs no starving. In virtual time, with opens of 0.7 s each, shards stayed offline for over 75 s while four servers did nothing.

**Cause.** The coordinator waits 3 s for more servers, and then places everything, since it cannot know whether more will come. After that it took an open away only from a server that was *slow*. One that worked at full speed kept any amount.

**Fix.** While some server has nothing to open and less than its share of all shards, one with over one and a half times its share gives up the excess among its opens, but for the first four. Each is closed once it has waited for 5 s, and placed afresh (`PlacementQueue.shareOpens`).
The rule looks only at the present state, so a new coordinator follows it too. It takes the end of the queue, where replay has not begun as a rule, and counts as nobody's failure.

**Test.** All three cases of `LateServersTest.thoseThatComeLaterTakeWhatTheFirstHasYetToOpen` fail without the fix.
A first version counted only the shards that were still to open. The check then held with that seed, but at 58.1 s, since the first server had opened most and kept the rest too. `whatTheFirstHasOpenedCountsTowardsItsShare` fails with that version.

**Cost.** The first server may have read logs for shards that it then gives up.

**What it does not do.** Shards that already *serve* are moved only by the balancer, which in a small cluster moves one at a time. Until then a server with too many may be overloaded, like any that is offered more than it can do.

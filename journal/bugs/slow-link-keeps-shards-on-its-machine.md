# A machine behind a slow link can keep shards that it cannot serve

Id: C72. Status: fixed.

Found by: a tester of the core, with real processes; and the developer, who attacked [the fix for C71](coordinator-behind-a-slow-link-stayed.md) in the simulation.

## What a user saw

One machine's link takes about a second there and back, and loses nothing. Tables with a limit on age can then be offline for over 60 s, with errors that say that the cluster's time could not be confirmed. Nothing was seen to be lost or wrong.
Stop that machine's coordinator and servers, or mend the link. It takes one of these:

- **The round trip is just about a second.** A server gives its witnesses a second to confirm the time, so they are late. But its log is not stalled for over a second at *every* heartbeat, so it is not evicted.
  In the simulation that happened at 500 ms each way, and not at 450 or 550. With real processes the coordinator stayed too in one such run, and the outage was 74 s.
- **It has the active coordinator, and every server on other machines restarts.** They cannot finish joining over the slow link, or get no shards. The coordinator reaches all the live servers that matter to it, and stays. That happened from 400 ms on.

## What was tried

The fix for C71 was aimed at all of this, and cured the cases with a slower link and a live server elsewhere. At exactly 500 ms it replaces the coordinator, and the slow server still keeps its shards.
With two machines one write then waited over 60 s, where without the fix the longest of them took 40 s and the slow machine had every shard.

## Why it stayed at first

The first needs a new cause of eviction, for a server that refuses for want of the time, or a longer wait for witnesses. How long a witness may take is part of the rules that keep cells from expiring early, and this bug gives no wrong answer.

The second needs a standby to show that it would do better. To count joining servers against the coordinator instead would depose one coordinator after another in a cold start on slow storage, where servers wait to join by design.
A standby would have to time a log of its own, and compare that with a figure from the active one. Neither was tried.

## The fix

Both cases were about the time. With [anchored clocks](../decisions/anchored-clocks.md) a slow answer is a reading with wide bounds, and counts for up to 2 s. So the slow server confirms its time, and restarted servers get their anchors and finish joining.
This was not tried again with real processes.

**Tests.** `SlowLinkTest.aServerThatIsJustTooFarToConfirmItsTimeLosesItsShards` and `shardsServeThoughEveryOtherServerHasRestarted`.

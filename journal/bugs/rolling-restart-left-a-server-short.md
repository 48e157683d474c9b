# A rolling restart left a server short of its share

Id: RR1. Status: fixed.

Found by: CI at `4f2dd15f`.

`RollingRestartTest` failed with the seed 2026829864, having waited 120 s for every server to have its share. Its logs were not kept, so the cause below is inferred from other runs.

## Cause

In four runs of that seed on a busy machine, all of which passed, balancing once took 95 s where 30 are usual. No move failed in it. They came in fits, a few in each round.

The balancer waits while most servers are behind, [for a minute at most](slow-syncs-switched-off-the-balancer.md), and throws its plan away. One calm round renewed that minute.
So a stall of a second in every other round could stop it for ever: the calm round made a plan, and the next stall dropped it.

Our first guess was wrong. A failed move doubles a restarted server's wait to 60 s, which would also pass the limit. But pauses of 250 ms on the target failed no move.
Pausing the file nodes for a second in every 20 did not show the bug on real processes either, since the pauses were not timed by the balancer's rounds. In virtual time they can be.

## Fix

A backlog that comes and goes counts as one. The minute is renewed only by a recovery, or by a whole minute with no backlog.

Cost: on a cluster that stalls more often than once a minute, moves go on during the stalls, one for each 200 shards.

Test: `BalancerTest.aBacklogThatComesAndGoesPutsItOffForOneMinuteInAll`, which fails without the fix. `RollingRestartTest` is unchanged.

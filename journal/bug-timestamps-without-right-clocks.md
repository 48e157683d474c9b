# Without a majority of right clocks, timestamps are wrong

Id: C1, C4, C5, C6 (what is left of them). Status: open.

Found by: the independent hunt at `0c425d1a`.

No wall clock can [make a cell that a server stamped expire early](bug-wrong-clocks-erased-cells.md) any more. But the true time is known only from wall clocks, and three things remain when most of them are wrong or away.

## What a user sees

If everything starts while most machines' clocks are wrong or switched off, or most clocks are wrong alike for over a minute, the timestamps that servers pick are off, and a shard that was written while they were ahead keeps them ahead.
A column in which clients choose some timestamps and servers others may then give the wrong one as its newest, and a cell that a client stamped may expire early.
Keep most machines' clocks right, start the nodes only once their clocks are set, and look whether `refloat status` says that the time is in doubt.

## Why there is no cure

In each case the cluster sees exactly what it sees in another, in which it must do what it does. Each has a test in `RunningTimeTest` that is expected to fail.

| what happens | it looks just like | test |
|---|---|---|
| Most clocks are ahead at a cold start, or for over a minute. Timestamps are ahead, and stay so in the shards that were written, until the true time has caught up | A long outage, or clocks that have been mended. A shard's timestamps cannot go back afterwards, or a later put would hide behind an earlier one | `aMachineThatStartedWithItsClockAheadGivesTrueTimestampsOnceItIsMended` |
| After an outage no majority of right clocks is up. Timestamps are behind by its length, until there is one, or the operator vouches for the rest with `--trust-clocks` | A short outage, after which the machines that are up are ahead. To believe them would cause the case above, which does not heal | `halfOfTheMachinesGiveTrueTimestampsAfterAnOutage` |
| Most clocks are ahead for longer than a limit on age, and than three minutes, or from the cluster's first start. A cell that a client stamps with the true time expires early | Right clocks, and a client that loads old data, which must expire | `aCellThatAClientStampedOutlastsClocksThatAreAllAheadForLongerThanItsLimit` |

A fourth case was listed here: an expired cell showed again when most clocks went back, and that seemed the price of keeping new cells. The argument overlooked that old and new cells differ in their sequence. [Horizons](horizons.md) cured it (`anExpiredCellStaysHiddenWhenAllClocksGoBack`).

We made the second case smaller by letting file nodes and standbys vote, and by stepping to [what most clocks have reached](anchored-clocks.md#the-vote). Members of the catalog and the nodes of HDFS do not.

## Attempts to break it

An independent reviewer read the four arguments, and found no way round them. Two narrower cases were listed here as known from reading. Both have been reproduced, and have their own pages: [a server whose clocks stood still](bug-stopped-clocks-expire-cells-early.md), and [time that nothing could record](bug-unrecorded-time-brings-cells-back.md).

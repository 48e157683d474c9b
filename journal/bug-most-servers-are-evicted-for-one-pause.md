# Most servers are evicted for a trouble that they share

Id: C70. Status: open.

Found by: a developer, by comparing the list of promises with its earlier text; then shown in the simulation.

## What a user sees

If most servers fall silent while the coordinator still hears one, as when their host is paused, they are all declared dead: after 12 to 17 s. So are most servers that each take over 31 s to close a shard.
Their shards are recovered on the rest, and they join again when they wake. Nothing is lost, and there is nothing to do.

It breaks the promise that nobody is evicted for what ails most servers. For a while [the list](../docs/promises.md) made an exception for this. A weaker promise is no fix, so the promise is back as it was.

## The cause

It is deliberate, and older than the exception. `FailureDetector` has last resorts, for which only the coordinator must be free of the trouble.

## Why there is no fix

Let three servers of four fall silent. In one history they are paused, and wake after 90 s. In the other their machines are gone for good. For those 90 s every other node sees the same in both.
In the second the brief wants their shards back within 60 s and with no human, and a shard can be opened elsewhere only once its server is fenced, which is an eviction. So they are evicted in the first too.
The brief wins over our own promise. A longer limit would spare shorter pauses, and keep most shards offline for that much longer after a real loss.

## What was done

The limit was 6 s, and is now 12 s, with up to 5 s more if the coordinator first gives way. `nobodyIsEvictedWhenMostServersPauseForTwelveSeconds` guards that.

The brief counts its 60 s from detection, so it would allow 30 s. But `mostOfTheServersGoingSilentAreRecoveredInTheEnd` wants the shards back within 20 s of a real loss, and we did not loosen a fault test for this.
A frozen process could be told from a lost machine, since its kernel still accepts connections. A paused host, which is the likelier cause, could not, so we did not build that.

## The test

`FailureDetectionTest.nobodyIsEvictedWhenMostServersPauseForNinetySeconds` is the first history, and is expected to fail. `mostOfTheServersGoingSilentAreRecoveredInTheEnd` is the second, and passes.

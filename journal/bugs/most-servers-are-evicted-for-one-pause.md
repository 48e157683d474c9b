# Most servers are evicted for a trouble that they share

Id: C70. Status: open.

Found by: a developer, by comparing the list of promises with its earlier text; then shown in the simulation.

## What a user sees

If most servers fall silent while the coordinator still hears one, as when their host is paused, they are all declared dead: after 6 s at the earliest, and after 11 s in the test below. So are most servers that each take over 31 s to close a shard.
Their shards are recovered on the rest, and they join again when they wake. Nothing is lost, and there is nothing to do.

It breaks the promise that nobody is evicted for what ails most servers. For a while [the list](../promises.md) made an exception for this. A weaker promise is no fix, so the promise is back as it was.

## The cause

It is deliberate, and older than the exception. `FailureDetector` has last resorts, for which only the coordinator must be free of the trouble.

## Why there is no fix

Let three servers of four fall silent. In one history they are paused, and wake after 90 s. In the other their machines are gone for good. For those 90 s every other node sees the same in both.
In the second the brief wants their shards back within 60 s and with no human, and a shard can be opened elsewhere only once its server is fenced, which is an eviction. So they are evicted in the first too.
The brief wins over our own promise. A longer limit would spare shorter pauses, and keep most shards offline for that much longer after a real loss.

## What was tried

We raised the limit from 6 s to 12 s, in "Evict a server whose link loses large packets (C73)". Three servers of four then bore a pause of 12 s. But in
`WrongClockTest.aCoordinatorThatHearsOnlyServersAwaitingTheTimeDoesNotThinkItselfCutOff` the wait follows one for the time, and two shards were still offline at that test's limit of 25 s.
We did not loosen a fault test for a change that cures nothing, and undid it in "Give up most servers after 6 s again (C70)".

A frozen process could be told from a lost machine, since its kernel still accepts connections. A paused host, which is the likelier cause, could not, so we did not build that.

[Probes](../decisions/detecting-a-lost-rack.md) now show whether the file node beside a silent server lives. That does not help: a paused host's does not, and a server that hangs for good beside a live one must still be given up. The quick detector leaves alone whatever silences most servers.

## The test

`FailureDetectionTest.nobodyIsEvictedWhenMostServersPauseForNinetySeconds` is the first history, and is expected to fail. `mostOfTheServersGoingSilentAreRecoveredInTheEnd` is the second, and passes.
The pause of twelve seconds, which a system could bear, is expected to fail too, with one coordinator and with two.

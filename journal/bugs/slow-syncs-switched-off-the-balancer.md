# Slow syncs switched off the balancer, and a busy shard was not split

Ids: V1, V3. Status: fixed.

Found by: a load of time series on real processes.

## Slow syncs (V1)

With every sync 70 ms slower, a server that came back had none of its 20 shards after 300 s, and nothing said why. The balancer skipped each round in which the median server had waited 50 ms for its log.
That rule was meant for [the backlog after an outage](../decisions/starved-restart.md), and had no end.

A higher threshold would only move the fault to slower disks. Waiting only after a recovery would let a burst of load with no death be made worse by moves. So the wait now ends a minute after the last recovery, or the last round
that was never behind: by then the requests of any backlog have been answered or have timed out. `AutomationPause` has all the reasons to wait. The console shows the present one, `refloat_automation_paused` is 1 meanwhile, and half an hour of that raises a ticket.

Test: `BalancerTest.slowSyncsPutItOffForAMinuteAndThatIsShown`.

## A busy shard with many files (V3)

A shard with a split size of 48 MB grew to over 1,000 MB. To find its middle, its server read 32 blocks of each of up to 31 files, one after another. The coordinator gave up after 10 s, logged nothing, and asked again.

Now 32 samples are shared among all files by their sizes, with at least one each, and 16 files are read at once. For 31 files that is at most 63 samples in place of 992. The coordinator logs a question that fails.
Our first try took each sample from the middle of its step. Twenty like files then all gave their quartiles, and the shard was cut at 78%. So each file is now sampled at other places.
A longer timeout would have kept a cost that grows with the files. A sample kept with each file would help little, since a busy shard's files are mostly new.

Test: `SplitKeyTest`. Both tests are simulations: the load that found these bugs has not been run again.

# A flood or starvation can get a healthy server evicted

Id: K26. Status: open.

Found by: the developers, with `drill hostile` and with chaos on two cores.

## What a user sees

Under a flood of requests, or on a machine with too few processors, a server that has nothing wrong with it is declared dead, and joins again. Its shards are recovered as any others are, in a second or so, and nothing is lost.
Stop the flood, or give the servers more processors and memory.

## What is known

**Its log is held up for seconds.** The coordinator evicts a server whose log has stalled for 4 s, or up to 10 s if most servers are kept waiting, provided that half of the servers are fine. [With few servers, half is a weak quorum](../decisions/coordinator-symptoms.md).
We have not changed that rule. Such a server acknowledges no write, and looks just like one that has been cut off from the file nodes, whose shards must be moved. With two racks, that can be half of all servers.

A second way, in which the log's writer ran out of network buffers, is fixed as [X10](callers-buffers-starved-the-log.md). `drill overload` was not run again for this page.

## Why it is open

Take a server that has acknowledged no write for some seconds. In one history a flood holds up its log, and ends a moment later. In the other its way to the file nodes is cut, or the flood goes on, for an hour.
Up to that moment the server and the coordinator have seen the same. The second must end in an eviction, or its shards stay offline. So for any limit there is a flood just long enough to cause one.

Only the limit can be chosen. Asking for *more* than half of the servers to be fine would pass the test below, but a rack of two that was cut off from the file nodes would then keep its shards, and their writes would wait.
A longer limit would make every cut-off server's clients wait that much longer. A needless eviction costs a second or so and loses nothing, so neither change was made. [`--stall-ms`](../../docs/operating/configuration.md#limits-on-time) sets the limit.

**Test.** `FailureDetectionTest.twoServersOfFourWhoseLogsAFloodHoldsUpForSecondsAreNotEvicted` shows it, and is marked as a known bug.

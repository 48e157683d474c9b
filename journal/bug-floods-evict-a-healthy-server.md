# A flood or starvation can get a healthy server evicted

Id: K26. Status: open.

Found by: the developers, with `drill hostile` and with chaos on two cores.

## What a user sees

Under a flood of requests, or on a machine with too few processors, a server that has nothing wrong with it is declared dead, and joins again. Its shards are recovered as any others are, in a second or so, and nothing is lost.
Stop the flood, or give the servers more processors and memory.

## What is known

There are two ways.

**Its log is held up for seconds.** The coordinator evicts a server whose log has stalled for 4 s, or up to 10 s if most servers are kept waiting, provided that half of the servers are fine. [With few servers, half is a weak quorum](coordinator-symptoms.md).
We have not changed that rule. Such a server acknowledges no write, and looks just like one that has been cut off from the file nodes, whose shards must be moved. With two racks, that can be half of all servers.

**Its log's writer runs out of network buffers.** `drill hostile --seed 26` was run once this round, on three cores of a busy machine. During `large-writes` a server's log writer failed with
"Cannot reserve 2097152 bytes of direct buffer memory", at a limit of 256 MB, and the server gave up its incarnation. Its shards served again a second later. That is a hole in [the buffers' budget](bug-buffers-had-no-budget.md), and no fix has been tried.
The same run showed [C32](bug-standby-ran-out-of-memory.md). `drill overload` was not run again for this page.

**Test.** `FailureDetectionTest.twoServersOfFourWhoseLogsAFloodHoldsUpForSecondsAreNotEvicted` shows the first way, and is marked as a known bug. The second has none.

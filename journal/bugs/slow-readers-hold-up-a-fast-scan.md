# Slow readers hold up a fast client's scan

Id: BC5. Status: fixed.

Found by: an independent test of CN9's fix at `279dffef`, on real processes.

**How it shows.** On a server of 512 MB, twelve clients kept reading a value of 10 MB at 3 Mbit/s. A fast client's scan of 20,000 small rows in another table took 61 s, against 7 s beside fast readers. It did not fail. Before that fix it took 28 s, but all of the slow reads failed.

**Cause.** All reads of over 512 KB waited in one queue, for memory that slow replies held. Each page of a scan waited for one of them to end.

**Fix.** `MemoryBudget` lets one read at a time pass that queue and overdraw, if it needs at most 8 MB and under half of what some other read holds. The smallest goes first. Reads of like size keep their order, and the head of the queue is always tried first.
A class of its own for middling reads was weighed. It would have taken a share from recoveries and flushes.

**Test.** `UnreadRepliesTest.slowReadersDoNotHoldUpAReadOfOnePage` was the expected failure, in which a read of 1 MB waited for 27 s.
In one more run of the tester's program, the slowest of 89 scans took 0.4 s, and no slow read failed. A fast client's own read of 10 MB still waits its turn, which took up to 23 s.

**Cost.** Up to 8 MB more of a server's heap, and at most an eighth of its budget.

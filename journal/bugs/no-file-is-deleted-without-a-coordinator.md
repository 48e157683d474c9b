# No sorted file is deleted without a coordinator

Id: N34. Status: open.

Found by: the fix of [S20](writes-stop-without-a-coordinator.md), which left it.

**How it shows.** With no coordinator, ten rows of 1 KB were overwritten 300 times each. Their files then took 4.1 MB, against under 0.2 MB with one. A long enough outage fills the disks.

**Cause.** Only a coordinator knows whether a snapshot or another shard still needs a file, so servers delete none. No fix has been tried.

**Test.** `NoCoordinatorTest.norWhileNoneDoes` is the expected failure.

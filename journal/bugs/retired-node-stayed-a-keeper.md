# A retired file node stayed a keeper

Id: CO9. Status: fixed.

Found by: an independent test of the core at `2e3b458a`, on real processes.

**How it showed.** One file node of six was retired and switched off. After a power cut from which two others stayed down, no log could be fenced until the retired node was started.

**Cause.** Since [CO6](keeper-on-an-empty-disk-denied-a-spare.md) a fence needs every keeper, but a spare was replaced only if a new one would have more working keepers.

**Fix.** A writer also replaces a spare that has a keeper which is dead or leaving, if a new one would have keepers at all. Retirement does not wait for that.

**Test.** `StalledStorageTest.aRetiredNodeIsNoLongerAKeeper` was seen to fail.

**Cost.** In a small cluster, each log replaces its spares when a keeper dies.

# Creating a large table held up recoveries

Id: N56. Status: fixed.

Found by: [the runs of the coordinator at scale](../decisions/coordinator-at-scale.md#left-as-it-is).

**How it showed.** A recovery waited 1.3 s for the creation of a table of 240,000 shards, and 4.7 s for one of a million.

**Cause.** All shards were added and placed in one turn of the core.

**Fix.** From cluster version 7 on, a table is [added 4,096 shards at a time](../decisions/maps-for-thousands.md). The bug stayed on the list only because the older page was read without the newer.

**Cost.** The whole creation takes longer, since each slice waits until the one before serves.

**Test.** `LargeTableTest.aTableIsMadeInSlicesThatATakeoverCarriesOn`, seen to fail without the slices. An attempt to measure turns by their looks at the clock was dropped, since placing a shard takes none.

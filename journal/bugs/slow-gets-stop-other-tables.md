# A few slow gets stopped every other table

Id: S3. Status: fixed.

Found by: the independent hunt at `0c425d1a`.

**How it showed.** Four calls asked for the latest sample of a row with two million columns. A get of another table then took 34 s. The hunt's reproduction is `SlowGetsStopOtherTables`.

**Cause.** A call's turn at a processor ended when it had *copied* 1 MB. A read that passes many cells and returns few never got there. It runs on a virtual thread,
which is never preempted, so four of them took a server with four processors.

**Fix.** A read counts the cells that it passes (`ReadScope.noteMoves`). After 100,000 in one turn, the turn is over, and the read is made again on a thread of its own.
There it pauses every 4,096 cells, and ends if its deadline has passed. The same bound holds under a shard's lock, so a slow condition [claims its row](condition-spins-or-never-fits.md) instead.

**Tests.** `CostlyReadTest.aReadOfManyDeadCellsGivesUpItsTurnAndHeedsItsDeadline`, and the case `DEAD_CELLS` of `CallRunnerTest`. Both were seen to fail without the fix.

**Rerun.** `SlowGetsStopOtherTables` held in one run: the get of the other table took under a second.

**Cost.** A long read does its first 100,000 cells twice, and pauses. Long reads share the processors, so hundreds of them still add some hundreds of milliseconds to other requests.

## Attempts to break it

An independent reviewer read the fix, and ran `FloodTest` and `BusyWideRowTest`. Nothing was found.

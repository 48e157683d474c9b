# A change with a condition spun and stopped its server, or could never be answered

Id: S2, S4. Status: fixed.

Found by: the independent hunt at `0c425d1a`.

**How it showed.** Changes with a condition on a large value stopped a whole server, which was then evicted (the hunt's `ConditionsHangServer`).
And a condition on a row with 60 MB of deleted cells timed out on a small server, though a get of that row worked (`ConditionOnWideRow`).

**Cause.** A change reads its row under the shard's lock, where it may not wait. So it first *rehearsed* the read without the lock, to fetch the blocks and
reserve the memory, and went round until the read under the lock succeeded. A change that reads twice reserved only enough for one of the reads. When memory was short it
went round for ever, on a thread that is never preempted. And a rehearsal kept every block that it passed, dead cells included, which might be more than the heap allows.

**Fix.** A change now rehearses at most once, both reads together, and keeps at most 2 MB of blocks. If the read under the lock still cannot be made, the change
*claims* its row (`RowLockTable`). It reads the row without the lock, one block at a time as a get does, and then makes its edit under the lock. Other changes of that row wait
their turn meanwhile, in order, each until its own deadline and with its memory given back. Other rows, and all reads, go on. But each waiting change holds one of its table's slots for storage, so many of them delay that table's reads from files.
The read is repeated only if the table was altered or too many of the columns that it found have expired since (`ReadSet`), with a pause and a look at the deadline.

We decided against reading without a claim and starting again if the row had changed. A slow condition on a busy row, such as a queue, would never have finished.

**Tests.** In `CostlyReadTest`: `aChangeThatReadsTwiceWaitsForTheMemoryOfBoth`, `aConditionPassesMoreDeadCellsThanFitInMemory`, and three tests of claims.
All five were seen to fail with the old code.

**Rerun.** `ConditionsHangServer` held: 19,246 changes ended, and the small table never waited a second. `ConditionOnWideRow` held. One run each.

**Cost.** A put can now wait for a slow condition on its own row. Such a condition reads its row twice.
A change whose two reads together exceed the budget, such as an append to a value of 10 MB on a heap of 256 MB, is refused at once as too large.

## Attempts to break it

An independent reviewer found [two ways in which a claimed row stayed shut](claimed-row-never-freed.md). Both are fixed.
No change was found that is not atomic. A change holds one claim at a time, so the rows of a batch cannot deadlock.
The new `BusyWideRowTest` has eight real threads change, read, flush and compact one wide row while memory is short. It passed with 3,000 slow conditions, and fails within a second if claims are ignored.

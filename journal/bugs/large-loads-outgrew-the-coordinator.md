# A large bulk load cost the coordinator unbounded memory and time

Id: RD2, RD3. Status: fixed.

Found by: an independent test of procedures at `67bf8071`, as a lead from reading. A test then showed it.

## What a user saw

Neither was seen on real processes. A table that was split a thousandfold during a load would have had every shard list every file, which ends the coordinator and each successor (RD2). Staging a file copied the list of all before it, so that a restart beside 250,000 files had to copy over 100 GB (RD3).

## Cause

The limit on memory counted staged files, and not the references that attaching makes of them. The list was copied because the state must not change under a snapshot that is being saved.

## Fix

A commit is refused if its further references would fill an eighth of the heap. The table's lock keeps splits out from then on. The list shares its array with its longer successors (`GrowingList`), which spared us a library of persistent collections.

## Tests

`BookkeepingTest.aLoadIsRolledBackIfSplits…` and `stagingAFileDoesNotCopy…`, which counts allocated bytes. Both failed without the fix.

## Cost

Such a load must be written again. On a heap of 256 MB the limit is 65,000 further references.

# Snapshots and loads with long keys filled every coordinator's heap

Id: PC1, PC12. Status: fixed.

Found by: an independent test of procedures at `67bf8071`, on real processes.

## What a user saw

With keys of 4,000 bytes, 150 snapshots or 11,000 staged files ran a coordinator out of memory, and again at each start.

## Cause

The limits counted items. Reading the state made a copy of a key for each mention, the state is held twice while it is saved, and a load was written as one message in memory.

## Fix

A long key is interned as it is decoded, so all mentions in both states share it. A load is written and read a file at a time, in the same format. These two also let a coordinator start on such a state.
Long keys count towards the limit on snapshots, and all loads together may take an eighth of the heap.

Sharing keys only within one reading would have left two copies. The references of tables and clones are still counted as items.

## Tests

`BookkeepingTest.snapshotsShareTheirLongKeysAfterARestartToo`, `longKeysCountTowardsTheLimitOnSnapshots` and `loadsAreRefusedFilesBeforeTheirKeysFillTheHeap` were seen to fail without the fix.

## Cost

Loads may take at most an eighth of a coordinator's heap, and are refused beyond that.

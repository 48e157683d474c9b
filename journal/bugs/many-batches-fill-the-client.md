# Many blocking batches fill the client's memory

Id: JC4. Status: open.

Found by: an independent test of the Java client at `4aec7cd4`.

## How it showed

With the default options, 100 threads each gave `writeAll` one change of 3 MB, and 15 batches failed. Of 200 threads that each gave `getAll` 5,000 short keys, 75 failed. In one of two runs, so did 54 single gets of another table.

## Cause

No batch ever waits for another. `BatchPacer.Window.reserve` always grants a 4,096th of the memory, and `WriteBatch.begin` always takes one whole change. `Table.getAll` does not use the pacer, and each call takes up to a sixteenth. So [the earlier fix](long-batch-overloaded-its-client.md) does not keep batches to half of the memory.

## A cure, not yet tried

Have both kinds of batch wait their turn for that half.

Test: `CompetingBatchesTest` has a case for writes and one for gets.

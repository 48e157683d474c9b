# The flush of edits that were left in a dead log ended the server

Id: S17. Status: fixed.

Found by: a tester who tried to break the fix for [K13](recovery-waits-on-full-disks.md), with real processes.

## How it showed

With `--split-ahead-kb=0 --flush-shard-mb=512`, one shard took 380 MB of rows with random keys. The disks filled, and its server was killed. An heir with a heap of 256 MB left the edits in the dead log, and served them.
Once there was room it flushed the shard, and ended with an `OutOfMemoryError`, in two runs of two. Nothing was lost.

## The cause

Each 2 MB of such a log is read as a sorted file of its own. The flush merged all of them at once, and read 1 MB ahead in each. So half of the log was on the heap.

## The fix

The flush first writes those files out four at a time, as a replay with room would have spilled them (`Upkeep.spillWhatIsLeftInLog`). It reports them with its own file, in one step.
If it fails, the next try goes on from the last one that was written. Each of the four is read whole, so that it is built from the log only once.

Scans and compactions do not have this fault, by reading. A compaction never reads these files, and takes fewer inputs if it is short of memory. A scan begins with one block of each, and has a limit on its memory.

## The test

`WalBackedEditsTest.aFlushHoldsOnlyAFewPiecesOfTheLogAtOnce`. With all files merged at once it was seen to fail, holding 11.8 MB for a log of 10 MB. The other test of that class runs out of room halfway.

The tester's script was run again, once on the final code, on three cores of a very busy machine. No process ended, the flush took 44 s, and a scan then gave every row rightly.

## What it cost

Such a flush leaves a file for every 8 MB of log, and compactions write those again.
The heir's memory stays full until the flush has ended: in that run, puts to another table waited for all of the 44 s. Scans are [as slow as before](recovery-waits-on-full-disks.md#what-it-cost) until then.

## Failed attempts

The first version merged eight at a time and read 1 MB ahead, so each file was built more than once. The heir lived, but the flush took 84 s (beside a build), and a put gave up after its 60 s.

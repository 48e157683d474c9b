# A long tail was read again for every few shards

Id: RV2. Status: fixed.

Found by: an independent test of recovery at `67bf8071`.

## How it showed

Two servers of three died after 15 s of heavy writes with no coordinator. The heir, with a heap of 256 MB, read 10,957 MB for 370 MB of log, and took 85 s.

## The cause

Each pass over a tail served as many shards as fit in memory, which on a full heap is a twentieth of it. So the work grew with the square of the tail.

## The fix

If more than three passes would be needed, the second one writes the missing edits to shared storage, one file for each piece of log and in order of shard (`SpilledEdits`). Later passes, and heavy shards, read only their own bytes from there.
The files are a cache: if one cannot be written or read, the log is read as before. No record names them. The heir deletes them, or the sweep does once the heir is dead.

The first form still read 1,801 MB, and took 60 s on three cores. We blamed the splitter, which has room for one piece, and limited how many are spilled at once: 1,977 MB. The real cause was that a pass makes later shards give up what they hold, and that was in no file.
Now they give it up before the spill. The program that found the bug then read 762 MB, and took 17 s on four cores.

To replay all shards in step with one read of the log would need no such files. But each shard would get a sliver of memory, and spill dozens of tiny sorted files.

The cost: such a tail takes its room in storage twice for a while. With less than four times that free, the heir does not spill, and is as slow as before.

## The test

`RecoveryTest.aTailOfManyTimesTheHeirsMemoryIsReadOnlyAFewTimes` failed without the fix. `editsThatCannotBePutAsideOrReadBackComeFromTheLog` covers the way back.

# Compactions made a wide row that was being written unreadable

Id: S15. Status: fixed.

Found by: a tester of reads and writes, with real processes.

## How it showed

With no fault at all, one small column was appended to a row of 100 MB ten times a second, while its shard took 10 MB/s of other puts. Every get of that row failed with `ROW_TOO_LARGE`, after ten tries and over 70 s.

## The cause

A wide row is read in pieces, all from [the tables and files that its first piece saw](busy-wide-row-unreadable.md). The server gave those up at any compaction of the shard, since the files that it replaces are soon deleted.
A shard that is written compacts every few seconds, so no try got through.

## The fix

What is kept for a row now counts as a reader of its files (`PinnedMemtables`). A compaction does not wait for it. The shard goes on with the new file at once, and only *reports* the compaction, which lets the old files be deleted,
when the row has had its last piece (`Upkeep.reportCompactions`). Reports keep their order. If the shard moves or its server dies before that, the record still has the old files, and the compaction is made again.

## The test

`CutRowTest.andSoIsOneThatIsCompactedWhoseOldFilesGoAfterItsLastPiece`, which was seen to fail without the fix. The tester's case was run again, and all three gets succeeded at their first try, in 10 to 26 s.

## What it cost

Replaced files stay on the disks while a wide row is being read, for five minutes at most.

A try still begins again if the row changes and one of these happens too: its shard moves, is compacted in full or flushes runs that it has inherited; the server is short of memory; or the try takes over five minutes.

If the shard moves before a compaction is reported, that compaction's output is in no record. The coordinator's sweep, every five minutes, deletes such files of an epoch that has ended (`GarbageTest.theSweepDeletesStraysAndSparesWhatMayYetBeReported`).
A tester suspected a leak there. By reading there is none, but that very case was not run.

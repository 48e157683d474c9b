# A failed sync was forgotten at a restart

Id: K35. Status: fixed.

Found by: a review, by reading.

When a sync fails, Linux keeps the pages, serves them to readers, and never writes them again. A file node knew that, and wrote such a copy again before it vouched for it. But it remembered the failure only in memory.
If the process restarted and the machine did not, a fence or a repair could count on bytes that were not on the disk. This was known from reading.

A failing disk is no place to keep the record. So a node now writes *every* copy that it did not make itself over itself, once, before it vouches for it to a fence or a fetch.
`FileNodeTest.bytesWhoseSyncFailedAreWrittenAgainBeforeAnyoneCountsOnThem` has a second case with a restart, which failed without the fix.

The cost is one more write and sync of each such copy: up to 16 MB for each open segment after a restart, and a whole file when repair finds that a node already has it. We did not measure it.
If there is no room even to overwrite, the copy is trusted as before, so that full disks do not stop a fence.

## The catalog had the same fault

When a sync of its log failed, a member stopped Ratis, read the log back, synced it, and began again. It read the lost entry from the system's cache, and that sync did nothing. So it went on to acknowledge an entry that was not on its disk.
A member now writes its open log file over itself whenever it inspects it, which is before each start of Ratis. That costs one write of at most 4 MB, or of one larger entry. On a file system that needs room to overwrite, a member with a full disk waits for room.

`FailedSyncTest` makes one sync fail from below the JVM, as Linux does it, and then cuts the power. Without the fix the only member's log had a hole where the acknowledged change had been, and it could not start.

It was also recorded that Ratis only logs a sync that fails as it *closes* a file. That is true, and loses nothing. In Ratis 3.3.0 a write is synced at once unless the next task is another write (`SegmentedRaftLogWorker.shouldFlush`), so
nothing is unsynced when a file is closed. We read that in its code, and have no test of it.

## Attempts to break it

An independent reviewer read it, and ran nothing new. Only frames that have just passed their checksums are written, over themselves, so a power cut leaves the same bytes unless the disk garbles a sector that it is writing.
A rewrite goes on when its caller has given up, so a slow one delays a fence and cannot stop it. If a full disk refuses the rewrite only at its *sync*, that node cannot vouch for the copy until it has room. That stays, since a sync has then really failed.
The rewrite of a large file was not paced, and ended in one great sync, during which log writers could leave that node. It now goes at the pace of any other fetch, with a sync for each megabyte, or for each eight if somebody waits.
`FileNodeTest.aCopyThatRepairWritesAgainIsSyncedPieceByPiece` failed without that.

# A second reader made the first get half of a wide row

Id: S8. Status: fixed.

Found by: an independent reviewer, who attacked an earlier fix.

**How it showed.** An independent reviewer found it by reading the fix for [busy wide rows](busy-wide-row-unreadable.md), which brought it. No release had it.
One change wrote two cells with a limit on age. A read in pieces returned the first and not the second.

**Cause.** A server keeps the tables and files of a row's first piece. It kept one set for each shard and last edit, so a later reader replaced an earlier one's if nothing had been written between them.
But a flush or compaction between them drops expired cells, and that needs no edit. The earlier reader trusted what was kept, and so missed cells that its first piece had counted as alive.

**Fix.** What is kept also goes by the first piece's time (`PinnedMemtables.FirstPiece`).

**Test.** `CutRowTest.aLaterReaderDoesNotReplaceWhatIsKeptWithFilesThatLackExpiredCells`, which was seen to fail without the fix.

**Cost.** Readers of an idle shard no longer share an entry. A server has 1,024 of those, and a reader that loses its own goes on as if there had been no room.

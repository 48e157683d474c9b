# A wide row that was being written could not be read

Id: S5, K16. Status: fixed.

Found by: the independent hunt at `0c425d1a`.

**How it showed.** Gets of a row of 150 MB failed with `ROW_TOO_LARGE`, "kept changing while it was read", when one counter in it was being incremented.
The hunt has two reproductions, both named `BusyWideRow`.

**Cause.** A wide row comes in pieces, all as of the first. A memory table can leave out later edits, but a run or a file cannot. So each seal between two pieces made the client begin again.
If the read took longer than the time between seals, all ten tries failed.

**Fix.** The server keeps the first piece's memory tables and list of files, and reads the further pieces from those (`PinnedMemtables`, `ScanInstant`). They are counted like all [tables that reads hold](waiting-reads-fill-the-heap.md).
They are let go after the last piece, after 10 s without a request, and whenever they would bring the server near to refusing writes. They hold up no compaction and no move.
Once they are gone, the rest is read as before: from the present tables if the row has not changed, and otherwise again from its start.

**Tests.** `CutRowTest.aRowThatIsWrittenSealedAndFlushedBetweenItsPiecesIsStillReadAsOfTheFirst`, which was seen to fail with the old code, and `whatIsKeptForARowsPiecesIsTakenBackWhenThereIsNoRoom`.
The 1,500 disturbed reads of that class now run both with and without room to keep anything.

**Rerun.** Both reproductions held, in one run each. The second had 47 gets answered and none failed, beside 1,350 writes.

**Cost.** Memory, within the limit on memory tables.

**What is left.** A try still fails if the row changes and its shard is also moved during the read ([compactions no longer matter](compactions-made-a-wide-row-unreadable.md)), or if the server is short of memory. A reader so slow that this happens ten times in a row gets the same clear error.

## Attempts to break it

An independent reviewer found that [a second reader could tear the first one's row](later-reader-tore-a-wide-row.md). That is fixed. `BusyWideRowTest` reads a row in pieces beside real writers, flushes and compactions, and found nothing more.

# A restore missed a lost file, and called a sound one lost

Ids: CO3. Status: fixed.

Found by: an independent test of the core at `3267f43f`; the missed file by reading.

## How it showed

The undo of a range delete in a table of 4,700 restored files was rolled back for a "lost" file that was sound. And a purging restore replaced a healthy table by a snapshot that had lost a file while the table was being flushed.

## Cause

The check listed one page from just before the name, and thousands of names can lie in between. It was made before the flush, which can take minutes.

## Fix

The listing goes on until it has passed the name, and the check follows the flush. Only the closing of the shards now lies between it and the commit. Asking after that would keep closed shards waiting for the catalog, and a file can as well be lost a moment after the commit. The fix costs nothing.

Tests: `SnapshotsTest.aFileIsNotCalledLostBecauseThousandsAreListedJustBeforeIt` and `aFileThatIsLostWhileARestoreFlushesSparesTheTableToo`, seen to fail without the fix.

## A lead that is no bug

The undo of a drop leaves out cleared files, and with them the outcomes of writes to deleted rows. Yet no retry can bring such a row back. An undropped table has a new id and new shards (`SnapshotChanges.addTable`), so a held-up request reaches none of them. A client sends a write on to a namesake only if it certainly took no effect, as `WriteTest.aWriteSentToADroppedTableGoesOnToItsNamesakeOnlyIfItWasRefused` shows.

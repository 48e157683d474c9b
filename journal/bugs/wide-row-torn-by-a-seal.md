# A wide row could be returned with half of a change

Id: S6. Status: fixed.

Found by: a developer, by reading.

**How it showed.** It was found by reading, during the work on [busy wide rows](busy-wide-row-unreadable.md), and then shown by a test. One change set two columns, and a read in two pieces returned one old and one new.

**Cause.** The first piece took hold of the shard's memory tables, then fetched blocks from storage, and only then noted the last durable edit. If a seal began meanwhile, later edits went to a new table,
which the read did not hold. The first piece lacked those edits, but told the client that it had seen them, so the further pieces included them.

**Fix.** After it has noted the edit, a read checks that the shard still has the same live table, and otherwise takes hold again (`Contents.enter`). The fetch now comes before both.

**Test.** `CutRowTest.anEditThatComesWhileTheFirstPieceWaitsForStorageIsInEveryPieceOrInNone`. With the old code it gives `[g:1=old, g:2=new]`.

**Cost.** None to speak of.

## Attempts to break it

An independent reviewer read the fix, and ran `BusyWideRowTest`, which seals and flushes on real threads while a row is read in pieces. Nothing was found.

# Undos past a raised limit filled the coordinator's heap

Id: BR1, BL1. Status: fixed in part.

Found by: an independent test of the fixes at `67a9cd19`.

**How it showed.** Many prefixes were deleted, the families' limits were raised, and the deletes were undone. A coordinator with 256 MB ran out of memory after 68 undos with 100 families, or 40 to 50 with ten families and keys of 4 KB. With a larger heap, a record outgrew the log's limit.

**Cause.** [Such an undo](undo-went-by-limits-that-had-ended.md) adds its range to every family, and its own snapshot keeps the schema before it. So the state grew with the square of the undos, and no limit on size counted the ranges.

**Fix.** `ReturningRows` refuses such an undo if the ranges in all tables and snapshots would pass 6 MiB. They also count in a snapshot's weight, so that later snapshots cannot multiply them without bound. The last check of a range now comes just before it returns, since afterwards it would count twice.

To store each range once for all families and snapshots would allow more undos. That changes the formats, and was not tried.

**The square is gone.** From version 10, the snapshot of a range keeps only the returned ranges that overlap it, so the state grows in step with the undos. `ChangedLimitsTest.theSnapshotsOfEarlierUndosLeaveRoomForFurtherOnes` was seen to fail.

An independent test of that change found that every later undo then took one of the 100 places (BL1), since the table's whole list was compared with the snapshot's shortened one. Both are now cut to the range first. `laterUndosThatCrossNoChangeOfLimitsAreNotCounted` was seen to fail.

**The limit of 100 is gone.** A family took at most 100 ranges, since a read looked at each for every column. `ReturnedRanges` now finds a row's by a binary search. `anyNumberOfRangesReturnPastARaisedLimit` was seen to fail.

**What is left.** The 6 MiB are never given back while the table lives. That is tens of thousands of short ranges of one family. Ranges would have to be retired once their files are rewritten, which the coordinator cannot tell. `howeverManyFamiliesAndHoweverLongTheirKeys` is expected to fail.

**Test.** `ChangedLimitsTest.undosPastARaisedLimitAreRefusedBeforeTheyFillTheCoordinator` was seen to fail. The added weight has no test of its own.

**Cost.** With 100 families and keys of 4 KB, the fifth such undo is refused. Its snapshot stays and can be cloned.

# `lost abandon` dropped a whole file because its last node stood still for a moment

Id: F21. Status: fixed.

Found by: a tester, with real processes, who attacked the fix for [S14](damaged-file-is-given-up-whole.md).

## How it showed

Two copies of a sorted file were gone, and one byte had rotted in the third. That node was paused for 8 s just as the operator gave the file up. The operation completed with 0 of 20,000 rows, and the node deleted its copy when it woke.

## The cause

The verdict "lost" was fetched once, before the retries. After 2 s of silence the catalog called the node dead, and the next try did not ask it.

## The fix

[The rule for giving bytes up](abandoning-deleted-files-that-could-be-read.md) waits for a node until it has been silent for the whole wait, and each try begins with the verdict. That page has the costs.

## The test

`SalvageTest.theLastCopyOfAFileIsWaitedForThoughItsNodeStandsStill` was seen to fail without the fix. `soIsTheLastCopyOfALog` tries the same on a log, but misses the narrow moment, and also passes without the fix. The tester's script now keeps 19,926 rows, as its control does.
The file's case is also in `LostSegmentsTest.whatIsLeftOfAFileIsNotNothingWhileItsNodesStandStill` with all three nodes.

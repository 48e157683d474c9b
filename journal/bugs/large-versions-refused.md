# A small server took versions that it then refused to return

Id: K32. Status: fixed.

Found by: the independent hunt at `0c425d1a`, among the weaknesses that the journal had recorded.

**How it showed.** A server with a heap of 256 MB took three versions of 10 MB in one column, and refused a read of all three. Two cases of `FloodTest` failed with that heap.

**Cause.** A row was cut only between columns, so all the selected versions of a column had to fit in one reply, and in the memory budget.

**Fix.** A column that alone fills a reply is cut between two versions. The position names the timestamp of the last one. The next piece goes through the column from its start, so that the limits on versions still hold,
and returns what is older. The client puts the pieces together, and counts the column once towards a limit on columns.

**Tests.** `CutRowTest.aColumnIsCutBetweenVersionsAndItsLimitsHoldAcrossThePieces` and `ScannerTest.aColumnThatIsCutCountsOnceTowardsTheLimitOnColumns`, both seen to fail without the fix.
`ModelTest` repeats each of its scans one cell at a time. `FloodTest`, which first showed this, passes with 256 MB.

**Cost.** The protocol has two more fields: `ScanRequest.accepts_cut_columns` and `RowPosition.timestamp_micros`. An older client does not set the first, and its scans get whole columns or the old refusal.
A scan in pieces can now give one column in several pieces. Each piece passes over the column's earlier versions again.

**What stays.** The client holds a whole row in memory, so a plain get or scan still ends at a row of over 256 MB, with an error that says to read it in pieces. That now works for any row.

## Attempts to break it

An independent reviewer read how a cut column meets later puts, deletes, the limits on versions and columns, and the loss of what was kept. Nothing was found. `FloodTest` passed again.

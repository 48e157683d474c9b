# A page of a scan held memory that it did not need

Id: DA3, DA6. Status: fixed.

Found by: an independent test of data shapes at `67bf8071`.

**How it showed.** On a heap of 256 MB, a scan past 198,000 keys of 4 KB timed out (DA3). Another was called invalid because a value of 10 MB ended the second of two rows of 37,000 small cells (DA6). Both needed "over 38 MiB".

**Cause.** A read that may wait pinned every index block that it passed, and long keys make the index a sixteenth of the cells. And a page read a whole further row before it asked whether that row fitted.

**Fix.** `ReadScope` pins 4 MB of indexes and filters, and lets go of those used longest ago. To stop pinning at the bound, as for blocks of cells, was not chosen: a scan in reverse comes back to its latest index block for every row.
`RowReader` gives up a row that is not its page's first before it copies a cell that does not fit. It also cuts a column before the version with which that column alone overfills a full piece, and no longer after it.

**Tests.** `ReadScopeTest.aScanHoldsOnlyAFewOfTheIndexBlocksThatItPasses` and `aPageDoesNotHoldARowThatItHasNoRoomFor`.

**Cost.** A cursor may still hold the few index blocks of its path after they were let go, and those are not charged.

# Decoded columns were in no budget

Id: RD18. Status: fixed.

Found by: an independent test of data at `67bf8071`, as a lead. A test then showed it.

**How it showed.** A cursor over a block of 8,000 small cells held over 128 KB of numbers that its meter did not count. A read or a compaction has a cursor for each file. No heap was seen to fill.

**Cause.** A column kept every segment that it had decoded, and only the packed block was charged.

**Fix.** A column that is read forward keeps its last two segments. What a cursor holds beyond 32 KB is charged before its next move. To charge the worst case at once would make most gets large reads, and to keep no segment would decode one again for each row of a scan in reverse.

**Tests.** `SortedFileTest.whatACursorKeepsOfABlockInColumns…` failed without the fix.

**Cost.** One comparison for each move, and a search may decode a segment twice. Neither was measured.

# A few small reads hung a gateway, long after their caller had left

Id: X3. Status: fixed.

Found by: the independent hunt at `0c425d1a`.

**How it showed.** Eight valid reads of 4 KB kept a gateway from answering anyone for over a minute after their caller had hung up.

**Cause.** A filter gives up its processor, and notices that its caller has gone, only when it has [reported enough work](../decisions/gateway-bounds.md#regular-expressions).
A match reported work as it read bytes. An empty value has none, but a match still walks the whole pattern. The filter made a million empty copies of a cell, and matched each.

Three twins were found by reading. Each compares qualifiers or values of many kilobytes, for each of those million copies, and reported nothing for it:
a pattern that is plain text, the sorts after an interleave and a sink, and the limit on cells for each column.

**Fix.** A match reports its pattern's size before it begins, and each of those comparisons reports its length.

**Tests.** `ByteRegexTest.aMatchOfNoBytesPaysForWalkingThePattern` and `FilterCostTest`. All failed without the fix. The hunt's reproduction `EmptyValueRegex` now holds.

**Cost.** One atomic addition for each match and comparison, and such filters give up their processor more often. We did not measure it.

## Attempts to break it

An independent reviewer read every kind of filter, and the writing of its result, for work that grows with the copies of a cell and is not reported. None was found.

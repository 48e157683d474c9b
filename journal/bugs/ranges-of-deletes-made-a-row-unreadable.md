# Deletes by time made a row unreadable

Ids: CE3. Status: fixed.

Found by: an independent test of what a shard stores, at `4aec7cd4`.

## How it showed

One row had 150 columns of 10,000 versions. After each column's newest version was deleted, or nine of every ten, a get failed with "it needs over 147 MiB", and no scan could pass the row. Nothing brought about a compaction.

## Cause

Each column had a tombstone of thousands of ranges. A read was charged for those as it entered the column, and never refunded, though it holds only one column's at a time. The charge also added up over a page's rows.
And a read reported the dead cells that it had passed only at its end, so one that failed did not count towards a flush or a compaction.

## Fix

`VisibleVersions` refunds a scope's ranges when the read enters the next, and reports each dead cell as it is passed.

That class is new. Gets and scans, the tests of rows, deletes by time and puts in place had each combined tombstones, horizons and limits by hand, and the first had its own copy of the account. They now all ask it.
`RowReader` keeps its own loop around it, since it must be able to cut a row between any two dead cells. `CompactionFilter` shares `Deletions` and `VersionFilter` with it, but no more: it sees only some of a row's edits, and so asks whether a put may matter, not whether it is visible.

## What it costs

Nothing that could be measured. With the old and the new classes taking turns in one JVM, a cached scan took 0.86 to 1.08 times the processor time that it had, in six runs over four shapes of rows on a busy machine. Gets were within the noise too.
The first form made a `VersionFilter` for each row, and scans with a test seemed some 20% slower. One `VisibleVersions` now serves a whole read.

## Tests

The three cases of `ManyRangesTest` failed without the fix.

## What is left

The ranges of a single row, family or column must still fit into one read's memory. If they do not, reads of the row fail until they have paid for a flush and a compaction.

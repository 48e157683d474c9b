# `lost abandon` took a damaged log for whole if a file node restarted meanwhile

Id: F50. Status: fixed.

Found by: a tester, with real processes, who attacked the fix for [F30](each-retry-began-another-search.md).

## How it showed

An entry of a dead server's log was damaged in all three copies, which is past the fault model. The operator ran `lost abandon`, and a file node restarted while the copies were being searched.
The coordinator then recorded that all of the log was left ("43 of the entries from 0 to 43"). The shard could not read it and stayed offline, and the operation did not end until the command was given again. Nothing more was lost.

## The cause

A salvage works out what is left of a log. It asked the disks only about the segments that the catalog listed as lost at that moment, and took the others for whole.
That list is kept in memory, and rests on each node's word that it has no good copy. A restart voids the node's word, so the segment leaves the list until the node has tried again. A new leader of the catalog begins with no list at all.

## The fix

**A segment that was lost when the order was given counts as whole only once it has been read.**

The order marks those segments in the catalog's counters (`GivenUpSegments`), as it [marks the silent nodes](order-to-abandon-outlives-what-was-shown.md). If a marked segment is not on the list, the salvage reads it.
If that works, it has been mended, and all of it is kept. If not, the attempt fails and is repeated, and the failed read has the segment listed again. So nothing is given up that the catalog does not list as lost.

## The test

`SalvageTest.aLogThatARestartTakesOffTheListOfLossesIsWholeOnlyIfItCanBeRead` was seen to fail without the fix. Its other case mends a copy meanwhile, and keeps every entry.

## What it cost

- An order takes one more call of the catalog for each lost file or log, and one for each lost segment of a log. The catalog keeps a counter for each such segment for good. No format and no message changes.
- A salvage takes one more call for each sound segment, and the coordinator reads those that have been mended since the order.

## Files have the same race, and it does no harm

A file that is off the list is also taken for whole, but that answer is recorded nowhere. The read of it fails, and the next attempt to open the shard asks again (`aFileThatARestartTakesOffTheListIsListedAgainOnceItIsRead`).
Reading such a file before answering was tried, and taken out, since it only fails a moment sooner.

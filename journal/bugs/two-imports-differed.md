# A plain and a bulk import made different tables

Ids: PC18. Status: fixed.

Found by: an independent test of procedures and limits at `67bf8071`.

## How it showed

Of three lines for one column, with no timestamps, a plain import kept the first and the third. A bulk import kept only the third.

## Cause

Each batch got a timestamp of its own, so the result depended on where batches ended.

## Fix

While the input is checked, `RepeatedColumns` finds the lines that a later one replaces, and those are not sent. One timestamp for the whole import was the other option, but only a shard knows one that is above its earlier puts.

Cost: a hash, and 24 bytes of temporary space, for each line without a timestamp.

Test: `StoreCommandsTest.ofLinesForOneColumnWithoutATimestampOnlyTheLastIsImported`, seen to fail without the fix.

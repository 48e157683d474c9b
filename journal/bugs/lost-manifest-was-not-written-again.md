# A flush did not replace a lost manifest

Id: S18. Status: fixed.

Found by: a tester who read the fix for [S16](flushed-runs-were-still-needed.md).

## How it showed

Only in virtual time. A quiet server that has flushed everything keeps one small file, with nothing but its manifest. If every copy of that is lost, which is past the fault model, the manual says to flush the server's tables.
That wrote no new one. So if the server died later, its shards would have stayed offline until `lost abandon` was run.

## The cause

A server wrote a manifest only if it had something new to say.

## The fix

After every flush that an operator has asked for, the next round writes one regardless (`Checkpointer`). On a quiet server that is within about a second.

## The test

`SplitAheadTest.aFlushWithNothingToWriteStillReplacesTheManifestOnce`, which was seen to fail without the fix. It was not tried with real processes.

## What it cost

One small file and one record for each server of a table that an operator flushes or compacts, and at most one a second.

# For a minute after a flush, a server's heirs still needed its old file of runs

Id: S16. Status: fixed.

Found by: a tester of the operator's tools, with real processes.

## How it showed

All three copies of a live server's only file of runs were lost, which is past the fault model. The operator flushed its tables, as the manual says. Ten seconds later the server was killed.
Its shard stayed offline until `lost abandon` was run, though no edit was lost. That command also gave up a later put, which was [another bug](some-losses-cost-more-than-was-lost.md).

## The cause

The file also has the server's manifest, which heirs must read. A quiet server wrote a new one only when it had flushed 8 MB, or else after 60 s.

## The fix

A quiet server also writes one as soon as all that its runs hold has been flushed (`Checkpointer`). That takes about a second. If it dies within that second, `lost abandon` is still needed, but gives up nothing.

## The test

`SplitAheadTest.soonAfterAFlushOfEverythingNoEarlierFileIsNeeded`, which was seen to fail without the fix. The tester's script was not run again.

## What it cost

That small file is written sooner, and so now and then once more than before.

# An heir is evicted because its shard is open on lost runs

Id: N35. Status: open.

Found by: the developers, by reading; then shown in the simulation.

## How it shows

Every copy of a dead server's runs is lost in the seconds between an heir's open and its first flush, and the shard takes a write. Once an operator gives the runs up, the heir is evicted, and joins again. No more is lost than was given up.

## The cause

The shard must close in order to open without the runs. A close flushes, and a flush reads the runs. Only the fence of the heir's log then lets the next owner have the new write.

## Why it is open

It needs a flush of the shard's own edits alone. That was not tried, for want of time.

## The test

`AbandonLostTest.anHeirThatHasOpenedLostRunsIsNotEvictedForThem` is expected to fail.

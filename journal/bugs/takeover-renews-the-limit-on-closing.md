# A takeover renewed the limit on keeping shards closed

Id: CO12. Status: fixed.

Found by: an independent test of the core at `2e3b458a`, on real processes.

## What a user saw

The coordinator was killed 40 s into the slow close of 16,000 shards. The first stayed closed for 90 s, and a put timed out.

## Cause

The limit of 45 s went by the time in the step, which was only in memory.

## Fix

From version 10 the engine records when a step first asked for its time, on the ledger's clock, and a successor counts on from there. That also covers an alteration's wait for a fence, and any operation's wait for its shards to reopen.

| rejected, by reasoning | against |
|---|---|
| Roll back every close that a successor inherits | It would fail sound operations |
| Store the start in each operation's value | Five kinds of operation go by that time, and each would need a format |
| Count the time with no coordinator too | A restart of the cluster would roll back a close that had only just begun |

## Tests

`BusyShardsTest.aTakeoverGivesNoMoreTimeToKeepShardsClosed` was seen to fail without the fix. `StepsTest.theTimeInAStepOutlastsARestartButNotTheStep` takes the time through a snapshot.

## Cost

A step that counts its time and waits logs 17 bytes more. The time with no active coordinator still adds to the 45 s.

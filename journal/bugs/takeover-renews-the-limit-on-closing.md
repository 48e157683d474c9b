# A takeover renews the limit on keeping shards closed

Id: CO12. Status: open.

Found by: an independent test of the core at `2e3b458a`, on real processes.

## What a user saw

The coordinator was killed 40 s into the slow close of 16,000 shards. The first stayed closed for 90 s, and a put timed out.

## Cause

The limit of 45 s goes by the time in the step, which is only in memory.

## Fix

None yet. To roll back every close that a successor inherits would fail sound operations, so the step's start must be stored.

## Tests

`BusyShardsTest.aTakeoverGivesNoMoreTimeToKeepShardsClosed` is expected to fail.

## Cost

None so far.

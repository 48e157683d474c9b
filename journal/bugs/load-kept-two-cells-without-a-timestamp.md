# A bulk load kept two cells without a timestamp in one column

Ids: SN10. Status: fixed.

Found by: an independent test of snapshots and loads at `67bf8071`.

## How it showed

A load put to one column twice, with `writeFiles` in between. Both puts were kept, and pushed out the version from before the load.

## Cause

Each file got a timestamp of its own.

## Fix

A server proposes a timestamp for its shard's rows, and the coordinator records the first proposal for each row in `LoadStamps`. Every later file uses that one, also after splits and restarts. This needs cluster version 9.

One timestamp for the whole load would need no list, but only a shard's owner knows one that is above its acknowledged puts. Keeping it in the server's memory would not outlast a move.

Cost: one more call for each file, and one record for each shard. A cell's age counts from the first file of its shard.

Test: `BulkLoadTest.ofTwoCellsWithoutATimestampOnlyTheLaterCountsInWhateverFiles`, seen to fail without the fix.

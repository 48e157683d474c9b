# After a takeover, closes were repeated one call at a time

Id: CO10. Status: fixed.

Found by: an independent test of the core at `2e3b458a`, on real processes.

## What a user saw

The coordinator was killed while a range delete closed 3,000 shards. A healthy server was evicted, and puts waited for 12 to 18 s.

## Cause

The cure of K34 has a server repeat its last second of closes to the successor. Each had a call of its own, and no flush could be reported meanwhile.

## Fix

Closes that follow each other go in one call, up to 512 of them.

## Tests

`BusyShardsTest.closesThatAreRepeatedToASuccessorHoldUpNoFlush`. Without the fix its flush took 72 s. Four earlier forms of the test passed with the bug. Each restarted the coordinator at the instant of its death, and the bug showed once 3 s lay between.
The tester's program has not been run again.

## Cost

None.

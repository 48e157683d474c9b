# On slow disks, the middle of a segment was out of reach

Id: CO11. Status: fixed.

Found by: an independent test of the core at `2e3b458a`, on real processes.

## What a user saw

With disks that took 5 ms for a read, a dead server's shard stayed offline. With 400 ms, no standby could take over.

## Cause

A reader knows only the number of the entry that it wants. The file node walked there from the segment's start, header by header, within one call of 6 s. Each retry began again.

## Fix

A walk stops after half a second, and the reader gets the frames that it had reached. Its next call goes on after them. The protocol always allowed such an answer, so older readers gain too.

We weighed two others. Offsets in checkpoints need a new format, and larger windows only move the limit.

## Tests

`SlowReadsTest.theEndOfALongSegmentIsFound`, seen to fail.

## Cost

A slow walk sends up to 1.5 MB of unwanted frames at each stop. One read of that size is six reads of the disk, and must still end within 6 s.

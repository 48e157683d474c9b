# A purge freed nothing on exhausted disks

Id: FS6, FS8. Status: FS6 is fixed, and [FS8](#what-is-left) is open.

Found by: an independent test of the file service and short space at `4aec7cd4`, on real processes.

## What a user saw

A server held 200 MB of one table and 4 MB of another, none of it flushed, and 45 MB were free. The large table was purged, and puts stayed refused (FS6).

## Cause

The log and its checkpoints have the edits of all tables, and go only when all are flushed. Exhausted disks take no ordinary flush of over 1 MB, so 4 MB kept 196.

## Fix

On full disks a server's flushes get [the whole reserve](../decisions/making-room.md) while they keep over twice their size of its log. Together they must be within what storage lets a server leave unflushed, which is at most an eighth of the reserve. Flushes that do not all fit would use the reserve up and free nothing, so more than that still waits for room.

`MakingRoomTest.soDoesAPurgeBesideASmallTableThatIsNotFlushed` was seen to fail without the fix.

## What is left

FS8: after a split, a range delete of most of both halves frees nothing on exhausted disks. A compaction gets the reserve only for files that no other shard has, so each sibling waits for the other.
The cure is to admit a rewrite if the parts that all sharers still use would fit, but only each sharer's server knows its part. A fixed share of the file for each would need no such knowledge. It was not built, since small children could then use the reserve up while their large siblings never follow.
`MakingRoomTest.andOneOfMostOfTwoShardsThatShareAFile` is expected to fail.

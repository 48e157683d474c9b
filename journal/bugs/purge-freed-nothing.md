# A purge freed nothing on exhausted disks

Id: FS6, VS4, FS8. Status: FS6 and VS4 are fixed, and [FS8](#what-is-left) is open.

Found by: an independent test of the file service and short space at `4aec7cd4`, on real processes.

## What a user saw

A server held 200 MB of one table and 4 MB of another, none of it flushed, and 45 MB were free. The large table was purged, and puts stayed refused (FS6).

## Cause

The log and its checkpoints have the edits of all tables, and go only when all are flushed. Exhausted disks take no ordinary flush of over 1 MB, so 4 MB kept 196.

## Fix

On full disks a server's flushes get [the whole reserve](../decisions/making-room.md) while they keep over twice their size of its log. Flushes that do not all fit would use the reserve up and free nothing, so they must be within what storage lets a server leave unflushed, or else fit in what is measured to be free, with an eighth to spare.

`MakingRoomTest.soDoesAPurgeBesideASmallTableThatIsNotFlushed` was seen to fail without the fix.

## The first fix was too narrow (VS4)

It had only the first of those bounds, which is at most an eighth of the reserve. An independent test of that fix at `d9e4c895` raised the small table to 12 MB, and puts stayed refused with 44 MB free. The wrong guess was that servers keep within that share once disks are short. They have no time to when another program fills the disks at once.

A larger fixed share would only have moved the edge. Free bytes were not put into the catalog's list of nodes either, since each change of that is logged and sent to every server. Instead `ReserveGauge` asks the file nodes, by the call that admits restores, whose answer has one more field. It does so only while the answer decides something. `MakingRoomTest.andBesideOneWhoseFlushTakesMostOfWhatIsFree` was seen to fail without it.

That costs a call from such a server to each file node about every 7 s, and up to 8 s before its flushes begin. The delay is random, so that a server mostly sees what others have taken. Nothing stored changes.

## What is left

Servers do not share the reserve out. Several whose flushes overlap can still take more together than is left, and then wait for another purge or for more space, as does one whose flushes do not fit. On HDFS the figure comes from the NameNode, and no test reaches it.

FS8: after a split, a range delete of most of both halves frees nothing on exhausted disks. A compaction gets the reserve only for files that no other shard has, so each sibling waits for the other.
The cure is to admit a rewrite if the parts that all sharers still use would fit, but only each sharer's server knows its part. A fixed share of the file for each would need no such knowledge. It was not built, since small children could then use the reserve up while their large siblings never follow.
`MakingRoomTest.andOneOfMostOfTwoShardsThatShareAFile` is expected to fail.

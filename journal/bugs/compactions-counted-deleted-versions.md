# A compaction counted a deleted version, and dropped the live one

Ids: CE1, CE2. Status: fixed.

Found by: an independent test of what a shard stores, at `4aec7cd4`, on real processes and with no fault. Both are holes in [the fix of TC4](deletes-by-time-met-rewrites.md).

## How it showed

A client deleted a column's upper versions, and the family's limit was lowered. The version that was left could be read at first, and was gone seconds or minutes later.

- CE1: the deletes were handed over unflushed in a merge, or came back with a range's undo.
- CE2: the shard moved, and the same delete was given again.

## Cause

A rewrite must not count versions if it leaves out a delete that was made under a higher limit. `EarlierDeletes` judged that by sequences, and they cannot tell.

- CE1: it took a delete for part of the rewrite if an input had a higher sequence. After a merge, that input may hold only other rows.
- CE2: it knew an earlier owner's delete by its epoch. A flush or a compaction drops a tombstone that a later one covers, and the old epoch went with it.

## Fix

A compaction counts no versions if a source that it leaves out has a tombstone that spares older versions, whoever made it and whenever. That goes for every inherited table, run and spill, and for every other file but those that end before the inputs begin. Nothing is remembered about files, so no rewrite can spoil it.

The one exception is the shard's own unflushed deletes, for which it knows the limits. Without it, a table that deletes all the time would never lose a version. Those are told by their counters, which order all edits of one opening. Runs and flushes need only this part.

| option | why not |
|---|---|
| Note the latest inherited delete at the opening, and count only in rewrites that reach it | It still compares sequences across rows. A file of other rows can carry the inputs past that mark, while the delete lives on as a later tombstone elsewhere |
| Let each file inherit the doubt of its inputs | Exact, but it is state to carry through every seal, merge, flush and compaction, and it is lost at each move anyway |
| Count nothing until the inheritance is flushed | On full disks, the compaction that makes room would wait for a flush that needs it |

None of the three was built.

## What it costs

A compaction of older files now counts no versions while a later file has such a tombstone, even if no limit ever changed. If it is for garbage, it flushes and takes all files instead. That happens only once about a quarter of the shard is dead. It was not timed. Reads, writes, flushes and tables with no such deletes are as before.

## Tests

Three cases in `DeletesByTimeTest` failed without the fix.

`RewriteModelTest` is new. It has three rows of one column, and runs deletes by time and changes of the limit against compactions of some files, handovers, merges, loads, undos, and writers whose changes are in flight together or arrive in the middle of a compaction.
Without the fix, 10 of its first 1,000 seeds failed. With only CE2 cured 8 did, and with only CE1 cured the other 2. CI runs 300, among which are seeds 187 and 212 for CE1, and 26 for CE2.

Its first form found neither in 1,000 seeds. Every shard stopped with some fresh puts and deletes in its log, and those made the old rule cautious by accident. Now most flush first, as a real handover does, and a new owner is often made to compact at once.

With the fix, 20,000 fresh seeds of it passed.

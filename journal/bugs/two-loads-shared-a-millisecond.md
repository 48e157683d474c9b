# A load replaced the versions of an earlier one

Ids: CO2. Status: fixed in part.

Found by: an independent test of the core at `3267f43f`.

## How it showed

In a table of milliseconds, after the time had gone back, the second of two loads replaced the first one's cells.

## Cause

A load took the shard's highest timestamp plus one microsecond, which was then rounded down.

## Fix

[PC9's fix](load-took-the-floor-of-its-shard.md) already took the next whole millisecond. The shard now also counts that as picked, or a put or a second load that came before the attaching would get the same one. The fix costs nothing.

What is left: the shard forgets that if it moves before the attaching. And a row that is itself far ahead gets its next timestamp both from a load and from a put that is made while the load is staged.
In both cases the load replaces the put's version. `LaggingWritersTest.aLoadAndAPutInARowThatWasStampedAheadAreBothKept` and `soTheyAreIfItIsOnlySecondsAheadAndItsShardMoves` show that, and are expected to fail.

Test: `LoadTimestampTest`, seen to fail without the fix.

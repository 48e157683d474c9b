# A load replaced the versions of an earlier one

Ids: CO2. Status: fixed in part.

Found by: an independent test of the core at `3267f43f`.

## How it showed

In a table of milliseconds, after the time had gone back, the second of two loads replaced the first one's cells.

## Cause

A load took the shard's highest timestamp plus one microsecond, which was then rounded down.

## Fix

[PC9's fix](load-took-the-floor-of-its-shard.md) already took the next whole millisecond. The shard now also counts that as picked, or a put or a second load that came before the attaching would get the same one. The fix costs nothing.

Test: `LoadTimestampTest`, seen to fail without the fix.

## A load and a put

The shard forgot that pick if it moved before the attaching. And a row that is itself far ahead gave its next timestamp both to a load and to a put that was made while the load was staged. The load then replaced the put's version.

- A load's timestamp that raises the shard's floor above the clock is now logged, as an edit with no cells in the existing format. It is durable before the coordinator or a file has it.
- While the floor is far ahead, a put that searches a row which is ahead leaves the next timestamp free, and a load takes just that one. This needs no memory, so it holds after a move. The load claims the row while it searches, and also looks above the floor that it began with.

| option | why not |
|---|---|
| Give every row that is ahead one timestamp above the shard's floor | A row that is seconds ahead could go hours ahead, which is PC9 again |
| Leave one free in every row that is not behind the clock, as we did at first | A row that was merely busy gained two units with each put. `DataModelTest` caught that, so a row must now be over a second ahead |
| Remember each loaded row | The memory has no bound, and would have to be stored |
| Even timestamps for puts, and odd ones for loads | A busy row in a table of milliseconds would outrun the clock for ever |

Tests, seen to fail without the fix: `LaggingWritersTest.aLoadAndAPutInARowThatWasStampedAheadAreBothKept` and `soTheyAreIfItIsOnlySecondsAheadAndItsShardMoves`. The two after them add a restart, and a row below the floor.

Cost: beginning a file waits for the shard's edits in flight. A row that is over a second ahead, and is not among the 16 written last, gains two units with a put. In a table of milliseconds the clock catches up with it only below 500 puts a second, where that was 1,000.

## What is left

Two loads that are staged at once both take the free timestamp of a row that is far ahead. `twoLoadsThatAreStagedAtOnceInSuchARowAreBothKept` is expected to fail.
By reading, a put can still meet a staged load's timestamp in these cases, which have no test:

- The shard's floor is far ahead, but the row is under a second ahead.
- The row's newest version is deleted, and later puts climb from an older one.
- The time steps back during the load, or the put comes just as the clock reaches the row's loaded timestamp.
- The shard splits before the new edit is flushed, so that only one child replays it.

A whole cure needs a stored record of each row's timestamp in each load.

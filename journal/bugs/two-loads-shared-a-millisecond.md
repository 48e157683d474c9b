# A load replaced the versions of an earlier one

Ids: CO2. Status: fixed.

Found by: an independent test of the core at `3267f43f`.

## How it showed

In a table of milliseconds, after the time had gone back, the second of two loads replaced the first one's cells.

## Cause

A load took the shard's highest timestamp plus one microsecond, which was then rounded down.

## Fix

[PC9's fix](load-took-the-floor-of-its-shard.md) already took the next whole millisecond. The shard now also counts that as picked, or a put or a second load that came before the attaching would get the same one. The fix costs nothing.

Test: `LoadTimestampTest`, seen to fail without the fix.

## A load and a put: the first attempt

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

That left five cases. Two loads that were staged at once both took the free timestamp of a row that was far ahead. And a put could meet a staged load's timestamp in these:

- The shard's floor is far ahead, but the row is under a second ahead.
- The row's newest version is deleted, and later puts climb from an older one.
- The time steps back during the load, or the put comes just as the clock reaches the row's loaded timestamp.
- The shard splits before the new edit is flushed, so that only one child replays it.

We thought that a whole cure needed a stored record of each row's timestamp in each load. It does not.

## The cure: two sets of timestamps

A put goes either above the shard's floor or, while that is far ahead, above its own row. Each way now has one rule that keeps it clear of every load.

- **Above the floor.** The floor is logged whenever a load is given a timestamp, and not only if that is ahead of the clock. Every shard that inherits the edit replays it, whatever its row, as it does a horizon. Like a horizon, it causes no flush.
- **Above the row.** Loads take only every sixteenth of the table's timestamps, and such a put skips those. It needs to know nothing of any load, so deletes, steps and moves do not matter. The timestamp that was left free is gone.
- **Two loads** are kept apart by the floor, unless that is far ahead. The coordinator then gives the second no timestamp for those rows, and its first cell that needs one fails it, with the reason. Cells with their own timestamps are taken.

No stored form changed. A server of the last release stamps as it used to, so the cure holds once every server has been upgraded.

| option | why not |
|---|---|
| Refuse every cell without a timestamp while the floor is far ahead, and roll a load back if the time steps back | It deletes the search of rows. But clocks that were a year ahead for two minutes would bar plain loads for a year, and the rollback needs a mark in the coordinator's state |
| All puts skip the loads' timestamps, and no floor is logged | In a table of milliseconds, every sixteenth put of a sound cluster would be a millisecond ahead |
| A load waits until its timestamp has passed on every server | That is up to 10 s for each load |

None of the three was built.

**Cost.** A load's timestamp is up to 16 units ahead, so at most 16 ms. A shard picks it once for each load: picking for each file, as before, put timestamps a second ahead after 1,000 files, and would now have made that 16 s.
A load logs one small edit in each shard, and one for each row that is ahead. The clock catches up with a busy row that is ahead by 3% a second, where that was 9%, but such a row no longer gains two units with a put.

**Tests.** `LoadTimestampTest` has the first, third and fourth case. Six of its seven cases failed without the cure, and so did `LaggingWritersTest.ofTwoLoadsThatAreStagedAtOnceInSuchARowOneMustComeAgain`.

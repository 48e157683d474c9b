# One slow writer holds up a later limit on age

Ids: PC11, N16. Status: open, fixed in part.

Found by: an independent test of procedures and limits at `67bf8071`.

## How it showed

A client whose clock was two years behind put one row. Under a later limit of 30 days, other rows that were a year old still showed.

## Cause

A `WriterLag` keeps a slow writer's cells from expiring early, and applied to its whole shard and family.

## Fix

A lag names only the row of its put. Once a shard has eight, it joins those of a like size into one range.
The time still hides cells by one limit for the shard, which waits for the lags. But a request first logs horizons for the rows that no lag reaches (`HorizonKeeper.raiseBesideLags`). Reads already heed horizons that are ahead of the time, so no format changes.

A mark in each cell would be exact. We built that, and [it lost data](marked-puts-were-lost.md).

## What it costs

While a lag holds a limit back, a shard that gets requests logs up to one edit a second for that family. A slow writer costs an edit for each row outside its range so far. Neither was timed.

## What is left

- Other writers' cells are still late in the slow writer's rows, within a joined range, and under lags that were stored earlier.
- The other rows expire up to 1 s late, and their space is freed only once the lag has passed.
- By reading: a shard that is closing logs no horizon, so it can show cells that expired since its last.

## Tests

In `LaggingWritersTest`, `aSlowWriterHoldsUpTheExpiryOfNoOtherWritersCell` was an expected failure and now passes. `everyRowOfASlowWriterLastsWhileThoseAroundThemExpire` adds a split, a merge and a restart. `aSlowWriterHoldsUpNoOtherCellOfItsRow` is marked as a known bug.

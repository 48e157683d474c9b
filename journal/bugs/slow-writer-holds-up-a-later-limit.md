# One slow writer holds up a later limit on age

Ids: PC11, N16. Status: fixed, from cluster version 10.

Found by: an independent test of procedures and limits at `67bf8071`.

## How it showed

A client whose clock was two years behind put one row. Under a later limit of 30 days, other rows that were a year old still showed.

## Cause

A `WriterLag` keeps a slow writer's cells from expiring early, and applied to its whole shard and family.

## The first fix

A lag names only the row of its put. Once a shard has eight, it joins those of a like size into one range.
The time still hides cells by one limit for the shard, which waits for the lags. But a request first logs horizons for the rows that no lag reaches (`HorizonKeeper.raiseBesideLags`). Reads already heed horizons that are ahead of the time, so no format changes.

That left other writers' cells late in the slow writer's rows, and within a joined range.

## A mark in each put

A put from a clock that is behind now has a bit in its tag. Its lag says so, and the horizons beside such a lag cover every row but spare the marked puts. A version that one change deletes and puts back keeps its mark.

We had rejected this because a read stops at a column's first expired version. But it goes on past one that a horizon hides. The real trouble is that a column's versions no longer expire from the bottom up:

| what an expired version counts for | verdict |
|---|---|
| Nothing, as if deleted | A marked put that the limit on versions had hidden would come out from behind it |
| A version, though hidden | A later put with a lower timestamp would be acknowledged and never seen |
| **A version, but only against marked puts, and only in the period in which it expired** | Taken (`VersionFilter`). Compactions keep it while a marked put may lie below |

The first two were only thought through. Our first draft of the third lost data: a compaction passed over the expired version, counted the marked ones behind it, and so dropped a later put. A test against a model found that in 211 of 1,000 seeds, and finds none now.
A slow condition must also read its row again if a marked put has become a column's newest, so a read under a lag looks up to 16 versions further down.

## What it costs

While a lag holds a limit back, a shard that gets requests logs up to one edit a second for that family. A slow writer costs an edit for each row outside its range so far. Neither was timed.

## What is left

- A lag from before version 10 still holds back its whole rows, since nothing says which puts were the slow writer's.
- By reading: if the time steps back while a lag is in force, and the limit is then removed, a version that had expired can still count against a later marked put.
- Marked puts all wait for the slowest writer of their shard.
- If a limit is raised while a lag is in force, what it hid in that lag's rows stays stored.
- The other rows expire up to 1 s late, and their space is freed only once the lag has passed.
- By reading: a shard that is closing logs no horizon, so it can show cells that expired since its last.

## Tests

In `LaggingWritersTest`, `aSlowWriterHoldsUpTheExpiryOfNoOtherWritersCell` was an expected failure and now passes. `everyRowOfASlowWriterLastsWhileThoseAroundThemExpire` adds a split, a merge and a restart. `aSlowWriterHoldsUpNoOtherCellOfItsRow` failed until puts were marked. `MarkedPutsTest` has the model, with flushes, compactions, crashes and a raised limit.

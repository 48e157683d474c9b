# One slow writer holds up a later limit on age

Ids: PC11, N16. Status: open.

Found by: an independent test of procedures and limits at `67bf8071`.

## How it showed

A client whose clock was two years behind put one row. Under a later limit of 30 days, other rows that were a year old still showed.

## Cause

A `WriterLag` keeps a slow writer's cells from expiring early, and applies to its whole shard and family.

## What a fix needs

The lag must reach only that writer's cells. Reads, horizons and compactions all take one lowest timestamp for a family, so each would have to tell cells apart. That has been read through but not tried.

Test: `LaggingWritersTest.aSlowWriterHoldsUpTheExpiryOfNoOtherWritersCell`, marked as a known bug.

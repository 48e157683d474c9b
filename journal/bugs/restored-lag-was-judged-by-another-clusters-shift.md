# A slow writer's cells expired early once they were restored in another cluster

Ids: TM1. Status: fixed for restores at cluster version 13.

Found by: an independent test of expiry, at `4aec7cd4`.

## How it showed

A cluster had once been off for a minute. A client whose clock was 55 s slow put cells there, the table was restored in a new cluster, and both copies got a limit of 50 s. The first kept the cells for that long, and the second had none after 15 s.

## Cause

A [writer's lag](timestamps-without-right-clocks.md) is stored with the shift of the cluster's time. If the shift is lower later on, the time has stepped back, and that much of the lag is made up for.
Each outage adds to a shift, and another cluster's knows nothing of those. So the lag lost all the time for which its first cluster had been off.

## Fix

Lags now go by a shift of the *table*, which is the cluster's plus a number in the schema (`InheritedSteps.shiftAt`). A restore sets that number so that the table's shift goes on from where the backup left it. Lags of any number of clusters can then be compared as they are, also where one covers or absorbs another, and files do not change.

A backup from more than 10 s in the future counts as a step back, as it does for the inherited steps. The number is never negative, since too large a shift only keeps cells for longer.

| option | why not |
|---|---|
| Store the source's shift and last epoch, and judge older lags by them | A lag has no epoch, and a table that has moved twice would need a list |
| Take no step back off a lag | After clocks that were a year ahead had been mended, cells would stay for a year too long |

## What it costs

One field in a schema, from version 13 (`INHERITED_SHIFT`). If a cluster's time was ahead during a backup and is mended before the restore, the cells of writers who then seemed slow may expire late, by no more than the backup's age and 10 s.

## Tests

`LaggingWritersTest.aSlowWritersCellLastsAsLongInAClusterThatHasBeenOffForLess` failed without the fix. `InheritedStepsTest` has a second move, and a backup from the future.

## What is left

A table that is restored before the upgrade to version 13 is finalized has no such number, and nothing records its source's shift. Restoring the backup again afterwards gives it one.

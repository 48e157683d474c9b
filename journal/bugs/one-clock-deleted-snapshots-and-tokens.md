# One coordinator's clock deleted snapshots and forgot tokens

Id: PC2, PC5, PC6. Status: fixed in part.

Found by: an independent test of procedures at `67bf8071`, on real processes.

## What a user saw

With the active coordinator's wall clock nine hours ahead, a snapshot for eight hours went at once. When its monotonic clock leapt by a day, a fresh drop lost its undo, and one token truncated a table twice.

## Cause

Expiry asked two clocks, but the span for the second was worked out from the first. The engine's clock was the local monotonic one.

## Fix

Snapshots are dated and expired by the cluster's time, and none expires while that is undecided or in doubt. The engine's clock is [held to the running time](../decisions/the-engines-clocks.md). A pause of the coordinator counts only 5 s until other machines bear it out, which also leaves a load's client the time to renew its lease.

## What is left

While no running time can be decided, as with every server away, a fast clock is still believed. The engine's clock then stands still afterwards until the running time has caught up.
`DeletionByTimeTest.norWhileEveryServerIsAway`, `norDoesItThenDeleteAnUndo` and `orForgetAToken` show an early deadline, a lost undo and a second truncation. They are expected to fail.

## Tests

`DeletionByTimeTest.aSnapshotExpiresByTheClustersTime`, `aLeapDeletesNoUndo`, `norDoesItForgetAToken` and `aFastClockPassesNoDeadlineEarly` were seen to fail without the fix.

## Cost

Snapshots and tokens are kept for longer while the cluster's time is behind, as after a full stop.

# One coordinator's clock deleted snapshots and forgot tokens

Id: PC2, PC5, PC6. Status: fixed in part. The rest is stated in the manual, not fixed.

Found by: an independent test of procedures at `67bf8071`, on real processes.

## What a user saw

With the active coordinator's wall clock nine hours ahead, a snapshot for eight hours went at once. When its monotonic clock leapt by a day, a fresh drop lost its undo, and one token truncated a table twice.

## Cause

Expiry asked two clocks, but the span for the second was worked out from the first. The engine's clock was the local monotonic one.

## Fix

Snapshots are dated and expired by the cluster's time, and none expires while that is undecided or in doubt. The engine's clock is [held to the running time](../decisions/the-engines-clocks.md). A pause of the coordinator counts only 5 s until other machines bear it out, which also leaves a load's client the time to renew its lease.

## With every server away

At first a fast clock was still believed while no running time could be decided. Now the log's clock stops 10 s after the last time that another machine confirmed, and that spell is never made up for.
Without servers, the monotonic clocks of file nodes and standbys confirm it (`PacedClock`). In a cluster of one machine, any other process does.
Deadlines go on while nobody confirms anything, since an operation must not commit late.

Two drafts failed their tests, because we had overlooked that a coordinator which hears no server resigns every 10 s.

| draft | how it failed |
|---|---|
| Each term may run 10 s ahead | An undo aged by 313 s in 120 s, as without the fix. The lead is now carried from term to term |
| Each term counts unconfirmed time for deadlines | None ever passed. The process now keeps that count (`DeadlineCredit`) |

## What is left

If no other machine shows a clock, as on HDFS with no server and no standby, deadlines pass early. A fast clock then looks like a sound one, for which they must pass. `DeletionByTimeTest.whileEveryServerIsAwayItDoesAndTheOperationIsRolledBack` asserts that.
By reading, a coordinator that has had no cluster's time for 15 s also judges the operations that it took over by its wall clock.

A last machine whose server is up ages undo and tokens [as it does cells](very-fast-clock-is-believed.md#the-last-of-several-machines).

## Tests

`DeletionByTimeTest.aSnapshotExpiresByTheClustersTime`, `aLeapDeletesNoUndo`, `norDoesItForgetAToken` and `aFastClockPassesNoDeadlineEarly` were seen to fail without the fix.
So were `norDoesItThenDeleteAnUndo`, `orForgetAToken`, and the two tests of a fast clock in `FastCoordinatorWithNoServerTest`.

## Cost

Snapshots and tokens are kept for longer while the cluster's time is behind, as after a full stop.
While a coordinator hears no server and no other machine, no undo expires or gives way to a lack of room, and no load's lease ends. One that has heard no server asks four file nodes and the standbys for their clocks four times a second.

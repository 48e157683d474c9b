# A deadline stood still while no coordinator was active

Id: PC4. Status: fixed.

Found by: an independent test of procedures at `67bf8071`, on real processes.

## What a user saw

A truncation with 10 s to go waited out 30 s without a coordinator. It then ran, and deleted a row that was written long after its deadline.

## Cause

Deadlines were kept only on the engine's clock, which stops with the coordinator. Servers do not stop.

## Fix

A submission also stores its deadline in the cluster's time, if the caller set one, or if it is a drop, an alteration, a deletion of rows or the restore of a snapshot. A successor judges both in the very turn of the commit. [The decision](../decisions/the-engines-clocks.md) has the options.

It needs cluster version 9. After a takeover such a commit waits until the time is decided, and goes by its own wall clock if that takes over 15 s. A long outage, or a takeover and a step of the cluster's time, now rolls such operations back. Holds are exempt.
At first the coordinator that accepted an operation went by the time of day too. A step of the time then rolled it back, which `LaggingWritersTest.soDoesOneThatWaitedWhileTheTimeStepped` forbids.

## Tests

`DeletionByTimeTest.aDeadlinePassesWhileNoCoordinatorIsActive`, also with the whole cluster off, and `soDoesTheUsualDeadlineOfADrop`. All were seen to fail without the fix.

## Cost

After a takeover, a commit that has a deadline may wait up to 15 s for the time.

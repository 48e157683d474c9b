# An interrupted export left its clone behind

Id: OP13. Status: fixed.

Found by: an independent test of the operator's tools at `67bf8071`, on real processes.

## What a user saw

An export that was stopped while its clone was opening left a table `export-...` with no limit on age.

## Cause

The hook that drops the clone was added only once the clone had completed.

## Fix

The hook is added first. It repeats the clone's request by its token and then submits the drop, which so queues behind the clone whether or not the first request had arrived. It waits for neither.

## Tests

`ExportProcessTest.anExportThatIsStoppedWhileItsCloneOpensLeavesNoClone` was seen to fail without the fix. A first form of it killed the only server to hold the clone up, and never saw a clone that was running.

## Cost

A clone that nobody will read still opens before it is dropped.

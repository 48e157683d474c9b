# An interrupted export left its clone behind

Id: OP13. Status: fixed.

Found by: an independent test of the operator's tools at `67bf8071`, on real processes.

## What a user saw

An export that was stopped while its clone was opening left a table `export-...` with no limit on age.

## Cause

The hook that drops the clone was added only once the clone had completed.

## Fix

The hook is added first. It repeats the clone's request by its token, waits for it, and then submits the drop.

A first form did not wait, in the belief that the drop would queue behind the clone. The tester's program showed that it is refused while the table is not yet made. Our own test had passed, since it stops the command a little later.

## Tests

`ExportProcessTest.anExportThatIsStoppedWhileItsCloneOpensLeavesNoClone` was seen to fail without the fix. A first form of it killed the only server to hold the clone up, and never saw a clone that was running.

## Cost

A clone that nobody will read still opens before it is dropped, and the command ends only then.

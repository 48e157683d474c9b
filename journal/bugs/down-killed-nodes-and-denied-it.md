# `cluster down` killed a deployed machine, and denied it

Id: OP9. Status: fixed.

Found by: an independent test of the operator's tools at `67bf8071`, on real processes.

## What a user saw

Given a machine's folder, `cluster down` killed all of its nodes, said that there was no cluster, and exited with 0.

## Cause

Each of the two commands took any folder without its own settings for a deleted one, and killed that folder's processes as strays.

## Fix

Both use `Strays`, which refuses a folder of the other kind, and otherwise says how many nodes it killed. A folder that was never set up is still no error, since scripts stop a machine before its first start.

## Tests

`MachineCommandsTest.clusterDownLeavesAMachineAloneAndStraysAreNotKilledInSilence` was seen to fail without the fix.

## Cost

None.

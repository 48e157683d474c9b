# A gateway that died left a restore half done

Id: CN17. Status: fixed.

Found by: an independent test of the clients at `2e3b458a`, on real processes.

## What a user saw

`RestoreTable` ended `UNAVAILABLE`, and its retry said `ALREADY_EXISTS`. But the table kept its limit on versions, and so discarded later ones.

## Cause

The fix of GW5 made the clone, and then lifted the limits with a second operation. Only the gateway's memory joined the two.

## Fix

The clone lifts the limits on versions itself, as it does those on age.

## Tests

The gateway's `BackupsTest.aRestoredTableHasEveryCellOfTheBackupAndNoRuleForGarbage` now demands that the clone is the last operation. It was seen to fail.

## Cost

A flag in two stored records. Below cluster version 10 there are still two operations.

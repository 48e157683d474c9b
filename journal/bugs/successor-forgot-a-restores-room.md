# A successor forgot the room of a running restore

Id: PC22. Status: fixed.

Found by: reading [the fix of UN3](room-on-three-nodes-was-overrated.md), and then shown in the simulation.

## How it showed

A restore of 12 MB was running where 15 fitted. After a takeover its manifest could not be read at once, and a second restore of 12 MB was admitted. Together they fill the disks, which costs undo.

## Cause

A restore claimed its room again only once the successor had read its manifest.

## Fix

The restore's record has its size, and `RoomClaims` goes by the records. To make new restores wait for the claims of old ones would let a hung place hold up all others.

## Tests

`BackupLimitsTest.norByASuccessorThatCannotReadTheManifestOfTheFirstAtOnce` was seen to fail without the fix. A first test only raced the two restores. It failed with the fix too, since a trimmed log had made room for both.

## Cost

One field in the record. An older coordinator drops it, and it is back once a newer one has read the manifest.

# A damaged `cluster-id` kept a machine's servers down

Id: OT3. Status: fixed.

Found by: an independent test of the operator's tools at `67bf8071`, on real processes.

## What a user saw

After that one small file was damaged, none of the machine's servers started until somebody replaced it.

## Cause

`SavedClusterId` threw for anything that was not an id, though the id can be learned again.

## Fix

Such a file counts as absent, with a warning that names it, and is written anew. One that names another cluster is still refused.

## Tests

`ClusterIdOptionTest.aDamagedNoteOfTheIdIsWrittenAnew` was seen to fail without the fix.

## Cost

That one start is as open to another cluster at the same addresses as a first start is (K39), unless the id is given in the options.

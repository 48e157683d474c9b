# A second try denied what the first had done

Id: SN3, RC1, UP3. Status: fixed.

Found by: independent tests of bulk loads, of recorded requests and of upgrades at `67bf8071`, on real processes.

## What a user saw

A repeated `BulkLoad.commit` failed with the effect `NONE`, and the load was in the table. A drop that a new coordinator had accepted was refused with `NONE` by an older successor.

The same test of upgrades read that at version 5 `table drop` says only afterwards that it cannot be undone.

## Cause

A failure that came before the token was looked at was taken to speak for every copy of the request.

## Fix

Once a commit may have happened, a later one only sends the same request, and any failure that is not its outcome has an unknown effect. So has a refusal of unknown fields at a second try. A coordinator that cannot parse a request now looks its token up before it refuses.

At version 5 the command line refuses a confirmed drop or alteration without `--purge`. The coordinator does not, since clients of that version have no way to ask for a purge. So a program's drop is still final there. That part of N12 is open, and `UndoAndRoomTest` has its expected failure.

## Tests

`LoadOutcomeTest.aRepeatedCommitNeverDeniesALoadThatIsAttached` and `AdminTest.soIsAnOlderCoordinatorsRefusalOfAField` were seen to fail without the fix. `StoredClusterTest` tries the drop, and was run only with it.

## Cost

Some failures that said that nothing had happened now say that the effect is unknown.

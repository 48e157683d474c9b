# A second try denied what the first had done

Id: SN3, RC1, UP3, part of N12. Status: fixed.

Found by: independent tests of bulk loads, of recorded requests and of upgrades at `67bf8071`, on real processes.

## What a user saw

A repeated `BulkLoad.commit` failed with the effect `NONE`, and the load was in the table. A drop that a new coordinator had accepted was refused with `NONE` by an older successor.

The same test of upgrades read that at version 5 `table drop` says only afterwards that it cannot be undone.

## Cause

A failure that came before the token was looked at was taken to speak for every copy of the request.

## Fix

Once a commit may have happened, a later one only sends the same request, and any failure that is not its outcome has an unknown effect. So has a refusal of unknown fields at a second try. A coordinator that cannot parse a request now looks its token up before it refuses.

Below version 6 the client refuses a drop that does not purge, and marks such an alteration as one that must keep its cells (`UndoCheck`). At first only the command line did so, and a program's drop stayed final (N12). The coordinator cannot refuse, since clients of that version have no way to ask for a purge. So an older client's drop is final there, as its manual says.

The first `UndoCheck` took the purge off every request at version 5. That, and the mark, made a retry after `upgrade finalize` a different request, which was refused though it had happened. The purge now stays for every build that is known to understand it, and a coordinator also looks for the marked form of an alteration.

## Tests

`LoadOutcomeTest.aRepeatedCommitNeverDeniesALoadThatIsAttached` and `AdminTest.soIsARefusalThatAnUpgradeWouldEnd` were seen to fail without the fix. So was `UndoAndRoomTest.aProgramsDropIsNotFinalUnaskedAtVersion5`. `StoredClusterTest` tries the drop, and was run only with it.

## Cost

Some failures that said that nothing had happened now say that the effect is unknown.
A client asks for the cluster's version before its first drop or alteration. If a purge is given to a coordinator from before version 7, and again with its token after that is upgraded, the second is refused as a different request.

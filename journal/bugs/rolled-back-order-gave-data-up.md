# A `lost abandon` that was rolled back had given data up

Id: RD42. Status: fixed.

Found by: an independent test of the operator's work at `67bf8071`, as a lead from reading. A test then showed it.

## How it showed

An order whose deadline had passed on its way was rolled back. Yet the log that it named left the list of losses, which frees its only whole copy for deletion, and a client's report of a loss was dismissed.
If the coordinator died at that point, the retry was refused with "none of that is both lost and needed", though the order had taken effect.

## Cause

The coordinator did those things while it worked out the operation's arguments, before any operation existed.

## Fix

The first step after the commit does them, and a successor repeats that (`LossAcceptance`). No stored format changes. If an older build takes over just then, the operation completes with that loss still listed, and the order must be repeated.

## Tests

Both cases of `RolledBackOrderTest`, and `StoreOnOldDisksTest.anOrderToGiveItUpThatIsRolledBackDoesNotSilenceThatClient`, were seen to fail.

## Cost

An order that names a log makes a few more calls to the catalog.

## The silent nodes

Which nodes are silent was still recorded first. That mattered if an earlier order for the same file had committed, and waited for a node that went away since. A second order gave that node up even if it was rolled back.

To ask which nodes are silent after the commit would let a successor give up nodes that fell silent after the order, which is worse. So from cluster version 11 the operation stores their names (`LossConsent`), and the same first step hands them to storage.
It then forgets them, or a successor would put an old order's names back over a later one's.

One thing was new. Storage lists losses only in its leader's memory, so a restart between the order and that step could leave nothing to record, and the salvage would wait for ever. A path that is not on the list then counts with all of its segments, for the same named nodes.
To store the segments in the operation was weighed: 10,000 files would make a record of about 2 MB.

`AbandonDamagedLogTest.anotherOrderThatIsRolledBackDoesNot` was the expected failure, and now passes unchanged. A cluster that is still at version 10 cannot store the names, and behaves as before.

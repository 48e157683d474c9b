# A `lost abandon` that was rolled back had given data up

Id: RD42. Status: fixed in part.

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

## What is left

Which nodes are silent is still recorded first. Only a salvage reads that record, so it matters only if an earlier order for the same file has committed, and waits for a node that went away since. A second order gives that node up even if it is rolled back.
`AbandonDamagedLogTest.anotherOrderThatIsRolledBackDoesNot` is the expected failure.

To record it after the commit would let a successor give up nodes that fell silent after the order, which is worse. The cure is to store the nodes' names in the operation, and needs a new cluster version.

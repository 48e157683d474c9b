# Two builds made different schemas of one log

Id: RD40. Status: fixed.

Found by: a reading of the changes since `2e3b458a`. No release had it.

## How it showed

A log of version 9 has two undos of range deletes, and the first falls between the second's delete and its undo. `2e3b458a` gives a family two returned ranges, and the new build gave it one, under the same version of the schema.
So amid an upgrade, the schema depended on which coordinator had replayed the log. We showed that by applying the same changes with both builds' classes. We did not look for a wrong answer on a real cluster.

## Cause

`SnapshotSpared` names only the snapshot, and replay computes the schema. [The fix of BL1](undos-swelled-the-schema.md) changed a comparison that both the operation and its replay use, with no gate.

## Fix

Below version 10, `ReturningRows` compares the histories of all rows, as `2e3b458a` does. BL1 does not come back, since snapshots keep shortened lists only from version 10.
To log the resulting schema would rule this kind of fault out, but logs of version 9 would still need the old computation.

We read the other changes to `state/` since `2e3b458a`. Each is gated, or acts only on records that version 9 cannot have. The limit of 100 ranges, which `36d80b43` lifted, was never checked in replay.

## Tests

`ReturningRowsTest.aLogOfVersion9IsReplayedAsThatReleaseDid` was seen to fail without the fix, and passes on the classes of `2e3b458a`.

## Cost

Until the upgrade is finalized, overlapping undos record some ranges that they do not need, as they did before.

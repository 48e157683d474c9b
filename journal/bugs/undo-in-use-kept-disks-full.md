# An undo that was being restored kept disks full

Id: TN3. Status: fixed. The mechanism and its tests have since gone: [undo no longer gives way](promised-undo-gave-way.md).

Found by: [an independent test](../runs/independent-test-of-manifests.md) of the rule that undo goes a quarter at a time.

**How it showed.** Disks were exhausted, and the oldest undo was being restored. The restore waited for room for its flush. A later undo held that room, and did not give way.

**Cause.** Each round chose the oldest quarter, and only then found that it was in use. Full disks used to take every undo that was free.

**Fix.** On full disks the choice is made among those that are not in use. Disks that are only short still wait for the oldest: flushes have room there, so its restore ends, and a younger undo should not pay for those seconds.

**Test.** `UndoAndRoomTest.anUndoWhoseRestoreWaitsForRoomDoesNotShieldTheOthers` failed without the fix. Its first form passed, because the truncated table still had the undo's file until its next flush, and so that undo was never chosen.

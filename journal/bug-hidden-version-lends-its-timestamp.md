# A version that a former limit hid can lend its timestamp to a gateway's put

Id: G13. Status: open.

Found by: a tester, with real processes, who attacked the fix for [G4](bug-put-at-a-shown-timestamp-vanished.md).

## What a user sees

A family's limit has hidden a version that a server stamped, and has then been raised. A put through a gateway at that version's whole millisecond is read back with the hidden version's timestamp, up to 999 microseconds later,
unless a compaction has removed that version first. The value and the millisecond are right. Compare timestamps only to the millisecond.

## What is known

It came with the fix for G4, which we kept, since G4 lost acknowledged puts. `PickedVersions` seeks straight to the millisecond, and so cannot count the versions above it.
No fix has been tried. For a version that was written under former limits, it could go through the column with a `VersionFilter`.

`PutInPlaceTest.itTakesNoTimestampFromAVersionThatAFormerLimitHid` is expected to fail.

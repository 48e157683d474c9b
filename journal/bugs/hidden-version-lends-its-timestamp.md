# A version that a former limit hid can lend its timestamp to a gateway's put

Id: G13. Status: fixed.

Found by: a tester, with real processes, who attacked the fix for [G4](put-at-a-shown-timestamp-vanished.md).

## How it showed

A family's limit has hidden a version that a server stamped, and has then been raised. A put through a gateway at that version's whole millisecond is read back with the hidden version's timestamp, up to 999 microseconds later,
unless a compaction has removed that version first. The value and the millisecond are right.

## The cause

It came with the fix for G4. `PickedVersions` seeks straight to the millisecond, and so cannot count the versions above it.

## The fix

If that finds a version which was written under former limits, the column is read again from its top, through the `VersionFilter` that reads use. Only the versions that it shows can be replaced.

`PutInPlaceTest.itTakesNoTimestampFromAVersionThatAFormerLimitHid` failed before. `itStillReplacesTheVersionsThatAFormerLimitLeft` guards G4's fix on the new path.

## What it cost

Such a put passes every newer version of its column. Other puts cost what they did.

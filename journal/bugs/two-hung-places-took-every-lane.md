# Two hung places took every lane of a server

Id: OT9. Status: fixed.

Found by: an independent test of the operator's tools at `2e3b458a`, on real processes.

## What a user saw

Two backups went to two folders of one mount, which hung. A restore of ten rows from a healthy place did not end, even after both were cancelled.

## Cause

Each place could have all lanes but one, so two had all. A thread in a hung mount cannot be ended, and keeps its lane.

## Fix

In `CopyLanes`, while no copy has moved for 5 s, a place that has no lane gets an extra one. It does not matter how many names the hung store has.

To tell stores apart by mount or bucket would need a look at the hung mount, and two stores can hang together. To take back only cancelled batches' lanes would help nobody until the cancel.
A lane for every place at all times would undo the bound on memory.

## Tests

`BackupLimitsTest.copiesThatHangInSeveralPlacesHoldUpNoOtherPlace` was seen to fail without the fix.

## Cost

While all else stands still, each further place may take up to 12 MiB, and copies one file at a time on each server.

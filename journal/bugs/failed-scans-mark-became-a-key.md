# The mark of a failed scan became part of a row's key

Id: OT5. Status: fixed.

Found by: an independent test of the operator's tools at `3267f43f`, which tried to break the fixes of backups and commands on real processes.

## What a user saw

The output of a failed scan, joined to another file, was imported with exit code 0, and with a row `(cut off) c0000000`.

## Cause

The fix of OP7 relied on the mark's missing newline, so the next file's first line made it valid.

## Fix

The mark has four tabs, which no line may have, so older builds refuse it too. `import` names the cause.

## Tests

`StoreCommandsTest.whatAFailedScanHasPrintedDoesNotPassForWhole` has the case, which was seen to fail without the fix.

## Cost

None.

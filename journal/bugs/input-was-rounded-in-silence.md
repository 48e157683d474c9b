# Two kinds of input were altered in silence

Id: RD10, RD11. Status: fixed.

Found by: an independent test of the client and the data model at `67bf8071`, as a lead from reading. A test then showed it.

## What a user saw

Two tokens that differed in half of a surrogate pair named one operation (RD10). A limit on age of under a microsecond kept cells for ever (RD11).

## Cause

Protobuf writes `?` for such a half, and the age was rounded down to zero, which means no limit.

## Fix

Both are refused as `INVALID`, as such a key already was.

## Tests

`Utf8TextTest` and `FamilyTest` failed without the fix.

## Cost

None.

# Batches mishandled the client's own limit on memory

Id: RD8, RD9. Status: fixed.

Found by: an independent test of the client at `67bf8071`, as a lead from reading. A test then showed it.

## What a user saw

`getAll` of long keys, or with a large selection, always failed as `OVERLOADED` on an idle cluster (RD8). A batch of writes that was refused for overload had no `retryAfter()`, for which the manual says to wait (RD9).

## Cause

`getAll` counted gets and not bytes. A failure that follows from another took only its code.

## Fix

A part of `getAll` takes at most a sixteenth of the client's memory. Such a failure takes the advice too.

## Tests

`GetAllTest.longKeysDoNotOverfillTheClient` and `WriteTest.aBatchThatIsRefusedForOverload…` failed without the fix.

## Cost

More round trips for a client with under about 30 MB.

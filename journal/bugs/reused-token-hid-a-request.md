# A token that was used again hid the second request

Id: E11. Status: fixed.

Found by: the independent hunt at `0c425d1a`.

**How it showed.** After `table create v --family f --token k`, the command `table drop t --yes --token k` printed "create v: completed", exited 0
and dropped nothing.

**Cause.** The coordinator knew a repeat by its token alone.

**Fix.** A token is now recorded with a 64-bit fingerprint of its request (`Token`). The same token with another request is refused as invalid, and
the error names the operation that has the token. The deadline and the submitter are not part of the fingerprint, so a repeat may change them.

**Test.** `OperationsTest.aTokenThatWasUsedForAnotherRequestIsRefused`, which failed on the code before the fix. The hunt had no program for it.

**Cost.** A submission is stored under a new tag, with eight more bytes. The old tag is not read.

## Attempts to break it

An independent reviewer read the change, and found nothing. The fingerprint is of the request as it was sent, and does not depend on the state of the cluster. It is kept when the outcome is forgotten.

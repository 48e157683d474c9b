# A caller with a slow clock could not delete a range of time

Id: CN2. Status: fixed.

Found by: an independent test of clients at `67bf8071`.

**How it showed.** In a family with a limit on age, such a delete ended `UNAVAILABLE`: "the cell would expire early".

**Cause.** The gateway deletes the column and puts its other versions back. The server took their timestamps for ones from the caller's clock.

**Fix.** `EditBuilder` does not judge the clock by a put of a version that the change's condition has found, or by a change whose condition on cells is not met. It no longer notes a lagging writer for them either.
Leaving the caller's clock out in the gateway would have missed a change that also has a put of its own, and a gateway whose own clock is slow.

**Test.** `CallersClockTest.aRangeOfTimeCanBeDeletedUnderALimitOnAge`, seen to fail.

**Cost.** A server sorts the cells that a condition selects.

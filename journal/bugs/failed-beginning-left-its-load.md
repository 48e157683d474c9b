# A load that failed to begin stayed for a minute

Id: RD24. Status: fixed.

Found by: an independent test of recorded requests at `67bf8071`, as a lead. A test then showed it.

**How it showed.** If `beginBulkLoad` failed after its first call, `stage_files` ran on until its lease ended.

**Cause.** Only closing a load cancelled it, and a caller whose beginning fails has nothing to close.

**Fix.** `beginBulkLoad` cancels what it has submitted.

**Tests.** `BulkLoadTest.aLoadThatFailsToBeginIsCancelled` failed without the fix.

**Cost.** With no coordinator, such a failure waits for one more brief call.

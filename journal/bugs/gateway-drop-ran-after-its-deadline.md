# A drop through a gateway was begun after its caller's deadline

Id: GW1. Status: fixed.

Found by: an independent test of the gateway at `67bf8071`, with real processes.

**How it showed.** A `DropRowRange`, `DeleteTable` or drop of a family waited behind a backup and ended `DEADLINE_EXCEEDED`. It ran when the backup ended, and deleted rows written meanwhile.

**Cause.** The gateway gave operations no deadline, so they had ten minutes. A call's end stopped only the submission.

**Fix.** Every change to a table or backup gets what is left of its call's time, and `Admin.run` cancels it when the caller leaves. A deadline alone misses a caller that cancels, and a cancellation alone misses a gateway that dies.
A submission carried no age, so time on its way to the coordinator was covered only by the cancellation, until [CN11](stale-submission-was-carried-out.md).

**Tests.** `AbandonedAttemptTest.anOperationHasItsCallersDeadline` and `anOperationThatWaitsIsCancelledWhenItsCallerLeaves`. Both were seen to fail.

A backup now frees its table once it has its snapshot, so the drops of the tester's program no longer wait. An independent checker's copy puts them behind `holdTable` with the same deadlines and the same check of rows, and demands that all three time out.
It lost the new row of all three tables at `67bf8071`, and none at `31b2607a`, where the drops were rolled back.

**Cost.** A backup or restore that takes longer than its call's deadline is rolled back.

# `lost abandon` did not end for a file whose rows had been deleted

Id: SN14. Status: fixed.

Found by: a review at `67bf8071`, and shown by an independent test of snapshots.

**How it showed.** A shard had lost a file and was truncated. `lost abandon` opened it, but never ended, and could not be cancelled.

**Cause.** The order waits until the shard's server has reported what it salvaged. A server ignores a reference that is both cleared and given up, and so had nothing to report.

**Fix.** `AbandonLost` removes such references itself, by a change that every release can read. Salvaging them would have brought deleted rows back.

**Test.** `HeldUpOperationsTest.aLostFileOfATruncatedShardIsGivenUp` failed before.

**Cost.** None. The truncated shard still needs the order, since the file has the history that keeps a retry from bringing a row back.

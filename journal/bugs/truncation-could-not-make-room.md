# `truncate --purge` could not make room on exhausted disks

Id: SN13. Status: fixed.

Found by: a review at `67bf8071`, and shown by an independent test of snapshots.

**How it showed.** With 10 MB unflushed and 20 MB free, the truncation was still running after 90 s.

**Cause.** It always flushed first, to keep the outcomes of writes, and exhausted disks allow no flush of over 1 MB.

**Fix.** If disks are exhausted and a flush is still due after 5 s, it commits, discards the shards as a drop does, and puts an empty table with the same families and shards in their place (`TableRenewal`).
That has a new id, and no client sends a write that may have been applied to a table of another id.

A flush of the outcomes alone was considered, and not built. It could only follow the commit, and if the server then died its heir would have to replay outcomes without rows, which needs a new stored form.

**Test.** `HeldUpOperationsTest.aPurgingTruncationNeedsNoRoom` failed before.

**Cost.** It needs cluster version 9. In that case scans that are under way and staged loads fail as after a drop. A range delete still needs its flush, and is rolled back without it.

# A drop waits a day for a log that is lost

Ids: CH1, OT14. Status: fixed in part. The rest is open.

Found by: a review of the checks at cluster version 9, which asked why the three small tests of `LostLogTest` ran for over five minutes.

**How it shows.** A dead server's log is missing. A plain drop of its table commits, and then stays at "close each shard and keep its files". The name stays taken. Nothing is lost.

**Cause.** The snapshot for undo must have every acknowledged write, so the drop waits for the log. It goes on only when that snapshot expires, after a day. The test set no limit on the drop, so it waited through a day of virtual time.

**Fix.** Before its commit, a drop that keeps an undo has the logs of its recovering shards verified, as a restore has its files. If one is lost it is rolled back and names it, and the table stays. It completes after `lost abandon`, or with `--purge`.

To give the undo up would make a drop final that did not ask to be, though the log may yet return. To free the name without the fence would let a server that is only cut off go on taking writes for a dropped table.

A log that is lost after the commit still holds the drop until it is given up or the undo goes, as it holds any shard that needs it.

A log that has lost only its end never held a drop up, though this page once said so. It can be fenced, and the undo keeps it as it is. The test had skipped a day without looking, and now has a case that does not.

**A lost flush note (OT14).** An independent test of the operator's tools at `99824313` found that the drop still hung if the log's flush note was lost. The shortcut below looked only for the log's own name. Now any lost name calls for the survey. The second case of `AbandonDamagedLogTest.aDamagedFlushNoteKeepsItsShardsOfflineUntilTheLogIsGivenUp` was seen to fail.

**Tests.** `LostLogTest.aPlainDropOfSuchATableDoesNotWaitADay` was seen to fail. `aDropWhoseLogIsLostAfterItsCommitEndsWithItsUndo` has the later loss. So has `suchADropWaitsUntilTheLogIsGivenUpAndNoLonger`, which asserts what the manual states: `lost list` names the log, and the drop ends within 60 s of `lost abandon`. `suchADropDoesNotWaitADay` is the expected failure. A drop that ended by itself must not give up acknowledged writes, so it would have to free the name and the lock, and leave its undo unfinished. That has not been tried.

**Cost.** A drop amid a recovery first waits for two listings of storage. At first it always surveyed all losses, which asks the core for the state, and so hung `SnapshotCrashTest`, whose background work runs on the core's thread.

# An operation kept healthy shards closed until its deadline

Id: SN15. Status: fixed.

Found by: an independent test of snapshots at `67bf8071`, after a review had suspected it.

**How it showed.** A server died after its shard had been flushed for a restore, and its log was lost. A get in the table's other shard, whose server was well, failed after 70 s.

**Cause.** A restore, range delete or bulk load opens no shard until all have closed, and nothing but its deadline bounded that wait.
Its rollback would then have waited for the dead server's shard for ever, with the table's lock.

**Fix.** `ShardWalk.closeInTime`, which is now `ShardPause`, fails the step after 45 s, whatever holds it up. The engine tells a step how long it has run (`Step.elapsed`).
A step that reopens shards stops waiting for a recovery after 20 s. A watchdog outside the procedure was rejected, since a closed shard does not say who has closed it.

**Test.** `HeldUpOperationsTest.aRestoreLetsAHealthyShardServeWhileAnothersLogCannotBeFenced` failed with "its shard is closed".

**Cost.** An operation whose shards need over 45 s to close is rolled back. A new coordinator counted the 45 s anew, until [CO12](takeover-renews-the-limit-on-closing.md).

# HDFS can still cut a log whose lease is made to end

Id: N5. Status: open.

Found by: the fix of [E13](hdfs-closes-an-abandoned-log-by-itself.md), which left it.

**How it shows.** A writer dies, the DataNodes restart, and one has an old disk. If the NameNode then closes the log, it cuts every copy down to the shortest. Refloat refuses that log, but the writes are gone.

**Cause.** The limit on leases is checked only at a start, and nothing can keep an operator from `recoverLease`.

**What was tried.** The open segment was made read-only, and held in a snapshot of HDFS, before its lease ended. The NameNode cut it all the same, to 4 entries of 20. The snapshot's own path was not read, but it has the same block.
No check of ours can come in time, since none of our processes need be running. Only a log whose copies are separate files of one replica each would be safe, and that new format was not built.

**Test.** `HdfsRestartTest.noAcknowledgedEntryIsLostThatWay` is the expected failure. It ends the lease under the NameNode's name, and 4 of 20 entries are left.

# HDFS can still cut a log whose lease is made to end

Id: N5. Status: fixed for a limit that is lowered while Refloat runs. The rest is stated, not fixed.

Found by: the fix of [E13](hdfs-closes-an-abandoned-log-by-itself.md), which left it.

**How it shows.** A writer dies, the DataNodes restart, and one has an old disk. If the NameNode then closes the log, it cuts every copy down to the shortest. Refloat refuses that log, but the writes are gone.

**Cause.** The limit on leases was checked only at a start, and nothing can keep an operator from `recoverLease`.

**What was tried.** The open segment was made read-only, and held in a snapshot of HDFS, before its lease ended. The NameNode cut it all the same, to 4 entries of 20. The snapshot's own path was not read, but it has the same block.
No check of ours can come in time, since none of our processes need be running. Only a log whose copies are separate files of one replica each would be safe, and that new format was not built.

**Fix.** Each process asks again every minute (`LeaseWatch`). If the limit is low, it closes its logs and begins no more until every NameNode tells a good one. A NameNode takes a new limit only at a restart, which gives each lease its whole time anew, so any limit of some minutes leaves time.
Only to warn was weighed. It keeps the shards online, but then a power cut of twenty minutes has every log refused, and perhaps cut. A start is refused in that state too.

**What is left.** The limit can be lowered while Refloat is off, or under a dead writer, and `recoverLease` can be run. We checked the argument that this is not ours to cure, and it holds: HDFS's administrator has then truncated our file, and none of our processes need be running. What we can promise is that it never passes unseen.
A directory `leases-never-expire` at HDFS's root also turns the asking off, as it does at a start.

**Tests.** `LoweredLeaseLimitTest` restarts a NameNode with 1,200 s under a live writer, and was seen to fail. `HdfsRestartTest.theEntriesThatHdfsHasCutOffAreNeverLostUnseen` asserts the bound, where an expected failure demanded all 20 entries.

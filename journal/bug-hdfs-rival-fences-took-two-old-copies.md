# On HDFS, rival fences once took two old copies for the whole log

Id: E50. Status: open.

Found by: CI, in the last minutes of the round, at `53c9e726`.

## What a user sees

After a restart, two of a log's three copies are old, and the third is whole. Acknowledged writes can then be lost with no error: the test found 4 entries of 20. Never restore two DataNodes from snapshots.

## What is known

`HdfsRestartTest.rivalFencesAllFindEveryAcknowledgedEntry` failed once, in the case `TWO_ARE_OLD`. It had passed in the other runs of that day, so it depends on timing, and **can fail CI now and then**. The test is unchanged.

The cause was not traced, and no fix was tried. By reading, any two copies are enough for a fence (`CopyQuorum.isReached`), so one failed read of the whole copy would do it, as in [K34](bug-two-old-disks-look-like-a-shorter-log.md).
An old copy that passed for current would do it too, and that would be worse, since one old disk might then be enough. It is not known whether the last fixes on HDFS brought it.

There is no test yet that fails every time.

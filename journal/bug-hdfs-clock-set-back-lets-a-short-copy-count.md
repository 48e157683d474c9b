# On HDFS, a clock that is set back lets a short copy of a log count alone

Id: E22. Status: open.

Found by: a tester of [the fix of E21](bug-hdfs-upgrade-restart-passed-for-current.md), with real processes and Hadoop's own daemons.

The case that the tester found is cured. A narrower one is left.

## What a user sees

Acknowledged writes are gone with no error, and `refloat check` passes. It takes all of these:

1. A DataNode is shut down with `dfsadmin -shutdownDatanode ... upgrade` while a log is open on it, and the log's writer dies.
2. It is back within the 50 s that Hadoop allows for that, with its copy cut short.
3. The NameNode's clock is set back, so that the log's last segment seems younger than the DataNode's new process.
4. No other copy can be read when the log is fenced, or the segment has only two copies.

To be safe, shut DataNodes down without `upgrade`. Their open copies then never count alone.

## How it showed

The first three were enough. With the clock set back by about a minute, 32 and 33 of 300 writes were lost, although the two sound copies could be read.

## The cause

One copy counts alone if its DataNode has run for longer than the segment exists. The segment's age is the difference between two readings of the NameNode's wall clock.
The fence took the first copy that passed, and did not wait for the others.

By reading, there was a second way in: a writer that repeated the rename of a new segment stamped it with its own clock, which may be ahead.

## What was fixed

A fence of a segment with three or more copies now waits until it has read two, or until every other DataNode has answered or failed to. No clock has a say in that.
A repeated rename leaves the segment's time as it is.

In `HdfsRestartTest`, `aCopyThatPassesForCurrentIsNotTakenAloneWhileOthersAnswer` found 4 entries of 20 without the fix, and `aRepeatedRenameDoesNotMakeASegmentSeemYounger` failed too.
`aLoneCopyIsNotCurrentAfterAnUpgradeWhateverTheClocksSay` shows what is left, and is marked as a known bug.
With the fix, the tester's script found 300 rows of 300.

## What it cost

A recovery waits for the second quickest copy instead of the quickest, so one dead DataNode is still not waited for.
If two of the three are silent, it waits until their calls time out, which is 3 s each and 10 s at most for a segment, and then settles for the one copy as before. These times were not measured.
A repeated rename takes one more call of the NameNode.

## What was considered for the rest

None of these was built.

- **Never count one copy alone.** A segment with two copies would need an operator after one DataNode died, and so would any segment after the loss of a rack that held two of its three.
- **Wait for the other of two copies.** That makes the recovery 3 s slower when one DataNode has lost its power, and does not help while that one stays away.
- **Keep the identity of each DataNode's process with the segment.** This would be the cure, but we found none in a DataNode's calls, only its uptime. Its web port tells when it started. Refloat would have to reach that port on every DataNode, and segments would need a new format.
- **Measure the age by a monotonic clock.** The NameNode's starts anew with its machine, and differs between NameNodes. The fencing process's is of use only if that is older than the segment.

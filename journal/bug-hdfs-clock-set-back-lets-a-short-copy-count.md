# On HDFS, a clock that is set back lets a short copy of a log count alone

Id: E22. Status: open.

Found by: a tester of [the fix of E21](bug-hdfs-upgrade-restart-passed-for-current.md), with real processes and Hadoop's own daemons.

The case that the tester found is cured, and so are two narrower ones. One is left, for which the attempt failed.

## What a user sees

Acknowledged writes are gone with no error, and `refloat check` passes. It takes all of these:

1. A DataNode is shut down with `dfsadmin -shutdownDatanode ... upgrade` while a log is open on it, and the log's writer dies.
2. It is back within the 50 s that Hadoop allows for that, with its copy cut short.
3. The NameNode's clock is set back, so that the log's last segment seems younger than the DataNode's new process.
4. The NameNode has no trace of that. It has itself restarted since, or another has taken over, or every DataNode has reported its blocks anew, or the clock was ahead for only a short while.
5. No other copy can be read when the log is fenced, because their DataNodes are away. (Until [E50](bug-hdfs-rival-fences-took-two-old-copies.md) was fixed, a rival fence that held them was enough, which this page had missed.)
6. The copy lacks only what the NameNode has no record of, which is the writer's last half second or so.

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

**Two copies.** The fence now waits for the other of two copies as well. `CopyQuorumTest` failed without that.

**A set-back is undone.** The NameNode notes each DataNode's last heartbeat and last report of blocks by two clocks, its wall clock and a monotonic one, and shows both to its clients.
If the two were further apart in any of those notes than they are now, the wall clock has been set back by that much, and the fence adds it to the segment's age (`NameNodeClock`).
The DataNodes whose copies are out of reach are the best witnesses, since their notes stay as they were. The age can only grow by this, so it lets no copy count that the clock alone would have called doubtful for its DataNode's short life.
A user that is not HDFS's superuser sees only the notes on the segment's own DataNodes.

`HdfsRestartTest.aLoneCopyIsNotCurrentAfterAnUpgradeAndASetBackThatTheNameNodeRemembers` failed without it.
We also ran the tester's script with both sound DataNodes kept away for a minute, and two empty ones to take new files. The fence waited for them, and 300 rows of 300 were found.

**A record of the length.** The writer now has the NameNode [record how much is acknowledged](bug-two-old-disks-look-like-a-shorter-log.md), and a shorter copy is refused whatever the clocks say. That added the sixth condition.
`HdfsRestartTest.soIsALoneOldCopyThatPassesForCurrent` failed without it. It is no cure, since a disk that drops its cache loses just that last moment.

## What it cost

A recovery waits for the second quickest copy instead of the quickest, so one dead DataNode of three is still not waited for.
If all others are silent, it waits until their calls time out, which is 3 s each and 10 s at most for a segment, and then settles for the one copy as before. These times were not measured.
A repeated rename takes one more call of the NameNode, and the recovery of a segment two more.

After the clock was set back by an hour, a copy counts alone only if its DataNode has run for an hour longer than the segment seems to exist, even if the segment was made afterwards.
That lasts while the NameNode has a note from before: six hours by default, or longer if a DataNode is away. It matters only where no second copy can be read.

## The attempt that failed

The only rule without any clock is **never to count one copy alone**. We made that change, and the test of what is left passed.
But `oneCopyIsEnoughIfItsDataNodeHasNotRestarted` then failed with "too few sound copies", and that test is of [a promise](../docs/promises.md).
Shards would stay offline until an operator came, after one DataNode of a segment with two copies died, or after the loss of one rack where Hadoop's default puts two of three copies.
One common fault would so break a promise, to guard against five rare ones together. We undid it.

## Why no other fix is left

A fence must tell a DataNode that has run all along from one that was restarted for an upgrade. Both show the copy in the same state, and the only thing that their calls say of the process is its uptime.
That is of use only beside the segment's age, and no monotonic clock is sure to have seen both the segment's birth and the fence: the writer is dead, and the NameNode and the fencing process may both be new.

Two designs would do without a clock. Neither is a repair, and neither was built.

- **Keep each DataNode's time of start with the segment, as a mere name.** Only its web port tells that. Every writer would have to reach that port on every DataNode, and segments would need a new format.
- **Keep a witness on each DataNode:** an open block with no writer, which any restart leaves in another state. That is a new kind of file, which must be placed, renewed and cleared away, and open files hold up the retiring of a DataNode.

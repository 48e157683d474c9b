# On HDFS, a clock that is set back lets a short copy of a log count alone

Id: E22. Status: fixed.

Found by: a tester of [the fix of E21](hdfs-upgrade-restart-passed-for-current.md), with real processes and Hadoop's own daemons.

Three repairs narrowed it, and this page then called the rest incurable. [The cure](#the-cure) uses no clock.

## What a user saw

Acknowledged writes are gone with no error, and `refloat check` passes. It takes all of these:

1. A DataNode is shut down with `dfsadmin -shutdownDatanode ... upgrade` while a log is open on it, and the log's writer dies.
2. It is back within the 50 s that Hadoop allows for that, with its copy cut short.
3. The NameNode's clock is set back, so that the log's last segment seems younger than the DataNode's new process.
4. The NameNode has no trace of that. It has itself restarted since, or another has taken over, or every DataNode has reported its blocks anew, or the clock was ahead for only a short while.
5. No other copy can be read when the log is fenced, because their DataNodes are away. (Until [E50](hdfs-rival-fences-took-two-old-copies.md) was fixed, a rival fence that held them was enough, which this page had missed.)
6. The copy lacks only what the NameNode has no record of, which is the writer's last half second or so.

## How it showed

The first three were enough. With the clock set back by about a minute, 32 and 33 of 300 writes were lost, although the two sound copies could be read.

## The cause

One copy counts alone if its DataNode has run for longer than the segment exists. The segment's age is the difference between two readings of the NameNode's wall clock.
The fence took the first copy that passed, and did not wait for the others.

By reading, there was a second way in: a writer that repeated the rename of a new segment stamped it with its own clock, which may be ahead.

## The repairs that narrowed it

A fence of a segment with three or more copies now waits until it has read two, or until every other DataNode has answered or failed to. No clock has a say in that.
A repeated rename leaves the segment's time as it is.

In `HdfsRestartTest`, `aCopyThatPassesForCurrentIsNotTakenAloneWhileOthersAnswer` found 4 entries of 20 without the fix, and `aRepeatedRenameDoesNotMakeASegmentSeemYounger` failed too.
`aLoneCopyIsNotCurrentAfterAnUpgradeWhateverTheClocksSay` showed what was left.
With the fix, the tester's script found 300 rows of 300.

**Two copies.** The fence now waits for the other of two copies as well. `CopyQuorumTest` failed without that.

**A set-back is undone.** The NameNode notes each DataNode's last heartbeat and last report of blocks by two clocks, its wall clock and a monotonic one, and shows both to its clients.
If the two were further apart in any of those notes than they are now, the wall clock has been set back by that much, and the fence adds it to the segment's age (`NameNodeClock`).
The DataNodes whose copies are out of reach are the best witnesses, since their notes stay as they were. The age can only grow by this, so it lets no copy count that the clock alone would have called doubtful for its DataNode's short life.
A user that is not HDFS's superuser sees only the notes on the segment's own DataNodes.

`HdfsRestartTest.aLoneCopyIsNotCurrentAfterAnUpgradeAndASetBackThatTheNameNodeRemembers` failed without it.
We also ran the tester's script with both sound DataNodes kept away for a minute, and two empty ones to take new files. The fence waited for them, and 300 rows of 300 were found.

**A record of the length.** The writer now has the NameNode [record how much is acknowledged](two-old-disks-look-like-a-shorter-log.md), and a shorter copy is refused whatever the clocks say. That added the sixth condition.
`HdfsRestartTest.soIsALoneOldCopyThatPassesForCurrent` failed without it. It is no cure, since a disk that drops its cache loses just that last moment.

## What those cost

A recovery waits for the second quickest copy instead of the quickest, so one dead DataNode of three is still not waited for.
If all others are silent, it waits until their calls time out, which is 3 s each and 10 s at most for a segment, and then settles for the one copy as before. These times were not measured.
A repeated rename takes one more call of the NameNode, and the recovery of a segment two more.

After the clock was set back by an hour, a copy counts alone only if its DataNode has run for an hour longer than the segment seems to exist, even if the segment was made afterwards.
That lasts while the NameNode has a note from before: six hours by default, or longer if a DataNode is away. It matters only where no second copy can be read.

## The attempt that failed

The only rule without any clock is **never to count one copy alone**. We made that change, and the test of what is left passed.
But `oneCopyIsEnoughIfItsDataNodeHasNotRestarted` then failed with "too few sound copies", and that test is of [a promise](../promises.md).
Shards would stay offline until an operator came, after one DataNode of a segment with two copies died, or after the loss of one rack where Hadoop's default puts two of three copies.
One common fault would so break a promise, to guard against five rare ones together. We undid it.

## The cure

A fence must tell a DataNode that has run all along from one that was restarted for an upgrade. We had argued that this takes a clock, since a DataNode's *calls* say only its uptime.
But the two histories do differ: its web port gives the millisecond at which its process started. That serves as a name, and needs no right clock.

- The writer asks each DataNode for that name once the pipeline stands, and records the names in the attribute `user.incarnations` before the first batch (`DataNodeIncarnations`).
  If a DataNode restarts before it is asked, the pipeline is broken for good, so nothing was acknowledged from that segment.
- A fence reads the copy, and then asks again. The copy counts alone only if the name is on record.
- Where either could not ask, or an earlier build wrote the segment, the copy is doubtful. The fence waits for a second, and says how to accept a loss.

The uptime, the segment's age and `NameNodeClock` are gone. The format of segments is the same, since older builds ignore the attribute.
`aLoneCopyIsNotCurrentAfterAnUpgradeWhateverTheClocksSay` lost its mark, and `oneCopyIsEnoughIfItsDataNodeHasNotRestarted` passes as before.

It costs three requests to web ports and a call of the NameNode for each new segment, and saves a recovery four calls of the NameNode.
A process now refuses to start if no DataNode of its scratch log answers there, since the loss of two copies would otherwise keep shards offline much later.

| option | why not |
|---|---|
| Record each uptime with the segment | A restarted DataNode passes again once it has run for as long as before |
| Use the other DataNodes' uptimes as the clock | DataNodes that were started together twice vouch for each other |
| Use the NameNode's monotonic clock, and refuse after it restarts | A lost rack can take the active NameNode and two copies at once, and its shards would wait |
| Keep an open block with no writer on each DataNode, which any restart leaves in another state | A new kind of file, which must be placed, renewed and cleared away |

Two processes of one DataNode share a name only if its clock was set back and both started in the very same millisecond.
A machine that is resumed from a snapshot with its memory is the same process, which is [K34](two-old-disks-look-like-a-shorter-log.md).

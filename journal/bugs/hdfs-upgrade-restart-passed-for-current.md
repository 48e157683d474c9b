# On HDFS, a copy that was restarted for an upgrade passed for current

Id: E21. Status: fixed.

Found by: a tester of the clients, with real processes and Hadoop's own daemons.

## How it showed

One DataNode was shut down with `dfsadmin -shutdownDatanode ... upgrade` while logs were open on it, their writers died, and it came back with its files cut short. The other two disks were sound.
Up to 200 of 300 acknowledged writes were gone, with no error, and `refloat check` passed.

## The cause

A fence settles for one copy if its DataNode has not restarted, and took a copy in the state "being written" for proof of that. But after such a shutdown a DataNode takes its open copies up again in that state, at whatever length its disk has.

## The fix

Such a copy now counts alone only if its DataNode, asked after the copy was read, has been running for longer than the segment exists. Otherwise the fence needs two copies, as after any restart.
The segment's age is the difference between two times that the NameNode stamped: on the segment, and on the file that the fence has just made. If that is negative, no copy counts alone.

`HdfsRestartTest.aCopyIsNotCurrentIfItsDataNodeHasRestartedForAnUpgrade` failed without the fix. Its first form passed either way, since it put Hadoop's marker of such a shutdown in the wrong place.
With the fix, the tester's script found 300 rows of 300 (one run).

## What it cost

Two more calls of the NameNode, and one of each DataNode, for each segment that is recovered. A DataNode that started within a second or two before the segment does not count alone.

## What is left

If the NameNode's clock is also set back, and that leaves no trace, the copy can pass as before. That is [E22](hdfs-clock-set-back-lets-a-short-copy-count.md), whose fix replaced this one.

# On HDFS, writes stop while a disk that cannot be avoided is very slow

Id: E40. Status: open.

Found by: a tester, with real processes. It is what is left of [E30](hdfs-slow-datanode-avoided-though-needed.md).

## What a user sees

It takes two faults at once: one DataNode of three is dead, and each sync on another takes 2.5 s longer. No coordinator stays active and requests fail, instead of going on at the slow disk's pace.
No loss was seen. In one run the slow disk was then healed, and a coordinator was active 3 s later.

## The cause

Every write needs both living DataNodes. They are [advised](../../docs/operating/deploying.md) to give up on each other after 3 s (`dfs.client.socket-timeout`), so that a lost rack's logs can be fenced in seconds.
A DataNode that waits for its disk passes nothing on, so the next one gives up, and the segment is broken. A log then needs a new segment, which meets the same disk. A coordinator resigns when its log has not answered for 10 s.
The test shows the broken segment. We did not trace each step with real processes.

## Why it is open

The timeout is the DataNodes' own, and Refloat cannot change it for one segment. A longer one slows the recovery from a lost rack, which is one fault and not two. To acknowledge a write from the one quick disk could lose it.
Writers were made to go back to the slow disk (E30), and that was not enough.

## The test

`HdfsCutLinksTest.aSegmentWaitsForADiskThatItCannotDoWithout` is marked as expected to fail.

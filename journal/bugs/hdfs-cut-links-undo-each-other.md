# On HDFS with many DataNodes, finding one cut link forgets another

Id: E26. Status: open.

Found by: a tester of HDFS, with real processes in network namespaces.

## What a user sees

With 6 or 9 DataNodes that have Hadoop's default `dfs.client.socket-timeout`, a cut between two racks made requests wait up to 18, 22 and 31 s in three runs. With the advised value they waited up to 9 s, and with no cut 4 s. The machine was overloaded, which is part of the longest figure. Nothing was lost.

## The cause

[`HungDisks`](hdfs-cut-between-datanodes-stopped-a-third.md) finds one cut link at a time, every 2 to 3 s, and avoids one end of it. It then stops avoiding the other two DataNodes that it compared, since they have just done better. With three DataNodes that is right. With more, one of those may have been avoided for another link, which is still cut, and so the findings undo each other.

`HdfsCutLinksTest.aCutLinkStaysAvoidedWhenAnotherIsFound` shows it, and is marked as expected to fail.

## Why it is open

No fix was tried. To keep every finding would avoid both sides of the cut, and could leave too few DataNodes for any file, as in [E25](hdfs-avoided-datanode-outlived-its-cut.md). A cure should remember links, not DataNodes, and choose pipelines that cross none of them.

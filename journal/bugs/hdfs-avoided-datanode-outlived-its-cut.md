# On HDFS, a healthy DataNode stayed avoided after the other end of its cut link died

Id: E25. Status: fixed.

Found by: a tester of HDFS, with real processes in network namespaces. It came with [the fix of E20](hdfs-cut-between-datanodes-stopped-a-third.md).

## How it showed

The link between two DataNodes of three was cut, and writers avoided one of the two. Then the other was killed, and the cut healed. The writers said "HDFS takes no new file", and there was no coordinator for over 90 s, to the end of the run.

## The cause

A writer went back to the avoided DataNode only after a quick sync over the same link, which needed the dead one. A DataNode that refuses calls is left in a pipeline, as Hadoop's client gets past it at once. So every pipeline was made of the dead DataNode and the third, and failed. None was slow, so nothing was compared again.

## The fix

A writer already calls each DataNode that it is offered. When one refuses the call or does not answer, `HungDisks` stops avoiding others for their links to it. If it comes back and the link is still cut, the cut is found anew.

`HdfsCutLinksTest.anAvoidedDataNodeIsUsedAgainWhenTheOtherEndOfItsLinkDies` failed without the fix, with the tester's error, "Unable to create new block".

## What it cost

A DataNode that is cut off from several others is tried again when one of those goes away, and a log may wait some seconds until it is found out again.

A DataNode that is avoided for its own slow disk had the same fault. That is [E30](hdfs-slow-datanode-avoided-though-needed.md).

# HDFS itself could cut a dead writer's log to its shortest copy, with no error

Id: E13. Status: fixed.

Found by: a developer, by reading Hadoop's source.

This is what remained of [E1](hdfs-cuts-a-log-to-its-shortest-copy.md). With the setting that we require, nothing is lost. Without it, the loss is now an error, and Refloat [no longer starts](hdfs-defaults-make-a-lost-rack-slow.md).

## How it showed

It was found by reading Hadoop's source. HDFS restarts with one old or damaged disk, and runs for 20 minutes before Refloat is started. Acknowledged writes are gone, with no error.

## Cause

When a writer has not renewed its lease for `dfs.namenode.lease-hard-limit-sec`, the NameNode starts a lease recovery by itself, which cuts all copies down to the shortest.
No process of ours is running then, and we found no way for a client to exempt a file. So only the NameNode's setting can prevent it.

Local clusters were thought to have that setting, **but it had no effect**: the NameNode looks for it only in Hadoop's default resources, and we had put it in the configuration that we passed.

## Fix

- Local clusters now give the setting as a default resource. On your own HDFS it goes in `hdfs-site.xml`.
- A lease recovery gives a block a new *generation stamp*, a version number, and neither our writer nor our fence ever changes the one at the NameNode. So a segment's name now holds its stamp,
  and a fence refuses a last segment that has another (`LeaseRecovery`). It also refuses one whose lease the NameNode holds, since the DataNodes cut their copies before the new stamp shows.
  An earlier segment needs no such check: the next one's name says where it must end, and reading a short one was an error already.
- The error names the setting and a command, `hdfs dfs -mkdir .../accept-loss`, with which an operator settles for what is left of that one log. It is in the coordinator's log, and in `refloat check` if the log is a server's.
  The same command now serves when too few copies are left, where the error used to advise a lease recovery.

## Tests

In `HdfsRestartTest`: `aSegmentThatHdfsHasCutToAnOldCopyIsRefusedUntilAnOperatorAcceptsTheLoss` and `aSegmentThatHdfsIsStillClosingIsRefusedToo`, which both failed without the check.
The first replaces the test that was marked as expected to fail. That one demanded the cut entries back, which nothing can do once HDFS has deleted their bytes.
`HdfsFaultTest.theNameNodeOfALocalClusterLetsNoLeaseRunOut` found 20 minutes without the fix.

The tests ask for the lease recovery under the NameNode's name. Once, by hand, we let a real limit of 8 s run out: the fence refused, and went on after Hadoop's own shell had run the command.

## What it cost

- **Without the setting**, every log that was left open for 20 minutes while HDFS ran needs an operator, even if no disk was bad: we cannot tell the two apart. Each log takes a command of its own.
- Segments' names changed again, still within format 2, which no release has had. A new segment takes one more call to the NameNode, and a fence up to two.
- Who holds a lease is read from the text of a refusal, which another version of Hadoop may word differently. A recovery that a person asks for is noticed only once it has ended.

## What we did not build

A closing mark, written by the writer. Hadoop's client also closes files when it shuts down, so sound logs would have been refused.

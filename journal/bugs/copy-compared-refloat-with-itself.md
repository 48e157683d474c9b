# A copy from HBase was compared with itself (PB1, AM2)

An independent test that followed the manual from the top at `4aec7cd4` found PB1. A reading of HBase's source found AM2.

| id | how it showed |
|---|---|
| PB1 | With our settings in `hbase-site.xml`, `FromHBase.java copy` found no difference and exited with 0, with no HBase running |
| AM2 | `CopyTable --peer.adr` copied a table onto itself, and `SyncTable --sourcezkcluster` found no differing row. An operator might then delete the only good copy |

## Cause

HBase names a second cluster by changing ZooKeeper's address in a copy of the settings. The class of the connection stays, and ours goes by `refloat.cluster` alone.

**Our own check hid this.** It gave SyncTable a setting for the source's class that no release of 2.6 reads. The job repaired the copy from a table in Refloat that an earlier step had left with the same cells, so it passed.

## The fix

The example puts HBase's own classes in place of ours. `OtherClusters` refuses a connection whose settings name a ZooKeeper for a job's source or target, unless they also say how to reach that target. The input format connects first, so the job fails as it is submitted.

An independent test of that fix found that it had missed VerifyReplication, which reported every row as good against a peer that did not exist (VH4). We then searched HBase's jobs for every use of `createClusterConf`, and found no further one. A program that calls it itself still reaches Refloat.

Handing such a connection to HBase's class was not taken. HBase constructs ours by name, so every method would have to forward. And the source's and the target's settings differ only in an address that the manual lets be the same.

## Cost

SyncTable cannot repair Refloat from HBase. It never could.

## Tests

`OtherClustersTest`, and `LiveCopyTest.settingsThatChooseRefloatDoNotMakeItPassForHBase`. `testing/hbase-programs/run mapreduce` now demands that both real jobs are refused.

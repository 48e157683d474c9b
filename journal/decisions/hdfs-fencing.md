# HDFS: how a log is fenced, and every way that we found for its writer to get past

The contract says that once `fenceLog` has returned, no append outside its result is ever acknowledged. Our file service
was built for that. HDFS was not: a writer talks to a pipeline of three DataNodes and seldom to the NameNode, so most of
what can be done to a file (renaming it, deleting it, taking its lease) goes unnoticed by whoever is writing it. This entry
comes from reading the source of Hadoop 3.5.0. Options that are not in bold were reasoned about and not built.

**The fence no longer uses lease recovery**, which lost writes. It stops the DataNodes and copies the segment itself, as
[this page](../bugs/hdfs-cuts-a-log-to-its-shortest-copy.md) tells. That replaces step 2 below, and the ways past a fence are barred as before.

## The shape

A log is a directory with one child, called `open` or `fenced`, which holds the segments. Each is an HDFS file of one block,
named for its place in the chain and the number of its first entry. A fence does four things, and anyone may repeat them.

1. It renames `open` to `fenced`. The writer adds and deletes segments only under `open`, so the list is now final.
2. It has the NameNode recover the lease of every segment that is still open, and waits until they are closed.
3. It makes one small change of its own at the NameNode, and lists the segments again.
4. It reads the last segment, to count its entries.

What stops the writer is the second step. The alternatives were these.

| option | the fence takes | why not |
|---|---|---|
| Record the length at the NameNode with every sync. That call fails as soon as the lease is taken | milliseconds | 600 servers would make tens of thousands of synced changes a second at one NameNode |
| Let the writer look for a fence now and then, and acknowledge only shortly after a look | the time between looks | safety would rest on clocks |
| **Lease recovery, as HBase does** | a heartbeat or more | |

## Ways past a fence

| the writer could be acknowledged if | so | test |
|---|---|---|
| the fence returned after the rename, or after merely asking for the lease. The pipeline works until a DataNode is told | the fence waits until the file is closed. A follower that sees `fenced` finishes the fence itself before it says that the log has ended | `aFollowerFinishesAFenceThatWasLeftHalfDone` |
| it woke, found its pipeline broken, and went on in a new file (HBASE-2312) | a segment joins the log by a rename into `open`, which is gone | `aFencedWriterCannotGoOnInANewSegment` |
| it did that in a later log of the same name | the directory is reached by its inode's number, which is never used twice | the contract's |
| it was acknowledged by an older segment, after the fence had counted the last | it gives the old one up before it adds the new one, and sends the batch again | `aWriterLeavesAHungDataNode...` |
| it had been given a block and had not yet reached the DataNodes. Recovery finds no copies and drops the block, and the DataNodes would still accept it afterwards | a segment has synced 512 bytes, and told the NameNode their length, before it joins | |
| it began a second block | a segment is left long before its block is full | |
| Hadoop's client rebuilt the pipeline without the DataNode that recovery had stopped | the NameNode refuses that for a block under recovery. We also acknowledge nothing from a pipeline whose nodes have changed | `aWriterLeavesAPipelineThatHasLostADataNode` |
| `hsync` returned without an answer. It does, when the stream is closed under it: the exception is caught and logged | the same check, since a closed stream has no pipeline | |
| an empty append, which renews a server's lease on reads, sent nothing | every batch has a header, so it is real bytes that all three must sync | the contract's |
| its log was deleted. DataNodes hear of that seconds later | a delete fences first, and then deletes by inode | the contract's |
| the NameNode crashed and forgot the rename. It shows a change to readers before its own log is synced, so a second fencer could rely on the first one's unsynced work | step 3: the NameNode answers a change only when it is synced, and with it all before it | |

The rows with no test are too narrow to reach without changing Hadoop. `./refloat drill storage --storage hdfs` runs rival
fences, followers and busy writers while DataNodes, racks and the NameNode are killed and paused.

## What a follower may see

We first assumed that a DataNode shows only what the whole pipeline has. The last one shows whatever it has received, and those
before it pass a packet on before they write it. Lease recovery keeps the shortest copy, so a reader can see bytes that a
fence then cuts off. The writer therefore has one batch in flight at a time, and **a follower takes a batch only when at least
one more byte follows it**. A writer that falls idle adds an empty batch after 50 ms. No count of acknowledged entries is needed.

## A power cut

HDFS has a checksum for each 512 bytes, and an append to a partly filled chunk rewrites that chunk's checksum. A DataNode syncs the
checksums and then the data. If its power fails in between, it finds at the next start that its last chunk is damaged and drops it,
with the bytes that had been acknowledged in it, and recovery may then choose that shortest copy. So every batch is padded to a whole
chunk. That costs 256 bytes a batch on average. This too is from the source, and we have not cut a DataNode's power.

## Counters, names and identity

A counter is a directory with one entry, named for the value. To advance it is to rename `7` to `8`, which succeeds for one
caller. Creating a file for each value would also work, but then old ones could never be deleted, or a late caller would make one again.
A client that reads a value for the first time syncs the NameNode's log, as in step 3.

Names are kept flat, in sixteen directories, because a directory holds a million entries by default and a tree would leave an empty directory
behind for every epoch of every shard. `/` becomes `.`, `.` becomes `-` and `-` becomes `,`, which keeps the order that listings need.

Everything lies under a directory named for the cluster's id. A client that finds nothing at a name checks that this directory is still
there before it says "absent", so a NameNode that was formatted again is an error and not an empty store.

## What is weaker than on our file service

- A read of part of a segment fetches it from its start, which is why segments end at 8 MB. Locators save no call to the NameNode.

## The exact rules

**The NameNode must never close a dead writer's log by itself**, as it does after 20 minutes by default: if the DataNodes have restarted,
it cuts every copy down to the shortest, so one old or damaged disk loses acknowledged writes. Refloat cannot tell whether any were lost, so it refuses every log that HDFS has closed,
and its shards, or the coordinators, wait. The error is in the coordinator's log, and gives a command that settles for what is left of that log. For the same reason, never run `hdfs debug recoverLease`
on Refloat's files.

**So Refloat does not start unless `dfs.namenode.lease-hard-limit-sec` is a year or more.** Each process asks for it at every NameNode's web port, which it finds in `HADOOP_CONF_DIR` or takes to be 9870, and waits while the limit is under a year. The servers' logs say why.
The first good answer is recorded as the directory `leases-never-expire` in the store's folder, and from then on the port need not answer. If it never can, check the setting and make that directory yourself.
One of that name at HDFS's root stops the asking altogether, for every store.

Each process asks again every minute. If the limit has been lowered, it closes its logs, which HDFS then cannot cut, and begins no more. **All shards are offline until you restore the limit.**
Nothing can guard a log whose writer is dead by then, as when the limit is lowered while Refloat is off, or one on which `recoverLease` is run. Such a log may lose writes, but is always refused until you settle for it.

**Each process also checks three things at its start,** and serves nothing until all hold. Its log says which does not, and it keeps checking.

- Its user is HDFS's superuser, or in that group. No other is told when disks are full.
- Neither the store's folder nor any above it has a quota, under which it would fill up unseen. Do not set one later. The NameNode counts all files below those folders to answer, so keep the store near the root.
- It can fence a scratch log, and may make the calls that DataNodes make of each other. With `hadoop.security.authorization` on, its user must be in `security.inter.datanode.protocol.acl`. With Kerberos as well, Hadoop admits only the DataNodes' own principal. Extended attributes must be on, as they are by default, and it must reach `/jmx` on the DataNodes' web ports.

Refloat keeps silent DataNodes, and one whose disk hangs, out of its new files by itself. But without these settings, each read or new file may first have to find out that a DataNode is silent, for ten minutes.
The first row is required. A local cluster has exactly these.

| on | setting | value | Hadoop's default | why |
|---|---|---|---|---|
| NameNode | `dfs.namenode.lease-hard-limit-sec` | `315360000` | 20 minutes | See above. It counts only in `hdfs-site.xml`, and not as an option. It must be at least a year, and longer than Refloat is ever down while HDFS is up. Other programs' abandoned files stay open as long |
| both | `dfs.heartbeat.interval` | `1s` | 3 s | So that a silent DataNode is soon stale |
| NameNode | `dfs.namenode.stale.datanode.interval`, `dfs.namenode.stale.datanode.minimum.interval` | `2000`, `2` | 30 s, 3 heartbeats | A fence writes a new file, so a silent DataNode should be stale by the time that its server is evicted |
| NameNode | `dfs.namenode.avoid.read.stale.datanode`, `dfs.namenode.avoid.write.stale.datanode` | `true` | false | Otherwise a dead DataNode is offered to clients for ten minutes |
| NameNode | `dfs.block.replicator.classname` | `org.apache.hadoop.hdfs.server.blockmanagement.BlockPlacementPolicyRackFaultTolerant` | two copies in one rack | A lost rack then takes one copy at most. The NameNode must know the racks |
| DataNodes | `dfs.client.socket-timeout` | `3000` | 60 s | How long a pipeline waits for each silent DataNode. Every other client that writes to this HDFS needs the same value, or its idle pipelines are closed. |
| DataNodes | `ipc.client.connect.timeout`, `ipc.client.connect.max.retries`, `ipc.client.connect.max.retries.on.timeouts` | `3000`, `1`, `0` | 20 s, 10, 45 | The same, for a machine that has lost its power or its process |

Refloat's client has [short limits of its own](../../files/hdfs/src/main/resources/io/refloat/hdfs/client.xml), and `core-site.xml` and `hdfs-site.xml` in
`HADOOP_CONF_DIR` override them.

Refloat keeps `dfs.replication` copies, or two while no third DataNode is quick enough, syncs every append to all their disks, and acknowledges nothing that is on fewer than two.
Once it has seen three racks, those must be in two racks. It keeps their names in the store's folder `racks`; if the cluster shrinks to one rack for good, delete that and restart Refloat.

A fence needs one copy whose DataNode has not restarted, not even for an upgrade, or else two, or an answer from every DataNode that had one. Where a later segment of the log, or the NameNode's record of its length, shows that entries are missing, it also needs a copy that has them. Until then the shards wait, and `refloat check` names the log and says what to do.
It takes one copy alone only after the others have failed to answer. It tells a restart by [the name of the DataNode's process](../bugs/hdfs-clock-set-back-lets-a-short-copy-count.md), which the writer records with each segment. A copy never counts alone if its DataNode's web port was out of reach then, or is now.

Servers refuse puts when less than a 256th of the DataNodes' space is free, or under 2 GB. Room in one rack alone does not count, nor does the gigabyte that a DataNode keeps back on each volume
(`dfs.datanode.round-robin-volume-choosing-policy.additional-available-space`; if you change it, do so in `HADOOP_CONF_DIR` too). Under a storage policy, each of its types of volume is counted alone, and all together with their fallbacks, and the tightest decides.
[Undo is spared](../../docs/using/snapshots.md#undo) while DataNodes are away: one is dead or in maintenance, a rack in the folder `racks` has none, or the coordinator has seen more capacity within a day.

The tests have one NameNode and no Kerberos. A pair of NameNodes, and Kerberos without authorization, have each had only a brief trial.

`lost list` finds only files that are missing, and the active coordinator does not notice that DataNodes have taken a part of its log with them. The twin stands in for that part until the next snapshots. If a part of both is away, a standby that has not read it deposes the active coordinator, and none can take over until one is back. Start every DataNode that still has its disks.

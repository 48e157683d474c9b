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

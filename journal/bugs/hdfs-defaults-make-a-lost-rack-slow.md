# With Hadoop's default settings a lost rack stopped the whole cluster, and an open log could lose writes

Id: K30. Status: fixed.

Found by: the developer, by reading Hadoop's timeouts, and then with real processes.

## How it showed

- On three racks with a DataNode in each, one rack fell silent. Both healthy servers were evicted, and shards were away for 50 s.
- Refloat started without a word on an HDFS that [closes a dead writer's log after 20 minutes](hdfs-closes-an-abandoned-log-by-itself.md), which can lose acknowledged writes.

## Cause

A file on HDFS is written through a *pipeline* of three DataNodes, which the NameNode chooses. By default it goes on choosing silent ones for ten minutes.
Hadoop's client waits 18 s for such a pipeline, and then drops the first DataNode, which may be a healthy one, and waits again.
We opened many pipelines in the hope that one would be free of silent DataNodes. Where the NameNode has few to choose from, none is.

Nothing checked the limit on leases. Only our documents asked for it.

## Fix

**Silent DataNodes.** `LivePipelines` stands between Hadoop's client and the NameNode. It calls each DataNode of a new block. If one has not answered a second after the quickest,
it gives the block back and asks for another without that one. After a few such offers it takes the silent ones out of the pipeline itself, if two others are left, and tells the NameNode.
A file that was being written when the rack fell silent now fails if the silent DataNode would be kept, and is written again. The rule of [two copies in two racks](hdfs-acknowledges-from-one-rack.md) is unchanged.

**Leases.** Before a process first uses the store, `LeaseLimit` asks each NameNode's web port for the limit, and refuses one of under a year. The error is in the servers' logs, and they keep trying. A coordinator logs only its first reason for waiting.
A good answer is recorded in the store, so a web port that is down stops no later start. If there has never been an answer, an operator must vouch for the setting, with a command that the error gives.
A local cluster's NameNode vouches for itself.

## Tests and runs

`HdfsDefaultsTest` has four cases, and all four failed without the fix.

`drill rack-loss --shape tiny --seed 7`, with real processes on three busy cores, and Hadoop's defaults for all the settings that bear on time in [deploying.md](../../docs/operating/hdfs.md):

| cluster | | shards back after the fault | healthy servers evicted | longest request to a healthy server |
|---|---|---|---|---|
| 3 racks, 3 DataNodes | before | 49.8 s | 2 | 43.6 s |
| | after | 7.3 s | 0 | 1.6 s |
| 4 racks, 4 DataNodes | before | 5.3 s, and 5.7 s with another seed | 0 | 0.6 and 0.9 s |

The last row was not run again after the fix. With real processes, an HDFS whose limit could not be learned was refused, with the command in the server's log.

## What it cost

- Each new block takes one more call to each of its DataNodes, and a thread for that call. Near a silent rack it takes up to 8 offers from the NameNode.
- A DataNode that is a second slower than the others is passed over, so a block may begin with two copies. A log looks for a third every three seconds, and HDFS adds one to a closed file.
- **Refloat no longer starts on an HDFS with the default limit on leases**, even with a store that exists. A web port that is silent delays each start by 3 s.
- The store's folder has one more directory, which earlier versions ignore. The client's default for replacing a failed DataNode is now `ALWAYS`.

## What is left

The limit is checked only when a process starts. If somebody lowers it later, or vouches wrongly, a log that HDFS has closed is [refused as before](hdfs-closes-an-abandoned-log-by-itself.md).
A pair of NameNodes, Kerberos and a web port with TLS have never been tried, and the documents say so. Hadoop's defaults have been run only on the small clusters above.

## An attempt that failed

At first we only asked for another block, until one had no silent DataNode. That never ended: when the placement policy that we advise is short of racks, it forgets whom the client has excluded.

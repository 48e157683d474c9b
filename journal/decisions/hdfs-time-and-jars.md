# HDFS: silent DataNodes, and keeping Hadoop out of the way

[The fence](hdfs-fencing.md) makes HDFS safe for us. This entry is about time. All runs are in [the benchmarks](../runs/earlier-benchmarks.md#on-hdfs).

## The survivors' logs

With four racks and a copy in each of three, a lost rack is in three pipelines out of four. Hadoop's client waits for its socket timeout and five more seconds for
each DataNode before it suspects one, and the coordinator evicts a server whose log has stalled for three. Left alone, a lost rack would stall most of the healthy servers for far longer than that.

So the writer leaves a slow pipeline itself. The difficulty is that the NameNode goes on choosing the silent DataNodes until they are stale, and a client cannot tell it to avoid any.
Only the option in bold was built at first. It was not enough, and the connection is [now wrapped too](../bugs/hdfs-defaults-make-a-lost-rack-slow.md).

| option | |
|---|---|
| Try one new segment after another, each with a time limit | A fixed limit never succeeds on a cluster that is slow everywhere. A growing one gets six tries in three seconds, and all six often fail |
| Wrap the client's connection to the NameNode, and add suspects to its requests | It leans on Hadoop's internals, and a stalled writer does not know which of its three is at fault |
| **After 200 ms, open spares outside the log, more in each round, and rename the first that has synced into it** | Nothing is given up until something better exists, and a fence never meets a spare |

No healthy server was evicted in any run that reached its fault. The longest wait of a request to one was from 0.3 to 1.8 s, and 2.8 s when the coordinator was lost too.

## The fence

This is about lease recovery, which the fence [no longer uses](../bugs/hdfs-cuts-a-log-to-its-shortest-copy.md).

The NameNode hands a lease recovery to the DataNode that it heard from last, with the answer to its next heartbeat. If that one is dead, the next try comes thirty heartbeats
later. A killed rack is noticed within 70 ms, when its DataNodes are as likely as any to have been heard from last. So we first ask that DataNode whether it is there, and if not,
wait until another has been heard. Fences then took 2.2 and 2.8 s. If it dies after that, we still wait out the thirty heartbeats, which is the likely cause of one slow fence in the storage drill.

A silent rack was worse at first: 4.1 to 6.9 s on a large machine. The leading DataNode asks each of the others in turn, and waits three seconds for a silent one, unless the NameNode had already marked
that as stale. We detect the fault after 1.8 s, and a DataNode was stale after three, Hadoop's usual minimum, so we came too early by about a second. We did not trace a run, but the
fences of four small ones took 0.8, 3.4, 6.8 and 9.5 s, in steps of that timeout. **With DataNodes stale after two seconds**, four took from 0.7 to 1.1 s, and that is now the setting.
We had expected that one copy in each rack would make this quicker than Hadoop's default placement. At three seconds, the one run with the default was quicker, so the advice rests on what a lost rack leaves of each block, and not on a measurement.

## A full disk

HDFS tells a client only the sum of its DataNodes' space. We first kept a 64th of it in reserve, and a drill was refused with 4 GB of its disk still free, twice what our file nodes keep. It is now
a 256th. The same drill still failed on that machine, and so did the file service: it needs all of the 23 GB that were there.

## Hadoop's jars

They are 106 MB, and most users will never want them. No module depends on `hdfs`. Its jars lie in a folder of their own, which `./refloat` builds when a command first needs it and a release ships as a second
archive, and they get their own class loader. We first thought of having the launcher script look for `hdfs` among the arguments, but `cluster up` on an existing folder does not mention it. The binding for YCSB is kept apart in the same way.

The NameNode and the DataNodes of a local cluster take the roles of the catalog and the file nodes, so the drills needed to learn almost nothing. The NameNode has no standby there, and stands in a rack of its own that is never lost.

# One cluster version

**The problem.** A folder's number had to equal the build's, so any change of a format made stored data unreadable. Calls had no version at all: an old server would ignore a new condition or a reversed scan, and answer wrongly.
[docs/operating/upgrading.md](../../docs/operating/upgrading.md) describes the result. As in Kafka and CockroachDB, there is one ordered number, and it gates what a node sends, never what it accepts.

## Where the active version lies

| option | verdict |
|---|---|
| Only in a counter of shared storage | A coordinator could read the counter, pause through a finalization, and then take over. The check would be apart from the log that it protects |
| Only in the procedure log | The catalog and the file nodes lie beneath that log, and cannot read it |
| **In the procedure log, with copies** | A coordinator stops at the very record that it must not pass. The catalog's counter, heartbeats and each folder's `format` are raised afterwards, so a copy may lag but is never ahead |

Nodes never learn the version from a caller's header, though that would have been the least code. One wrong client could then finalize a cluster for good.

## Keeping eca08f7b out

That build ignores a header that it does not know, so a new one keeps out only its *calls*. It would still obey a new coordinator, and answer a new client's reversed scan forwards.
It does refuse a caller of another cluster. So new builds put -1 in the header that it reads, and their cluster's id in a new one. Its Java client still works, because a caller without a version is taken for version 3, which clients may be.

A folder goes from 3 to 5 only once the node has reached a new catalog, so one new node started by mistake among old ones changes nothing.
The first attempt raised a file node's folder at its first heartbeat, sent or not. `FolderFormatTest` caught that.
HDFS has no such quorum, so there the first new node raises the mark. Old coordinators that are still running stop at the first record of a new one.

## Finalizing

The coordinator asks every node, by one call that all roles serve, and then submits the procedure. Putting versions into three kinds of heartbeat would have changed the catalog's log too.
The survey is not atomic with the commit. An old node that starts in between is turned away like one that comes later, and an old coordinator that inherits the uncommitted procedure rolls it back.

Seed 43 of the simulation found finalizing reported as done with nothing finalized. No node had answered, not even the coordinator itself, so none seemed to support more. The coordinator's own build now always counts.

A silent file node or catalog member blocks finalizing, and a dead server does not. Headers are checked when a stream opens, so a paused file node could wake with its append streams still open.

A request's unknown fields are refused wherever they could change its meaning. The other way, a version for each new option that the client checks, fails silently when somebody forgets it.

## A new cluster

A cluster that no server has ever joined begins at the newest version, or it would lack every new feature until somebody finalized it. The first attempt announced that as a finalizing does, with surveys until every node had heard.
Nobody waits for that, and it hung a test whose servers answer no survey. Now each term just passes the recorded version on to storage.

[A later decision](running-at-one-version.md) has new storage begin at the newest too.

**Left open.** Gateways are not surveyed.

## Trials with real builds

**`eca08f7b`.** The new client refused its cluster as too old. After a stop and a start with the new build, its `put` and `scan` worked. Its `cluster up` then refused the data, and the checksum of all disks was unchanged.
Old and new *nodes* were not run side by side, and nothing of this was tried with the old build on HDFS.

**Two builds that differ in a format.** The second was this one with version 6 added, and with a new format number in every edit once the gate allowed it, which the first cannot read.
One run of `drill rolling-restart --new-build` had 1,100,416 acknowledged writes, no failed request, no violation, and 71 shards recovered from two lost racks. Finalizing took 4.9 s, and the old build was refused afterwards.
Its 13 nodes shared four cores with two other clusters and a build, so its waits (16.6 s at the longest) and its nine minutes say nothing about speed.

The same drill as a test passed JUnit's limit of five minutes on those cores before it was two thirds done, so it is not in CI. `UpgradeTest`, `StorageUpgradeTest` and `VersionGuardTest` cover its parts.

**`0c425d1a`.** `scripts/Export.java` and its script moved 1,792 cells, with three versions, keys of every byte and values of up to 1 MB. Families, limits, shard boundaries, timestamps and values all matched after the script had been run twice.

**Version 5 to 6.** `0c90425f` ran the drill with `2a26eba5` as its new build, on seed 1030917806. It had 318,438 acknowledged writes, no failed request and no violation, and recovered 107 shards.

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

## What an operator sees

From Java, the commands are `admin.upgradeStatus()` and `admin.finalizeUpgrade()`. Finalizing is an operation like a split, and ends when every node that is up has heard. On the way to version 11 the active coordinator hands over once, so that the next can write its log twice.

`refloat status` shows the versions and the commit of nodes of every role, and the console's page *Versions* of all but gateways. The commit is `unknown` for a node that runs from the source tree. Each node has the metrics `refloat_cluster_version` and `refloat_build_cluster_version`.

| | what happens |
|---|---|
| a file node or catalog member whose folder records a newer version than its build has | It stops before it writes anything |
| a coordinator that finds such a version in the procedure log | It stops |
| any other node whose build lacks the active version | Its calls are turned away. It logs why, keeps trying, and never becomes ready |
| an older client | It keeps working, after finalizing too |
| a newer client | It works if its release runs at the active version. A request with a condition, filter or option that the cluster does not know is refused as invalid, and changes nothing |

A stopped older cluster rises to version 10 as soon as most of the catalog's members have started, or on HDFS as soon as a coordinator is active. A new node that is started while the older cluster still runs is turned away, and on HDFS no new coordinator takes over from an old one that runs.

## What versions 11 to 13 added

### Version 11

None of this is stored or sent until the upgrade is finalized.

| feature | stored or sent |
|---|---|
| `SNAPSHOT_FORMAT_17` | format 17 of the coordinator's snapshot |
| `DELETES_BY_TIME` | Tombstones with a value, in edits, runs and sorted files. It lists the ranges of time that they hide (`TimeRanges`). A byte before the end of a summary, if one of those spares older versions. The mutations `delete_times` and `delete_newest` |
| `MILLISECOND_UNIT` | `Granularity.ANY_MILLIS`. Such a table's cells and horizons count milliseconds, and the picked time in an edit or a footer still microseconds. `in_millis` in changes, selections and loads |
| `ADDED_VERSIONS` | `adds_versions` in a change |
| `APPENDS` | The mutations `append` and `read_value`. In edits and checkpoints, the outcomes 2²⁰, too large, and 2²⁰ + 1, which has values |
| `COLUMN_TESTS` | `ColumnTest` in conditions and selections, and `not_before_tested` |
| `TWIN_LOG` | `procedures/twin/`. Format 3 of the procedure log's entries, which has after the writer's name a commit mark (entries and generation, 8 bytes each) and a byte for whether it is carried over. Format 3 of the engine's snapshot, which has a byte for its side after the writer's name |
| `INHERITED_LAYOUT` | `least_shards` in a snapshot's head, and change 173 for a renewed table. A part of a snapshot whose files were all cleared has `files_lost_through_epoch` |
| `FLUSH_BEFORE_DROP` | goals that a drop sets before its commit. A flush's `purpose`, an append's `frees_room` and the call `CountReferences` are sent at any version, since older builds ignore them, or refuse with no harm |
| `ORDERS_NAME_SILENT_NODES` | procedure 42: an order to give data up, with the silent file nodes and whether its servers are off |
| `SEGMENTS_DATE_THEIR_WRITER` | `Segment.known_nodes`, and `NodeInfo.alive_since` in the catalog's snapshot. `logs_given_up`, `alive_since` and `lost_buckets` are sent at any version, since older builds ignore them |
| `RETIREMENT_KEEPS_NAMED_ZONES` | nothing, but members refuse more retirements as they apply the command |

### Version 12

Likewise only after finalizing.

| feature | stored or sent |
|---|---|
| `LANES` | nothing is stored. Logs' appends and confirmations go by the connections of `lane.proto` |
| `SCAN_ORIGINS` | `origin` in a scan's request |
| `EXAMINATIONS` | the calls of `examination.proto` |
| `PICKED_TIME` | the mutation `read_picked_time` |
| `BATCHES_OF_FILES` | `Command.file_batch` in the catalog's log, and the call `Catalog/ChangeFiles` |
| `FILES_IN_MANIFEST` | opens that leave out the locators of files |
| `RELAYED_WAVES` | Sent only. `Waves.Pass` carries a coordinator's calls to many servers of a rack, and a `PackedOpen` names an orphan's files without their locators |
| `SNAPSHOT_MANIFESTS` | `snapshots/`. `stored`, `wanted` and `loaded` in a change of a snapshot, and change 174, which forgets a manifest. Format 18 of the coordinator's snapshot: a `StoredSnapshotRest` after each snapshot, and at the end the pinned files and the discarded manifests |
| `DIGESTS_IN_BACKUPS` | `digest` of each file in a backup's manifest. Servers send it at any version, since older builds ignore it |

### Version 13

| feature | stored or sent |
|---|---|
| `OPERATION_CONDITIONS` | Procedure 123: another procedure, its `Conditions`, and whether it ends by enabling its table. `Operation.obstacle` is sent at any version |
| `USAGE_REPORTS` | Sent only: `Usage.Report` |
| `CLOSING_CHECKPOINTS` | `Close.may_checkpoint`, `ClosingCheckpoint` and change 71. `ahead/ID/1`, where the id has bit 62 set, and stands in the state for a dead incarnation |
| `BACKUP_SCHEDULES` | Change 192 and procedure 61, each a `StoredScheduleChange`. The schedules follow the rules in format 19. `clock_millis` in a backup's header |
| `PAGED_BACKUPS` | `pages` in a backup's manifest, `base` in its header, and `is_page` in an import |
| `INHERITED_SHIFT` | `added_shift_micros` in the schema of a restored table. Its writers' lags have the cluster's shift plus that |
| `TABLES_IN_SLICES` | Change 175, and `first_parts` and `clone_extended` in change 170 |
| `TENANT_RULES` | Change 130, which has `TenantRules` whole, and procedure 33. Format 19 of the coordinator's snapshot, which has them. `table` in a restore's progress. `rates` in reports of usage and their receipts |

### Older formats that are still read

Sorted files of formats 1 and 2 have no summary or bounds. At version 10 the procedure log's entries and the engine's snapshot have format 2. The cluster's state has formats 16 to 18 at versions 10 to 12, and formats 8 to 15 are read too, as is every tag that was ever written. The folder `cold-starts/` is only swept, and on HDFS `format-4` is the mark of version 3.

A server's joining and a shard's assignment each have a number that was the length of a read lease. It is written as 0, and skipped.

When `ClusterVersion.OLDEST_RUNNING` is raised, the features up to it lose their gates and their old writers. A constant stays only if the replay of an old log asks for it.

| place | rises |
|---|---|
| the procedure log, which is the authority | by finalizing. A coordinator that becomes active below the oldest running version raises it to that first |
| the catalog's counter `cluster-version`, which counts from 5 | after the log. A leader that finds it below the oldest running version raises it to that before it serves |
| each file node's and catalog member's file `format` | after the counter |
| on HDFS, the mark `cluster/format-5` | never. Coordinators tell their servers. `format-4` is the mark of version 3 |

A new catalog and a new procedure log both begin at the newest version.

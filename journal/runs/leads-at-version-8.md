# The leads at version 8, and what came of them

The independent tests of `67bf8071` ended with lists of leads: faults that they suspected from reading, had seen only once, or had no time to try. This page has every one, with its outcome at version 10.

"Breaks no promise" was judged by reading. "Untried" means that no test of that lead is on record, so it may be a bug.

## Backups

| lead | outcome |
|---|---|
| A slow restore outlives its file's id | [Fixed](../bugs/slow-file-outlived-its-id.md) |
| A prune deletes the files of a backup whose header is missing | [Fixed](../bugs/prune-destroyed-a-good-backup.md) |
| Deleting a late header's name deletes its complete namesake | [Fixed](../bugs/prune-destroyed-a-good-backup.md) |
| Drafts and manifests beside the headers are never pruned | Untried. [A prune now clears some leftovers](../bugs/index-and-folders-disagreed.md) |
| A full place cannot be freed while its backup retries | Breaks no promise. The manual says that nothing is pruned beside an unfinished backup. That one can be cancelled, and otherwise fails with the reason |
| `verify` stops at the first unreadable file | [Fixed](../bugs/one-trouble-stopped-a-backup.md) |
| Two failures far apart end a slow backup | [Fixed](../bugs/two-failures-ended-a-slow-backup.md) |
| Each backup reads every header in its place | Breaks no promise. It costs only time, and [only four run at once](../bugs/backups-and-restores-had-no-bounds.md) |
| A backup can be written into a node's own folder | [Fixed](../bugs/backups-and-restores-had-no-bounds.md) |
| Expiry rules of buckets, and finalizing during a backup | [Fixed](../bugs/complete-backup-could-not-be-restored.md) |
| The systemd unit forbids backups | [Fixed](../bugs/systemd-unit-forbade-backups.md) |
| A stale handle or a stalled upload ends or hangs a backup | [Fixed](../bugs/one-trouble-stopped-a-backup.md) |
| Backups on HDFS, and the check of folders under TLS | Untried |

## The client

| lead | outcome |
|---|---|
| An overflow of the caller's stack makes a request time out | [Fixed in part](../bugs/errors-of-the-jvm-strand-requests.md) |
| A scanner skips a piece after a full heap | [Fixed](../bugs/scan-ended-normally-with-wrong-rows.md) |
| A refused batch has no `retryAfter()` | [Fixed](../bugs/batches-met-the-clients-own-limit.md) |
| `getAll` overfills the client | [Fixed](../bugs/batches-met-the-clients-own-limit.md) |
| Two tokens become one | [Fixed](../bugs/input-was-rounded-in-silence.md) |
| A large value ends a thread of YCSB | [Fixed](../bugs/three-failures-were-told-wrongly.md) |
| Long idle times, a paused client, a run of YCSB, the shaded client beside HBase | Untried |

## Data

| lead | outcome |
|---|---|
| A change that needs two timestamps reads two values of 10 MB | [Fixed](../bugs/timestamps-were-read-with-their-values.md) |
| Decoded columns are in no budget | [Fixed](../bugs/decoded-columns-had-no-budget.md) |
| An age under a microsecond means no limit | [Fixed](../bugs/input-was-rounded-in-silence.md) |
| A scan's long start becomes a split key | [Fixed](../bugs/scans-start-was-offered-as-a-boundary.md) |
| A condition that takes over 10 s makes its put's clock look slow | Untried. [A slow upload did](../bugs/slow-upload-looks-like-a-slow-clock.md) |
| Tables of milliseconds, files of format 2, replays that spill | Untried. A later test of the first found [a bug](../bugs/milliseconds-lost-versions-behind-the-floor.md) |

## The gateway

| lead | outcome |
|---|---|
| A lost race to create a table ends `ABORTED` | [Fixed](../bugs/lost-race-to-create-was-aborted.md) |
| `FromHBase.java` finds a difference with `MIN_VERSIONS` and a TTL | Breaks no promise. The tables do differ, since only HBase expires those versions. The program and the manual both say that the copy has no limit on age. The one run was not repeated |
| A Java scan ended with `UNKNOWN` when its connection broke | Untried |
| A gateway's slow clock holds up puts from Node's client | Untried. The manual now describes it |
| Calls behind a row's lock keep their memory | Untried. [The paused caller that held the lock](../bugs/paused-caller-held-a-row.md) is fixed |
| A damaged snapshot is listed as `READY` | [Fixed](../bugs/gateway-backups-differed-from-bigtables.md). It has no test |
| `DropRowRange` is rolled back behind a long backup | [Fixed](../bugs/backup-held-its-table.md) |
| HBase's client throws on a family with unlimited versions | Untried |
| Python's and Go's clients, TLS, real proxies, versions below 7 | Untried |

## Guards

| lead | outcome |
|---|---|
| Clients and nodes share one budget for requests | [Fixed](../bugs/clients-took-the-memory-of-nodes-calls.md) |
| Unknown fields of a write take more heap than is counted | Fixed. [So did those of held questions](../bugs/held-questions-filled-the-coordinator.md) |
| A forged position shows deleted values | [Fixed](../bugs/a-forged-position-showed-deleted-values.md) |
| A restored manifest's families and epoch have no limits | [Fixed](../bugs/restored-manifest-had-no-limits.md) |
| A renewal's signature and start are not checked | [Fixed](../bugs/damaged-certificate-was-taken-up.md) |
| Nor is its name `refloat-node` | [Fixed](../bugs/renewal-lacked-the-nodes-name.md) |
| The console blames the coordinator for a mistyped name | [Fixed](../bugs/three-failures-were-told-wrongly.md) |
| A repeated echo hides a lost rack | [Fixed](../bugs/doubled-echo-counted-twice.md) |
| S3, and changing the catalog's members, under TLS | Untried |

## The operator's work

| lead | outcome |
|---|---|
| An alert takes deletions for repair | [Fixed](../bugs/deletions-passed-for-repair.md) |
| A replaced machine's file node takes turns with the new one | [Fixed](../bugs/replaced-machine-came-back.md) |
| Entries are committed on a cut-off follower alone | [Fixed](../bugs/replaced-machine-came-back.md). It took two processes under one name. A member that had diverged before is not looked for |
| `scan` prints a key that no command takes | [Fixed](../bugs/empty-variable-or-locale-deleted-the-wrong-thing.md) |
| `increment` on a full output hides that it counted | [Fixed](../bugs/three-failures-were-told-wrongly.md) |
| One file node without a zone switches zones off | [Fixed](../bugs/one-node-switched-zones-off.md) |
| Files are unreadable with no page while repair waits | [Fixed](../bugs/alerts-missed-outages-and-losses.md) |
| `lost abandon` records its order before its operation exists | [Fixed in part](../bugs/rolled-back-order-gave-data-up.md) |
| TLS, systemd and the console's buttons | Untried |

## Procedures

| lead | outcome |
|---|---|
| A restart beside a load of 250,000 files is slow | [Fixed](../bugs/large-loads-outgrew-the-coordinator.md) |
| Splits multiply a load's files | [Fixed](../bugs/large-loads-outgrew-the-coordinator.md) |
| A pause of every coordinator abandons a live load | [Fixed](../bugs/one-clock-deleted-snapshots-and-tokens.md). `BulkLoadTest` now tries pauses of up to five minutes |
| Restores at the same time pass the limit on snapshots | True by reading, and not run: `SnapshotImport.admit` reserves nothing. Each restore fits alone, and its snapshot lasts only from the end of its copy until its table is made. Meanwhile undo gives way, as the manual says |
| A late cancel leaves a complete backup | [Fixed](../bugs/one-trouble-stopped-a-backup.md) |
| A slow clock behind a shared proxy | Untried. It is a form of [N16](../bugs/slow-writer-holds-up-a-later-limit.md). The other leads that this test repeated have their own rows |

## Recorded requests

| lead | outcome |
|---|---|
| A change is judged under a limit that a read has seen lowered | [Fixed](../bugs/change-acted-on-cells-that-a-read-had-seen-go.md) |
| A load that fails to begin stays for a minute | [Fixed](../bugs/failed-beginning-left-its-load.md) |
| A wide row's get fails while its shard closes | [Fixed](../bugs/scan-ended-normally-with-wrong-rows.md) |
| An undo goes by limits that came and went | [Fixed](../bugs/undo-went-by-limits-that-had-ended.md) |
| A denser record, with dropped families, a gateway and full disks | Untried |

## Recovery

| lead | outcome |
|---|---|
| An heir's manifests and waiting threads are in no budget | Untried. It belongs to [RV3](../bugs/flushes-waited-for-a-look-each.md) |
| An heir's opens have no limit on their size | Untried |
| Flush notes grow with the square of an outage | [Fixed](../bugs/flush-notes-piled-up.md) |
| An heir flushes one inherited shard a second | Breaks no promise. A dead log is as durable as a file, and no time is promised for its deletion. Flushes for age and for full disks are not held to that pace |
| A flush note that does not fit is not tried again | [Fixed](../bugs/flush-notes-piled-up.md) |

## Snapshots and loads

| lead | outcome |
|---|---|
| A load of two rows pauses all shards between them | [Fixed in part](../bugs/truncation-pauses-busy-shards.md) |
| Replaying a large load is quadratic | [Fixed](../bugs/large-loads-outgrew-the-coordinator.md) |
| Long keys weigh more than is counted | [Fixed](../bugs/long-keys-filled-the-coordinators-heap.md) |
| A commit that was rolled back cannot be tried again | True by reading, and not run. It breaks no promise: the load has one token, so a repeated `commit` tells the same true outcome. A new token for each try would let another process's repeat deny a load that is attached |
| Steps of the time age a snapshot's cells early | Breaks no promise. The limits on age only choose which old lines of the time are merged, and a merger can only make expiry later |
| One row that is ahead puts a whole load ahead | [Fixed](../bugs/load-took-the-floor-of-its-shard.md) |
| An interrupted export leaves its clone | [Fixed](../bugs/interrupted-export-left-its-clone.md) |
| A restore that does not fit | [Fixed](../bugs/backups-and-restores-had-no-bounds.md) |
| A backup holds its table | [Fixed](../bugs/backup-held-its-table.md) |
| A shared stream ends while its requests wait | [Fixed](../bugs/streams-end-overtook-its-frames.md) |

## Storage

| lead | outcome |
|---|---|
| A far sealer's ping always times out | [Fixed](../bugs/slow-storage-was-taken-for-dead.md) |
| A copy with a read error gives no answer | [Open](../bugs/unreadable-copy-gave-no-answer.md) |
| A slow catalog hides a hung disk | [Fixed](../bugs/slow-heartbeats-hid-a-hung-disk.md) |
| Frequent elections keep unfinished files' copies for ever | [Fixed](../bugs/elections-kept-unfinished-files.md) |
| A disk that is emptied under a node passes its probe | [Fixed](../bugs/emptied-disk-passed-its-probe.md) |
| A cluster of one or two racks cannot move to as many new ones | [Open](../bugs/two-racks-cannot-give-way.md) |

## Slow and starved machines

| lead | outcome |
|---|---|
| A slow server is taken for an unreachable one | [Fixed](../bugs/server-too-late-for-clients-was-kept.md) |
| A writer never ends an append of over 3 s | [Fixed](../bugs/slow-storage-was-taken-for-dead.md) |
| A coordinator lost its term on disks of 2 s | Untried |
| Any round trip over 300 ms may stop a seal | [Fixed](../bugs/slow-storage-was-taken-for-dead.md) |
| A coordinator that is 700 ms away | [Fixed in part](../bugs/slow-links-put-off-a-start.md) |
| Balancing beside a log that cannot be fenced, and flapping links | Untried |

## Upgrades

| lead | outcome |
|---|---|
| At version 5 a drop is final with no warning | [Fixed](../bugs/retry-denied-what-had-happened.md) |
| A page of `nextPageAsync` can no longer be changed | Untried |
| `status` does not warn of an old standby | [Fixed](../bugs/old-builds-ran-on-unnoticed.md) |
| A late copy of a refused request runs after finalizing | [Fixed](../bugs/early-refusal-spoke-for-a-late-copy.md) |
| An alteration that is repeated with a newer command counts as another request | Untried |
| An old member replays a log that is too new | [Fixed](../bugs/old-builds-ran-on-unnoticed.md) |
| `Export.java` fails on two versions of 10 MB | Untried |
| Expired cells kept their space for 100 s after a restart | Breaks no promise. The promise is 30 days at the latest. The cause was not traced |
| Upgrades on full disks, amid `lost abandon` or a change of members, or with an old gateway | Untried |

## Leads of the test of the clients at `c383f078`

They were judged from that test's recorded answers. HBase was not run again.

| lead | outcome |
|---|---|
| An append or increment that names a column twice differs from HBase | Breaks no promise. In all nine cases the stored row was the same as in HBase, where the last mention wins. Only HBase's reply has a second cell, for the mention that it did not keep |
| A `SingleColumnValueFilter` for `!= ''` on any version passed a row that HBase left out | Breaks no promise. The column's two newest versions were empty and its third was `22`, so the row does match. HBase probably skips to the next column once it is past the scan's limit on versions. The manual now tells the difference |
| An empty bound of a `ColumnRangeFilter` | [Open](../bugs/hbase-client-drops-one-empty-bound.md) |
| After a restore of an older snapshot, a token's write is applied again | Breaks no promise. The restore had undone the first attempt, so the table has the write once. To keep the token would acknowledge a write that the table lacks, [which was a bug in clones](../bugs/clone-took-its-sources-tokens.md). The manual now says so |

## New leads from this work

Both are from reading, and untried.

- If every copy of a segment has a bad sector, `lost abandon` gets no answer from their nodes, and refuses until they are stopped.
- A bulk load cancels its shards' compactions. Loads that follow each other more quickly than one compaction takes may starve it.

# What Refloat promises, and how a record would show it broken

This list was drawn up independently of the code, from the user's brief (**B**), [the design](../docs/internals/design.md) (**D**),
the README, [deploying.md](../docs/operating/deploying.md), [operations.md](../docs/operating/operations.md), [bigtable.md](../docs/using/bigtable.md) and the command line's description (**C**), and the contracts in `protocol` (**P**) and `storage` (**S**).
[The independent checks](runs/README.md#independent-checks-of-the-promises) each go by the list as it stood then, such as [that of `0c425d1a`](runs/promises-at-0c425d1a.md). The latest are [at version 13](runs/promises-at-version-13.md) and [at the close](runs/promises-at-the-close.md).
Where a promise is still broken, the [known issues](../docs/known-issues.md) say so.

Users have [the guarantees](../docs/using/guarantees.md) and [the manual's fault model](../docs/using/fault-model.md), which wins where it differs from the section below.

## The fault model

Every promise holds through any number of crashes, pauses, partitions and power cuts of any nodes, through messages
that are lost, late, reordered or [doubled](runs/independent-hunt-answers.md#four-more-found-by-reading-and-closed-later), through slow or full disks, and through wall clocks that jump. Among one file's copies, one disk
between repairs may be lost, old or corrupt. A disk that loses what it had synced counts as old. [Past that](../docs/using/fault-model.md#what-no-system-could-do), Refloat must stop with a clear error where the loss can be
seen. No read is stale [even if a server's clocks stand still](bugs/lease-outlasts-a-suspension.md).
A cell that any answer has left out as expired [never comes back](decisions/horizons.md), whatever any clock does.
No wall clock can make a cell that a server stamped expire early: its age is the [time for which the cluster has run](decisions/cluster-time.md).
Nor can one machine's monotonic clock that [stands still, leaps or runs fast](decisions/anchored-clocks.md). That promise takes a second machine with a server, a coordinator or a file node.
These limits remain, and [the manual states them](../docs/using/fault-model.md#what-no-system-could-do): [a fast clock is believed if it is the only one](bugs/very-fast-clock-is-believed.md), and a server that is stopped together with every clock that it can ask [can give timestamps that are behind](bugs/woken-machine-stamps-in-the-past.md).
For that, a server refuses tables with a limit on age while no coordinator, no other server and no file node [confirms its time](bugs/last-server-refuses-tables-with-an-age.md), an open bug on HDFS. After a pause it then refuses writes to any table. While neither a coordinator nor the catalog can record the time, tables with a limit on age [are still served](bugs/no-record-of-the-time-stopped-tables.md).
Timestamps are true only while most machines are up and their wall clocks are [not wrong alike](bugs/timestamps-without-right-clocks.md), for over a minute or when every node starts afresh. The manual states that too.
On HDFS no write is lost if the NameNode [lets no lease expire](../docs/operating/hdfs.md), which each process checks when it starts. A log whose lease did expire is refused with an error.

A client whose address has the cluster's id, as printed addresses do, uses no other cluster (`StrangersTest`). With plain addresses it [cannot tell](bugs/coordinator-on-the-wrong-storage.md#why-plain-addresses-cannot-tell) its own from another that alone answers at them, and nor can a machine at its first start.

Promises about *time* also need these to reach each other, which the brief's 60 s does not say:
- a coordinator and a server;
- a majority of the catalog. A member that was restarted counts only once it has heard more than half of the *others*,
  so the usual five members bear one that is lost and one that restarts, and three do not. `status` says whom a member waits for. A full disk is no restart;
- two file nodes, [in two racks](decisions/storage-two-racks.md) if the cluster has three or more, and a good copy of every file. An open log needs one copy whose node has not restarted, or else two of those that it was being written to (so [one on two copies needs both](bugs/log-on-two-copies-needs-both.md), an open bug).

A shard whose last three heirs all crashed while they were opening it is [quarantined](decisions/recovery-quarantine.md), so that it cannot take other shards with it.
It is tried on a server of its own if there is one, and otherwise beside other shards, within 20 s of the last crash. Only after five such crashes in a row (eight, if other shards went through them too), if the last victim
stays down and one server is left, does it wait for a second. That is [a known bug](bugs/deadly-shard-uses-up-servers.md).
An eviction of a server that has not crashed counts for nothing. A shard whose servers crash *after* it has opened is kept apart too, but waits at most 10 s for that.

A partition may be partial or one-way, and may last. Two that cannot reach each other count as reaching each other if
[a third node relays](decisions/relay.md) between them. These further limits on time remain, none of which the brief
allows for. **No drill excuses an outage for any of them.**
- A cluster that is given more work than it can do, for over a minute, cannot answer every request in time. It refuses the excess at once, with a hint.
- With all sixteen nodes and the load on two cores, a cluster that has lost all power mostly needs 35 to 55 s to start and work off its backlog, and
  [sometimes over 60 s](bugs/chaos-on-two-cores-has-no-slack.md), which is an open bug on up to four cores. With `--eager-balancer` it [failed too](decisions/starved-restart.md#the-long-runs), in long runs before `0c425d1a` that have not been repeated.
- When every server and the active coordinator have started afresh, no shard opens for 3 s. If most machines do not agree on the time, none opens for 10 s.
- Servers that are left take [no more shards than their heaps hold](bugs/survivors-cannot-hold-every-shard.md), which is 16,384 on the least heap. The rest wait for another server.
- If *every* heir creeps, each keeps its orphans for as long as it makes progress. No cure is possible: [there is nobody quicker](bugs/creeping-heirs-kept-their-shards.md) to give them to.
- [Further open bugs](../docs/known-issues.md#shards-offline-for-over-60-s-or-until-somebody-acts) **break** the 60 s. Among them are a catalog that is starved of [processors](bugs/starved-catalog-commits-nothing.md) or of disk ([K23](bugs/greedy-program-uses-up-the-catalogs-ballast.md)), two file nodes that stay down after a power cut (ST4), round trips of over a second (N26), and on HDFS a very slow disk that cannot be avoided ([E40](bugs/hdfs-stops-on-a-needed-disk-that-is-very-slow.md)).

A caller that is held to a rate may wait for longer than 60 s while its shards serve everybody else. That is its limit at work, and no outage.

### Past the fault model

Two cases are left in which no design could keep both a write and the 60 s. Each takes at least two bad disks among the same copies.

**Several old disks, and a log's last moment.** The catalog records how much of each log is acknowledged, within a quarter of a second of each write. (Above 300 file nodes that grows to under a second. On HDFS the NameNode keeps it, within a second.)
While the catalog cannot, each copy's node has four other file nodes or catalog members keep the length, and a standby keeps that of the procedure log. Copies that are shorter are refused, however many agree, and a whole copy that returns mends the log with no human.
A write is lost only if its server and the coordinators die, and each of its copies, and each disk that has been told its length, has gone back in time or does not answer.
Every node in reach is then just as it would be had the write never been made, and after such a plain power cut the shards must open. Only a further disk that each write waited for could tell the two apart, and one more old disk would undo that.
When a whole copy returns, `refloat lost list` reports the loss, unless the copy cannot tell it from writes that were in flight.
[The argument](bugs/two-old-disks-look-like-a-shorter-log.md#what-is-left) is pinned by `OldDisksTest`.

**Two racks.** While one rack of two is away, the shards must go on, and their writes can lie only in the other, on two disks or more. They are refused while that rack is away in turn, and spread over both when both are up.
If all of those disks are destroyed before that, the writes are lost, and `refloat lost` says so. With three racks or more, nothing is acknowledged from one.
[The argument](bugs/two-racks-acknowledge-from-one.md) is pinned by `TwoRacksTest`.

## The record

For each request: the row, what was sent, what came back, and when it was sent and answered, on one monotonic
clock. A failed write is either *refused* (it certainly did not happen) or *unknown* (it may happen once, at any
later time, or never). Every write stores a number of its own, and every other byte of the row follows from that
number. Several machines put their records on the first one's clock, and each call is widened by that clock's measured error.
The record ends with a scan of the whole table. The checks are in `io.refloat.drill.history` and
`io.refloat.drill.load`; a violation carries the name in the first column.

| name | promise | broken if the record shows | check |
|---|---|---|---|
| `LATEST_WRITE` | An acknowledged write survives any crash (B) | a later read, or the final scan, with an older value or none | `RegisterCheck`, `OrderSearch`, `BulkRows` |
| | A read returns the latest acknowledged write (B), also from a server that has just woken (D). Nothing is visible before it is durable (D) | a row whose calls fit no one order that agrees with the clock | the same |
| | A delete removes what exists and hides no later put, whatever the clocks say (D) | the same, on rows that are deleted and put again, and after the cluster's time has gone back and everything has restarted (`ClocksSetBack`) | the same |
| | A check-and-put is atomic (P) | two that replaced one value; one that failed while its value stood | `RegisterCheck` |
| | A write that is refused, or whose condition is not met, changes nothing (P) | its value in any read | `RowCheck` |
| | Nothing is invented | a value that nobody wrote to that row | `RegisterCheck`, `BulkRows` |
| `EXACTLY_ONCE` | A write is applied once, through retry, replay, flush, move, split and merge (B, D) | a count returned twice, or one that no increment explains; one put as two versions of a cell. A late retry over newer data shows as `LATEST_WRITE` | `CounterCheck`, `RowFormat` |
| `ATOMIC_ROW` | A change to one row is atomic, across families, and is read at one instant (D, P). No wrong bytes (S) | cells of two writes in a row; a cell missing, left over or altered | `RowFormat` |
| `COMPLETE_SCAN` | A scan gives rows in order, with no gap or repeat, across moves and failures (P) | a key out of order, twice or out of range. Each row in range counts as read during the scan, so a gap or a stale row shows as `LATEST_WRITE` | `ScanAudit`, `HistoryCheck` |
| `ONE_WRITER` | A shard has one server that accepts writes; a fenced server acknowledges none (B) | a write sent straight to a server and acknowledged while the map had the shard open elsewhere. Those writes and reads are also checked as any others are | `OwnerCheck` |
| `BACK_IN_TIME` | No shard is offline for over 60 s after detection (B), with no human, and whatever locks are held (D) | 60 s in which a shard's writes, or its reads, waited and none was answered (counted from the first request, so more strictly); any one request with no answer for 60 s; a request that failed, however quickly, after which none sent to its rows was answered for 60 s; rows that cannot be scanned at the end | `Outage`, `RetryWaits`, `Canaries`, `Load` |
| `WHOLE_OPERATIONS` | An accepted operation ends, completed or rolled back (B) | one that never ends, or is forgotten | `OperationCheck` |
| | Conflicting operations take effect one after another (B) | shards, families or a moved shard's server that no serial order of the completed ones gives; a gap or overlap in the map | `OperationCheck` |
| | The cluster's own splits, merges and moves are operations like any other (D) | one in the coordinator's list that never ends, or that the map does not show; a change of the map that is in no list | `OperationCheck`, `UnaskedOperations` |
| | An accepted cancel rolls back (P) | such an operation completing | `OperationCheck` |
| | A refused or rolled-back operation leaves no trace, even if a copy of its request comes late (so a submission that meets overload is *unknown*, not refused). One token is one operation, however often it is sent (C, P) | a table that the completed ones, each taken once, do not explain | `OperationCheck` |
| | A table or family made under an old name starts empty (P) | a cell from before the drop | `OperationCheck` |
| `WHOLE_SNAPSHOT` | [A snapshot](../docs/using/snapshots.md) has whole rows, and every write acknowledged before it began. Each write that a drop, truncate, range delete or restore removes is in its snapshot, and no retry brings it back (D) | a count outside what was acknowledged and tried | `SnapshotTrial` |
| `WHOLE_BACKUP` | [A restored backup](../docs/operating/backups.md) has whole rows, and every write acknowledged before it began (D) | a row or a count that is not as it was then | `FileTrial` |
| `WHOLE_BULK_LOAD` | [A bulk load](../docs/using/bulk-load.md) shows wholly or not at all, at one instant, above earlier writes and below later ones (D) | a row that lacks it after another has shown it; a cell of an abandoned load; a wrong row afterwards | `FileTrial` |
| `VALID_REQUEST` | A valid request may be delayed or pushed back (B), but is never called wrong (P) | `INVALID`, `NOT_FOUND` or `INTERNAL` for a table and family that exist; `STORAGE_FULL` before the drill has filled the disks | `Ledger` |
| `DECIDED` | None: the checker could not decide a row within its bounds, or a machine's clock may have been over 5 ms out | It is reported as a violation, never passed | `OrderSearch`, `Load` |

## The whole data model

Beside the recorded load, chaos and each seed's *wide* run of the simulation have a table whose answers are checked one by one against a simple
model (`io.refloat.drill.model`, and [why it is built so](decisions/checking-the-data-model.md)). It draws limits on age and on versions, timestamps from the client and from the server,
values and rows of over a megabyte, deletes of every kind, conditions, counters, selections, scans whole and in pieces, and alterations, splits,
merges and moves in between, while wall clocks jump. The wide run also draws up to 24 clients, heaps from 32 MB, and a map of two pages.

| name | promise | broken if an answer shows |
|---|---|---|
| `LATEST_WRITE` | A version is there until it is deleted, replaced or hidden by a limit, whatever one machine's clock says. A put after a delete, or after a limit was raised, is not hidden by either (D) | a version missing that is over 5 s from expiring, and among as many as its family keeps; a condition that did not see the newest. **Limited** by [C48](bugs/very-fast-clock-is-believed.md), and for a cell that a client stamped by [C1](bugs/timestamps-without-right-clocks.md) |
| `GONE_FOR_GOOD` | A put with the same timestamp replaces that version. What a limit has once hidden never comes back, so no read depends on when a flush or compaction ran. While an alteration is in progress, either limit may apply (D) | a version that was deleted or replaced, that expired over 5 s ago (but see below), that a former limit must have hidden, or that an earlier read found gone. The 5 s are **limited** by [C1](bugs/timestamps-without-right-clocks.md) |
| `TRUE_TIME` | A timestamp that a server picks is near the true time, and never goes back in its row (D, P) | one that is over 5 s off (but see below), or below that of an earlier change. **Limited** by [C1](bugs/timestamps-without-right-clocks.md), [C44](bugs/woken-machine-stamps-in-the-past.md) and [C48](bugs/very-fast-clock-is-believed.md) |
| `LIMITS` | A tenant's limit holds once every server has shown it, and what it refuses has no effect | a paused caller or a full table served; a flood let through with no fault; a refused increment counted |
| `SELECTED_CELLS` | A read gives what was selected, in order (P) | a column, a version or a timestamp that was not asked for; cells out of order |
| `GRANTS` | Once the servers have a grant or its withdrawal, a caller is served just what it allows (P) | a request that is served without one or refused with one; a row whose write was refused with no effect |
| `ATOMIC_ROW` | A get or a scan gives a row of any width as of one instant (P) | a get, sent during a write, that is neither the row before it nor the row after it |
| `COMPLETE_SCAN` | A scan in pieces skips nothing that was not touched meanwhile (P) | a missing row, or (as `LATEST_WRITE`) a missing family |
| `VALID_REQUEST` | A row is readable whatever tombstones it has (P) | `ROW_TOO_LARGE`; `INVALID`, unless a family that the request names may have been dropped just then |

Time for which the whole cluster was off [does not count towards a cell's age](decisions/cluster-time.md#what-it-cannot-do), and nor does a step of its time, or what a lone machine's clock [gains on a client's](bugs/very-fast-clock-is-believed.md#clients-as-a-second-clock). So expiry may be late by that much, until the limit on age, or three minutes, has passed since.
If a family with no limit took timestamps from a client whose clock was over 10 s behind, a later limit [goes by that clock](bugs/timestamps-without-right-clocks.md#a-limit-that-comes-after-the-cell-c4) in that shard, until the limit has passed since the last such put.
The model (`TimeOff`) counts such an outage from the last answer before it to the first after it, and allows one more minute for the recovery. If no majority of right clocks is up after it, timestamps may be behind by its length until 5 s after there is one. Nothing may go early or come back.

## Tenants, schedules, HBase's API and overload

These come from [tenants.md](../docs/operating/tenants.md), [security.md](../docs/operating/security.md#grants), [monitoring.md](../docs/operating/monitoring.md#finding-who-is-to-blame), [backups.md](../docs/operating/backups.md), [from-hbase.md](../docs/using/from-hbase.md) and [java-client.md](../docs/using/java-client.md#overload), at cluster version 13.
*Record* means that [the independent check](runs/promises-at-version-13.md) holds real clients' requests against it while nodes fail.

| promise | broken if | shown by |
|---|---|---|
| Hundreds of clients' small asynchronous writes keep every promise above, though a server merges a beat's calls into one | a write that is lost, doubled or torn, or that gets another's answer | record; `MergedCallsTest`, `FanInTest` |
| A refusal for a pause, a limit, a grant or overload has no effect. If an earlier attempt may have been applied, the failure says so, in every API | a refused write in any read | record; `LIMITS` and `GRANTS` above; HBase's `FailuresTest` |
| A pause holds within 5 s, binds heirs and servers that start later, and outlasts any restart. It touches no other caller | a request that was sent after it and served; `PAUSED` for a free caller | record; `TenantLimitsTest` |
| A rate holds for the whole cluster to within a fifth, and a caller within it is never refused. Without a coordinator one that was within it may use it on each server | a flood let through; a refusal below the rate | `TenantLimitsTest`, `RatesOfAFleetTest`. The record has limits, but does not measure them. **Limited** by the open bugs TN6 and TN7 |
| A table at its limit on space takes only deletes, within about 6 s, and writes resume by themselves. Snapshots, backups and an admin's undo still work, but an owner cannot pass the limit by an undo | a full table served; `STORAGE_FULL` once the limit is gone | `TenantLimitsTest`; record, for the second |
| Once every server has a grant or its withdrawal, a caller is served just what it allows, also by heirs. An owner manages its own tables and learns no key of another's | a request served without a grant, or denied with one | record, for rows; `EveryCallTest`, `GrantsTest`; `drill chaos --tls` |
| `top` counts each request once, to its caller and table, and names the heaviest first. A takeover forgets the past | a wrong count; a bystander named | `TopTest`, `UsageServiceTest`. `drill neighbours` gives `named_after_s`, which fails no run |
| A scheduled backup has whole rows, and every write that was acknowledged before the time that it gives | a restored row that fits no instant of that backup | record; `drill disaster --schedule` |
| A schedule outlasts takeovers. It deletes no backup before `--keep`, and never a table's last good one, another's, or one that this cluster is restoring | no new backup after the faults; one gone early, or damaged by a prune | record; `BackupScheduleTest` |
| HBase's programs get the answers of an HBase that has just compacted, or a clear refusal | another answer than HBase's own | `SameAnswersAsHBaseTest`; [real programs](runs/hbase-programs.md) |
| Through HBase's API every write is applied once, in tables, batches and mutators, and rows are linearizable together with the Java client's requests | a doubled increment or append; two checks that both pass | record; HBase's `FaultsTest` |
| An overloaded server sheds only the caller and table whose queue grows, and says when to try again. What has waited for a recovery is never shed, and what may have been applied is always sent again | a shed write in any read; a bystander's brownout | record, for the effects; `SheddingTest`, `drill overload`, `drill neighbours` |
| A batch's changes to one row take effect in order, even if the caller gives up on one. Each is sent only once the one before has succeeded | a later change answered, and the one before it missing or later | record, in `rows-impatient` |
| A server that is far slower than its peers loses its shards (a target) | a lasting brownout | `drill limp`, `SlowServersTest` |

## Promises that other evidence must show

| promise | shown by |
|---|---|
| A fenced log holds every acknowledged entry, is the same to all readers, and is never acknowledged again. Files appear whole. A generation has one winner (S) | the storage contract tests; `drill storage`; `drill simulation --file-service` |
| A restarted coordinator replays millions of entries within 30 s (B) | `drill coordinator-restart`, `SnapshotsTest`. Snapshots [bound the log](bugs/replay-of-ten-million-entries-is-too-slow.md). With `--no-snapshots`, ten million entries need three processors and the optimising compiler, which is the open bug K19 |
| Every change of state is in the procedure log before it takes effect, and a deposed coordinator sends and answers nothing (B, D) | `TakeoverTest`; `drill simulation` |
| A restarted coordinator goes on where the last one stopped, with its locks (B, D). A damaged or missing log stops it, and is never taken for an empty one (D) | `LockingTest`, `SnapshotsTest`; `drill simulation` |
| One stuck procedure does not starve 10,000 others (B) | `drill stuck-lock` |
| Logs are split in parallel across the survivors (B); blackout and its guards (D) | `drill rack-loss` |
| At the brief's size, 40 servers with 16,000 shards and 80 GB of log come back within 60 s, with no write lost or doubled: also unsplit, and with the coordinator killed meanwhile (B) | `drill rack-loss --fault outside --shape full`, in [the benchmarks](../docs/benchmarks.md). Its evictions and bystanders' waits are figures, and fail no run |
| The coordinator carries 600 servers, 240,000 shards and 1,000 followers of the map, and evicts nobody for it (B) | `drill fleet`, whose servers hold no data |
| A follower's map is a true one, however far behind it was and whichever coordinator it asks. A whole map is no older than the request for it (D, P) | `MapTest`, `ShardMapTest`; `drill fleet` |
| A standby answers a held question on taking over, and so does a catalog member on coming to lead (D, P) | `MapTest`, `LeaderSearchTest` |
| An inquiry is answered as its open would be, and begins nothing (P). A recovery in which all get on is not begun again, and heirs that creep lose their orphans within seconds, or within 30 s if most do | `CommandTest`, `SlowServersTest`; `drill simulation` |
| Splitters that are silent or creep are left within seconds, unless the heir could do no better itself (B's 60 s) | `InheritanceTest` |
| A replay fits its memory whatever the shape of the log, also on an heir that is smaller than the dead server (D) | `ReplayMemoryTest`, the server's `RecoveryTest` |
| A shard that kills its heirs, while they open it or afterwards, soon kills only servers that have no other shards, and is shown to the operator. Innocent suspects are back within seconds (D) | `QuarantineTest`. With few servers and nothing to restart them, it is **broken** by the open bug [K27](bugs/deadly-shard-uses-up-servers.md) |
| A rack that returns has 90% of its share of shards within five minutes. Nothing is moved, split or merged unasked during a recovery or when switched off, and a cold start places evenly (C, D) | `BalancerTest`, `PlannersTest`; `drill fleet`, `drill lifetime`. The simulation and chaos run with all three on, and `OperationCheck` takes the cluster's own operations from its list |
| A large or hot shard is split, one row never, and a table is not merged below its first size (C, D) | `AutomaticSplitsTest`, `PlannersTest` |
| A rack can be retired or replaced while the cluster serves, with no restart of the others (C) | `DrainTest`, `RetirementTest` and `LearnedCoordinatorTest`, for its steps. **Broken** for one or two racks by the open bug RD45 |
| A drained server gets no shards while there is another. A drain that rolls back gives each shard one try at going back. A restart of every node in turn fails no request (C) | `DrainTest`, `CrashAtEveryRecordTest`; `drill rolling-restart`. The first gives way to the limit of 60 s if every other server is full or keeps failing: [C35](bugs/drained-server-gets-shards-that-others-fail-to-open.md) |
| A restore, range delete or bulk load that has kept shards closed for 45 s is rolled back (C) | `HeldUpOperationsTest` |
| Two releases share a cluster, rack by rack and back until it is finalized, and no request fails. Every release reads the data and backups of every version since 3 (C) | `drill rolling-restart --new-build`, `UpgradeTest`, `StoredClusterTest` |
| A burst of operations keeps few shards offline, makes no write wait over 1 s, and gets nobody evicted (D) | `AdmissionTest`; `drill split-burst` |
| Small writes that no caller is blocked on wait in a server for at most one beat, of 10 ms as shipped. A blocked caller, a read or a large call does not wait (C, P) | `BeatTest`, `BeatPortTest`, `FanInTest` |
| A client that takes in only the changes among file nodes has the catalog's own list (P) | `NodeTableTest`, `SilentNodesTest` |
| A client's request of over 24 MB or two million parts is refused before it is parsed (P) | `RequestScreenTest` |
| With TLS, no port answers a caller without a valid certificate of the cluster's authority, and each role may do only what [operations.md](../docs/operating/security.md) lists. Without it a node listens beyond loopback only if given `--insecure` (C) | `SecureClusterTest`, `MutualTlsTest`, `CertificateExpiryTest`, `NodeOptionsTest`; any drill with `--tls` |
| The console obeys the same roles, and records who cancels. No foreign web page can cancel through it, frame it or read it, and no key or name becomes markup. An open page follows the loss of the rack that serves it (C) | `ConsoleInBrowserTest`, `ConsoleTest`, `SecureClusterTest` |
| An operation keeps the name of its submitter through takeovers. `check` finds a missing file, and nothing in a sound cluster. Every metric that an alert or the dashboard names exists (C) | `ObservabilityTest`, `SnapshotsTest`, `SecureClusterTest` |
| No valid or invalid request ends a process, or spoils another client's answers (D) | `drill hostile`: [25 attacks](decisions/hostile-client.md) from 32 connections, on heaps of 256 MB, which may evict no server; `RequestScreenTest`, `StreamGuardTest`, `ConnectionLimitTest`, `ListingQueueTest`. Without TLS, anybody may call the methods that nodes use among themselves: those are screened for size, and then obeyed. **Limited** by [R3](bugs/poisoned-stamps-stopped-other-clients.md) |
| A decoder of requests or files gives a value or its declared error, in bounded memory and time, also behind a right checksum (D, S) | `./dev fuzz` ([what it found](decisions/fuzzing.md)); `CorpusTest` |
| The release runs with only a JDK. Machines start in any order, `machine down` keeps their data, and `machine up` starts what is dead (C) | `scripts/test-release.sh`, `MachineCommandsTest` |
| A drill on several machines checks their histories together, and all stop if one fails or dies (C) | `TeamLoadTest`, `OutsideFaultTest` |
| After any faults within the model, every node comes back and every file regains its copies, with no human (D, C). None exits on a full disk | `drill chaos` after each storm; `drill storage`; `drill simulation --file-service`. **Broken** by the open bugs [F3](bugs/log-on-two-copies-needs-both.md) and [F51](bugs/empty-file-node-finds-no-relay.md) |
| A pause of 1.5 s of one server or the coordinator, a pause of everything, a lossy link, full collections and heavy load evict nobody. A rack that stalls fails no request, gets no other server evicted, and heals by itself (a target, beyond B) | `drill false-alarms` |
| No single fault of one role or one rack, held in place, makes a request wait over 10 s or gets a healthy server evicted (a target, beyond B) | `drill failover`, in [the benchmarks](runs/earlier-benchmarks.md#other-faults). A flood can **break** it, which is the open bug [K26](bugs/floods-evict-a-healthy-server.md). So can [a wrong MTU](bugs/link-that-loses-large-packets.md), which takes some 15 s to detect, a busy machine (FO1), and on HDFS [E26](bugs/hdfs-cut-links-undo-each-other.md) |
| A coordinator that is cut off from the catalog, or from every server, or that hardly runs, gives way to one that is not so (B's 60 s) | `TakeoverTest`, `FailureDetectionTest`, `SlowCoordinatorTest`, `SlowLinkTest`; `drill simulation` |
| A server that is cut off from the catalog or the file nodes is evicted, and given no shards until it can serve them (D) | `LostCatalogTest`, `LifeCycleTest`; `drill simulation`, `drill chaos` |
| A catalog leader that callers cannot reach, or whose disk alone is slow, stops no recovery (B's 60 s) | `CatalogGroupTest`, `DiskWatchTest`; `drill chaos` |
| No shard answers from part of its history: one that lacks a stretch of log, a run or a flush does not open (D) | `WalReplayTest`, `InheritanceTest`, `SplitAheadTest` |
| Every edit before a recorded manifest's tail is in one of its runs or in a recorded flush, whenever its server dies. A dead server's manifest is final (D) | `SplitAheadTest`, `ManifestTest`; `deaths_in_rounds` in `drill simulation` and `drill chaos` |
| No write waits for splitting ahead. If that fails or is off, the whole log is recovered (D) | `SplitAheadTest`; `recoveries_unsplit` in both drills; `drill rack-loss --unsplit` |
| Splitters are only caches: one that is lost or stuck costs time. A heavy shard holds up no quiet one (D) | `InheritanceTest`; `recoveries_through_splitters` and `stretches_fetched` in the two drills |
| A dead server's log and runs are kept until every shard with a bequest in them has flushed, through splits, merges and an heir's own death, and then go (D) | `ClusterStateTest`, `GarbageTest`; `deaths_in_loads` in both drills |
| A locator that is old or damaged gives the right bytes or an error. Zeros after a log's last entry count for nothing (S, D) | `LocatorFaultsTest`, `FileNodeTest`; `drill storage` |
| A read does not wait for a silent copy when repair has made others (D) | `MovedCopiesTest` |
| An heir opens and reads its files without the catalog, also some minutes after repair has moved every copy (D) | `RecordedLocatorsTest` |
| Recovery never waits for an operator's procedure (D) | `drill stuck-lock` |
| No state needs a repair tool: no shard is offline and no server is dead with nobody working on it ([hazards](../docs/internals/hazards.md)) | `Invariants`, which `drill simulation` checks as it goes |
| A backlog of reads on cold shards is worked off, in bounded memory (B's 60 s, D) | `ReadBacklogTest`, `ReadScopeTest`, `SlowStorageTest`; `drill chaos` |
| Reads and writes go on while there is no coordinator, and an idle shard does not pin the log (C, D) | `LifeCycleTest`, `UpkeepTest`, `NoCoordinatorTest`. **Broken** on HDFS by the open bug [S13](bugs/last-server-refuses-tables-with-an-age.md). Tables with a limit on age then [need the catalog](bugs/expired-cells-shown-while-time-is-unrecorded.md) |
| A request that is refused during a move is tried again, and what was in flight to a dead owner goes to its heir at once (B, D) | the client's `WriteTest`, `NewOwnerTest` |
| The copies on a disk that dies or hangs under a running node are made again elsewhere. A full or slow disk is not taken for dead (D) | `DeadDiskTest`; `drill simulation --file-service`, `drill chaos` |
| Repair takes files with one copy first, and its wait outlasts the catalog's leader (D) | `RepairOrderTest` |
| Moving a copy never leaves a segment with fewer, and a node that shows as retired holds nothing that is needed (D) | `CopyAudit` in `drill simulation --file-service`; `RetirementTest` |
| A file or log that has lost all copies is named with its tables and keys, and is given up only by an operator, with nothing else (D) | `LostSegmentsTest`, `FalseLossTest`, `LastCopyTest`, `SalvageTest`, `AbandonLostTest`, `AbandonUnfencedLogTest`, `AbandonDamagedLogTest`, `SalvagedCellsTest` |
| Retiring is refused if too few nodes, racks or bytes would be left, outlasts a restart of the catalog, and can be cancelled (C, D) | `RetirementTest`; `drill simulation --file-service` |
| Disks become even again, and changes of membership do not multiply the copysets (D) | `BalancingTest`, `CopysetPlannerTest`, `RetirementTest` |
| A file or log has three copies, over as many racks as are alive, and never under two. With three racks or more, nothing is acknowledged from one. A follower of a log sees only what was acknowledged (D, S) | `LogWriterFaultsTest`, `RepairTest`, `LastRackTest`; `drill storage`. A cluster of two racks does acknowledge from one, [as it must](../docs/using/fault-model.md#what-no-system-could-do) |
| Calls that share a stream each get their own answer, none is delivered twice, and one that is said to have reached nobody did not (P) | `CallStreamsTest` |
| A connection that is silent or rejected is replaced by a new one, or by a tunnel through one peer. Neither a tunnel that fails nor a refusal that other nodes do not meet is taken for a dead process, and a relay reaches only members of its cluster (B's 60 s, D) | `PeerPathsTest`; the `cut-from` and `rejected-by` cases of `drill failover` |
| The catalog's elections settle on a slow machine, and a leader that is slow alone is replaced (B's 60 s, D) | `ElectionTimeoutTest`; `bench catalog --starve`; `drill failover`. **Broken** if its members are [starved of processors](bugs/starved-catalog-commits-nothing.md), which is part of the open bug T1 |
| One slow file node is left behind by writers and passed over by readers (D) | `PeerHealthTest`, `LogWriterFaultsTest`; `drill simulation --file-service`; `SlowDiskOfThreeTest` |
| No answer depends on a limit on time. One that is too short costs only failovers (C) | `drill simulation`, which draws four of the six |
| No wrong wall clock, at a start or later, makes a cell that a server stamped expire early. A minority of them, or a short jump of all, changes no timestamp either, whoever is heard first. A takeover keeps the cluster's time (D) | `RunningTimeTest`, also with file nodes; `AnchoredClocksTest`, `ClocksOfRequestsTest`, `TimeRuleTest`, `WrongClockTest`, `ClusterClockTest`; `ColdStartRun` and `StoppedClocksRun`, in every plain seed of `drill simulation` |
| A value of 10 MB is taken by a server with a heap of 256 MB, and a row of up to 256 MB is read as of one instant. What could never fit is refused with a clear error (C, D) | `drill hostile`; `CutRowTest` and `WideRowInstantTest`, with far smaller rows |
| Through a gateway each attempt keeps the promises above, and [a retry is a new write](../docs/using/bigtable.md#promises-and-what-a-retry-does-to-them). Predicates and appends are atomic across gateways. What is not supported is refused by name, and no request ends a gateway (C) | `drill chaos --gateway`, which passed one run just after [its fix](bugs/full-gateway-drops-answers.md); `drill witness --gateways`; the gateway's `RackLossTest`, `MutationsTest`, `UnsupportedTest` and `HostileCallerTest`. The limits [K18](bugs/abandoned-attempt-lands-after-its-retry.md) and [G12](bugs/retried-put-replaces-a-later-append.md) come of retries |
| HDFS keeps the same contract of storage, and acknowledges nothing that is on fewer than two disks, or in one rack of three (C, S) | `HdfsStorageTest`, `HdfsFaultTest`, `HdfsRestartTest`, `HdfsRacksTest`; `drill storage`, `drill zombie` and `drill power-loss --bad-disk` with `--storage hdfs` |
| `/ready` answers 200 only while a node can do its work. A bad key or value in a configuration file stops the node (C) | `HttpPortTest`, `SecureClusterTest`, `NodeOptionsTest` |
| The promises also hold on three and four racks, with suspended servers, disks that are mounted late, large values beside slow readers, queued alterations, reused tokens and interrupted scans (B, C) | `drill chaos` with [`--racks` and `--extras`](decisions/chaos-extras.md) |
| A server that wakes from a long pause after its log was split acknowledges nothing (B) | `drill zombie` |
| An operation ends whole or undone after a crash at any record (B, C) | `CrashAtEveryRecordTest` |
| No file that a record names is deleted, and none that no record names is kept for ever (D) | `drill simulation`; `NamespaceTest`, `RepairTest` |
| Nobody is evicted for what ails most servers, or the coordinator (D) | `FailureDetectionTest`, `LostCatalogTest`. **Broken** by the open bug [C70](bugs/most-servers-are-evicted-for-one-pause.md) |
| A node or client keeps to its first catalog, and a catalog that lost all its disks deletes nothing (D) | `FolderIdentityTest`, `RepairTest` |
| A process or disk of another cluster is refused with an error that says so (D) | `StrangersTest`, `FolderIdentityTest`, `ClusterIdOptionTest`, `MachineCommandsTest` |
| A dead server's log that is missing, or shorter than its heartbeats said, keeps its shards offline (D) | `LostLogTest` |
| On full disks writes are refused as `STORAGE_FULL`, while reads, recoveries, restarts and drops go on. Writes resume by themselves (D) | `FullStorageTest`, `FullDisksTest`; `FullDiskSpell`, in every fourth seed of `drill simulation` and at the end of `drill chaos` of two minutes or more. **Broken** by the open bug [K23](bugs/greedy-program-uses-up-the-catalogs-ballast.md) |
| A timestamp that the server picks never goes back; a retry too old to judge is "unknown", never applied again (D, P) | `DataModelTest`, `DedupTableTest` |
| Memory and log are bounded by pushing back. No flood of requests ends a server, nor do callers that never read their replies (D) | `UpkeepTest`, `ExcessTest`, `FloodTest`, `MemoryBudgetTest`, `StreamGuardTest` |
| A put does not wait behind another row's increment. A request is dropped only if it cannot meet its deadline, and one table's backlog holds up no other table (D, P) | `SchedulingTest`, `ServerBatcherTest`, `UnreadRepliesTest` |
| Under three times its capacity a cluster still does 80% of it, refuses the rest early and evicts nobody; overload ends with its cause (D) | `drill overload`, which passed three runs of three just after [its fix](bugs/overload-outlasted-its-cause.md), with little slack on a quiet table's p99; `SlowStorageTest`, the client's `OverloadTest` |
| Exit codes and JSON (C); `import` exits 0 only if all was acknowledged (C); a bad request changes nothing (P); a drill that is stopped gives no verdict, and every other gives one (C) | the tests of `cli` and `client` |

## What the record cannot show

- The loss of a put that was overwritten before anyone read it. So many writes go to rows that are written once.
- A doubled increment, if another on that counter ended unknown and in truth never happened.
- A put applied twice under one timestamp with nothing in between, which no reader can tell.
- That two operations were interleaved inside, if the result is one that a serial order gives.
- Across machines, a violation briefer than the error between their clocks, which is at most 5 ms for each. `rack-loss` reports it as `probe.clock_error_ms`.
- How long an outage would have been, in time that a drill excuses. Chaos excuses the time in which its faults leave too little to serve
  with, a fifth to a third of a run, and with it any request that was waiting then. The simulation excuses its 20 s of random faults, and demands
  service after them. `drill witness` excuses no fault. No drill counts the time of its own scans of the whole table.
- Random faults at the brief's size. Chaos and the simulation have a few servers. Only the wide simulation meets the log's beat and a map in pages.
  Large clusters meet only the faults of `drill rack-loss` and `drill fleet`, and have no data at rest.
- A gateway that fails, or a retry by Bigtable's own clients. In `drill chaos --gateway` no fault hits the gateways, and the model's table and the operations go round them.
- A drain, a retirement or an abandoned file amid chaos's faults. Chaos draws none of them.
- Monotonic clocks that leap or run fast, with real processes. Chaos makes only wall clocks jump, and suspends servers only with `--extras`. Each of its racks has one vote on the time.
- How many requests were refused at once for overload. Such a request counts as waiting until a later one to its rows is answered, and only `drill overload` counts how many there were.
  So one new request in 60 s that is answered hides the refusal of all the others. Only chaos's canaries, which ask every shard after each storm, must all be answered.
- HDFS under random faults. Chaos and the simulation run only on our own file service, and the simulation has a model in place of Raft.
- Two writers on one row of the whole data model. Each of the model's rows has one writer, and is given up when a write to it ends unknown.
  The recorded load has both, but only with small values and the server's timestamps.
- An error of under 5 s in the cluster's time, or which of two limits applied during an alteration.
- Values of over 1.2 MB under faults, or rows of over a few megabytes. The hostile client sends them, and does not check its own answers.
- How well other clients are served during an attack, beyond the limit of 60 s. Without TLS, a client can [pass for a node](bugs/clients-share-a-port-with-nodes.md), and so use the nodes' threads.
- Damage behind a right checksum that decodes to another valid value.
- That an heir has missed the *last* edits of a log, until somebody reads one of their rows: no later counter shows the gap.
  The final scan reads every row. The cluster itself notices only [what a heartbeat had reported](decisions/storage-cluster-identity.md#a-log-that-is-missing-or-short).
- That a token is still known much later: it names its operation until a day after that has ended. Rather than forget one sooner, the coordinator
  [refuses new operations](bugs/small-operations-killed-every-coordinator.md). An operation's outcome may be forgotten sooner, after 100,000 others, or fewer in a small heap.

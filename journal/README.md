# The journal

The journal says why Refloat is as it is. Each decision has a page with the problem, the options and their numbers, what was chosen, and the wrong guesses.
A page tells of its own time, so its names and figures may be out of date. [The manual](../README.md#read-on) describes today's product, and its [glossary](../docs/glossary.md) explains the terms.
Where a page ends with the exact rules, or the rules in brief, those are of cluster version 13, and have the detail that the manual leaves out.

Refloat was written and tested by language models. The journal's developers, testers and reviewers are all models, and "independent" means one that had not written the code in question.

Beside the decisions below there are [the bugs](bugs/README.md), [the runs and reviews](runs/README.md), [every promise with its check](promises.md), and [every check that was changed](changed-checks.md).
What should come next is in [the known issues](../docs/known-issues.md), and in the targets that [the benchmarks](../docs/benchmarks.md) mark as missed.

## The ten decisions that matter most

| | decision | what it gained, and what it cost |
|---|---|---|
| 1 | [Split each log by shard before any failure](decisions/recovery-designs-compared.md) | With 2 GB of log on each lost server, shards were back 1.0 s after detection. Sending the log straight to the new owners took 5.8 to 7.0 s, and splitting it into files, as HBase does, 24.6 s. It cost 8% of write throughput, and up to 44% on a saturated disk |
| 2 | [The right to append is a token in a file node's memory](decisions/01-starting-design.md) | No restart or old disk can undo a fence, so detection may be quick and wrong. [Two models](decisions/storage-spin-models.md) with 4.3 million states found no loss, and caught sixteen planted mistakes |
| 3 | [Procedures only set goals, and a recovery locks no shard](decisions/coordinator-assignment.md) | With 10,000 operations queued behind a stuck one, a killed server's shards were [back in 0.5 and 0.7 s](runs/earlier-benchmarks.md#the-briefs-other-failures) |
| 4 | [Find a lost rack by its processes' joint silence](decisions/detecting-a-lost-rack.md) | Detection fell from 1.98 s to 0.20, and a small cluster's blackout from 2.75 s to 0.61. A rack that merely stalls for 0.2 s is evicted too |
| 5 | [Wait for all three copies, and leave a slow one quickly](decisions/storage-leaving-a-slow-copy.md) | One surviving copy is enough to fence a log, and a paused rack stalled other writers for only 109 ms |
| 6 | [Log a rack's reassignment first, and apply it afterwards](decisions/reassigning-a-rack.md) | The commands for 16,000 shards were out after 157 to 206 ms, against 345 to 378. The aim of 50 ms was missed |
| 7 | [Confirm every read with storage, and trust no lease](decisions/confirming-reads.md) | A suspended server can no longer answer with an old value. That [halved the speed of reads](runs/cost-of-the-fixes.md), and [a new request path](decisions/server-request-path.md) and its [second](decisions/reads-second-pass.md) and [third](decisions/reads-third-pass.md) passes then raised gets from 23,000 a second to 142,000 |
| 8 | [Log expiry as a delete is logged](decisions/horizons.md) | Under faulty clocks an expired cell came back in 59 simulations of 100, and now in none of 400. The first read that meets such a cell waits for a sync |
| 9 | [Give every request its deadline, and refuse none for being slow](decisions/server-scheduler.md) | After a spell of slow storage puts still waited 67 s, and now wait 0.6 s. It cost a tenth of the rate of batches |
| 10 | [Store series by columns](decisions/column-blocks.md) | A point fell from 18.5 bytes to 1.8. Compactions take half as long again |

The rest of this page lists every decision, by area.

## Where we started

- [The main job, and the number](decisions/00-main-job.md). The time until the last lost shard serves a client again.
- [The choices that we started from](decisions/01-starting-design.md). Fourteen choices, each beside its alternatives.

## Recovery: detecting and fencing

- [Deciding that a server is dead](decisions/coordinator-failure-detection.md). Silence counts only while most other servers are heard.
- [Ten causes of death, one rule](decisions/coordinator-symptoms.md)
- [Finding a lost rack in 0.2 s](decisions/detecting-a-lost-rack.md). Datagrams, and several processes that fall silent together.
- [Bursts of false suspicions, and verdicts that never came](decisions/false-suspicions.md)
- [False alarms, and why a cut of 1.5 s costs 3.4](decisions/stall-cost-of-a-cut.md). The cause was TCP's backoff.
- [Reading and fencing beside a rack that has just gone silent](decisions/storage-silent-rack.md)
- [What the file service does when a rack falls silent](decisions/storage-and-a-lost-rack.md). It takes the detector's hint.
- [Sealing before the verdict, and storage's other waits](decisions/preparing-the-fence.md). Seal on suspicion, and mark on the verdict.
- [A seal extends a short copy](decisions/extending-short-copies.md). After a real cut, copying a whole segment held up the fence for up to 0.5 s.
- [What a killed server and a takeover still waited for](decisions/killed-server-and-both-leaders.md). Two timers, and heirs that read ahead in both cases.

## Recovery: splitting and replaying logs

- [Three designs of recovery, compared](decisions/recovery-designs-compared.md). Splitting ahead won.
- [The baseline](decisions/recovery-baseline.md). Design A, before any tuning.
- [Splitting a log by shard (design A)](decisions/server-log-splitting.md). *Removed.*
- [Straight to the heirs (design B)](decisions/recovery-heirs.md). It now handles only a log's tail.
- [Design C: splitting the log ahead of the death](decisions/recovery-splitting-ahead.md). The manual calls this checkpoints.
- [Runs: a shard's half of splitting ahead](decisions/shard-runs.md)
- [Replay and the memory table](decisions/shard-replay.md)
- [A wholly unsplit log](decisions/recovery-unsplit.md). It misses its target.
- [One shard that holds most of a log](decisions/recovery-hot-shard.md). It sets the blackout only if nothing was split ahead.
- [A log that killed every heir: replay within its memory](decisions/recovery-memory.md)
- [When every splitter is slow](decisions/scale-slow-splitters.md)

## Recovery: assigning and opening shards

- [Sharing out a recovery](decisions/coordinator-recovery.md)
- [Reassigning a rack: log first, apply afterwards](decisions/reassigning-a-rack.md)
- [From the death to the last open](decisions/recovery-opening.md)
- [From the fence to the client's answers](decisions/recovery-after-the-fence.md). Heirs read ahead, and hold requests.
- [Opening a shard without the catalog](decisions/recovery-recorded-locators.md). The coordinator records where each file's copies are.
- [A cache that is large enough, and warm on an heir](decisions/server-warm-heirs.md). *The warming was deleted when files got outlines.*
- [Opens that take long: what the coordinator sends, and when it gives up](decisions/coordinator-slow-opens.md)
- [Heirs and splitters that creep: one rule](decisions/recovery-stragglers.md)
- [Quarantine for a shard that kills its heirs](decisions/recovery-quarantine.md)
- [The waits around a recovery: the lease, the backlog and bystanders](decisions/recovery-around-the-edges.md). No run showed a gain.
- [What clients waited for at `twentieth`: a machine that was already full](decisions/client-bystanders-and-backlog.md)
- [A recovery on processors that are already busy](decisions/recovery-on-busy-processors.md). A profile of the blackout.
- [Tracing a recovery](decisions/recovery-before-the-command.md). Heirs fetch their edits before the command, and large local clusters pin their nodes.
- [Rehearsing recoveries](decisions/recovery-rehearsal.md). A toy cluster inside each process gets the code compiled.
- [From a power cut to the last shard open](decisions/cold-start.md). Neither target was met.
- [Opening a dead server's files without reading them](decisions/file-outlines.md)
- [Closing busy shards with one checkpoint, and by one rule](decisions/closing-checkpoints.md)
- [Putting data at rest](decisions/data-at-rest.md)
- [Loading an orphan before its command](decisions/opening-before-the-command.md)
- [The blackout around the opens](decisions/after-the-opens.md)
- [From an heir's draft to its first answers](decisions/cold-heirs.md)
- [Telling hundreds of servers of a lost rack](decisions/recovery-waves.md)

## Procedures and the coordinator

- [Procedures: what a step is](decisions/procedure-steps.md). A function of the state, run again until it is done.
- [The procedure log: taking over](decisions/procedure-takeover.md). Create the new log before fencing the old.
- [Procedures: snapshots, and speed](decisions/procedure-snapshots-and-speed.md). Snapshots are made from the log, on another thread.
- [The coordinator's state](decisions/coordinator-state.md)
- [Who opens and closes shards](decisions/coordinator-assignment.md). One state machine, to which procedures only give goals.
- [Coordinator: how long a restart takes](decisions/coordinator-restart.md). Replay is bound by cache misses.
- [The coordinator under 600 and 2,000 servers](decisions/coordinator-at-scale.md)
- [The pause of a move, split or merge](decisions/coordinator-pauses.md). Handing over the last edits halved it.
- [A burst of splits: admitting operations](decisions/coordinator-admission.md)
- [Tables take turns in the admission of operations](decisions/tables-take-turns.md)
- [The balancer: counts first, and load that lasts](decisions/balancer.md)
- [Splitting and merging unasked](decisions/automatic-splits.md)
- [Draining a server, and restarting every node](decisions/drain.md). A durable mark, and ordinary moves.
- [A thousand clients follow the shard map](decisions/scale-shard-map.md). One feed for each table.
- [Shard maps for thousands of clients](decisions/maps-for-thousands.md)
- [What 600 servers cost a client](decisions/client-at-600-servers.md)
- [One held call for all of a client's tables](decisions/one-watch-for-each-client.md)
- [The procedure log is written twice](decisions/twin-log.md). The state outlives any three disks.
- [A successor that is warm and connected](decisions/warm-successors.md)

## Shared storage

- [One format for logs and files, checked by length alone](decisions/storage-segment-format.md)
- [Model checking the fence](decisions/storage-spin-models.md)
- [Leaving a slow copy](decisions/storage-leaving-a-slow-copy.md). Spare segments are registered beforehand.
- [One rule for slow file nodes](decisions/storage-peer-health.md)
- [What an append and a read cost](decisions/storage-costs.md)
- [Nothing is acknowledged from one rack](decisions/storage-two-racks.md)
- [What lies beyond the fault model, and why](decisions/beyond-the-fault-model.md)
- [Zones](decisions/zones.md). A rack's full name is `ZONE/RACK`.
- [Copysets](decisions/storage-copysets.md)
- [Repair](decisions/catalog-repair.md)
- [Evening out the disks, and retiring a file node](decisions/storage-disk-balance.md)
- [Full disks](decisions/storage-full-disks.md)
- [When a file is really gone](decisions/storage-lost-files.md)
- [Strangers, and logs that are missing or short](decisions/storage-cluster-identity.md)
- [How the catalog uses Apache Ratis](decisions/catalog-ratis.md)
- [A catalog member whose disk has gone back in time](decisions/catalog-old-disks.md)
- [One process for each member of the catalog](decisions/catalog-one-process-for-a-member.md)
- [Why the catalog has five members, even on four racks](decisions/catalog-five-members.md)
- [Elections on a starved machine](decisions/catalog-elections.md). The timeout follows the delays that members see.
- [The catalog among 600 file nodes and 600 servers](decisions/catalog-among-600.md)
- [HDFS: how a log is fenced, and every way that we found for its writer to get past](decisions/hdfs-fencing.md). *The fence no longer uses lease recovery.*
- [HDFS: silent DataNodes, and keeping Hadoop out of the way](decisions/hdfs-time-and-jars.md)
- [Files reach the catalog's log in batches](decisions/catalog-batches.md)
- [The catalog accounts by copyset](decisions/catalog-by-copyset.md)
- [A new leader of the catalog: one recall, and no warming](decisions/catalog-successor.md)

## Time and expiry

- [A time that no single machine decides](decisions/cluster-time.md). Wall clocks decide timestamps, but never a cell's age.
- [One function decides the running time](decisions/anchored-clocks.md). It replaced the previous page's rules for monotonic clocks.
- [A wall clock that was put forward is believed if another clock has run as far](decisions/carried-time.md)
- [The procedure engine has three clocks](decisions/the-engines-clocks.md)
- [What was hidden for its age never comes back](decisions/horizons.md). Expiry is logged, as a delete is.
- [Raising a family's limits brings nothing back](decisions/raising-limits.md)

## The path of a request

- [A shard's write path: nothing visible before it is durable, yet no waiting on a hot row](decisions/shard-write-path.md)
- [The server's write path: one log, one queue, no timer](decisions/server-write-path.md)
- [The client: whose timeout is the blackout, and how far back a shard remembers](decisions/client-retries.md)
- [A server gives up rather than repairs](decisions/server-incarnations.md)
- [The read lease: when it starts, and when it is checked](decisions/server-read-lease.md). *Storage now confirms every read, whatever the lease.*
- [Which ways of confirming a read are safe](decisions/confirming-reads.md). Only all three copies, asked after the request arrived.
- [Rows that do not fit in one reply](decisions/wide-rows.md)
- [Why `twentieth` did not carry its load](decisions/client-carrying-the-load.md). The cause was one lock in the client.
- [Twenty clients, and six hundred servers](decisions/client-fan-in.md). *Replaced by the beat.*
- [Writing flat out: three convoys](decisions/steady-write-rate.md)
- [A server's requests, without changing threads](decisions/server-request-path.md)
- [The client's and the transport's part of a request](decisions/client-request-path.md)
- [Reads, second pass: where a get's time goes](decisions/reads-second-pass.md)
- [Reads, third pass: the order of a loop's work](decisions/reads-third-pass.md)
- [Writes, from the caller to three disks: a second pass](decisions/write-path-second-pass.md)
- [Writes, third pass: three regressions that we could not find](decisions/write-path-third-pass.md)
- [Small calls in frames of their own](decisions/call-frames.md). HTTP/2 extension frames, and no second protocol.
- [Loops that poll before they sleep](decisions/polling-loops.md)
- [Reads that pass the router's lock](decisions/direct-reads.md)
- [Finding another way to a peer](decisions/relay.md). A tunnel through one other node.
- [A request has one state machine, and a server's queue one owner](decisions/client-routing.md). It replaces direct reads.
- [What an idle node costs](decisions/idle-nodes.md)
- [Lanes to file nodes](decisions/lanes.md)
- [Which writes may wait, and what a client does under overload](decisions/patient-writes-in-the-client.md)
- [Reading a shard that has many runs](decisions/reading-many-runs.md)
- [Streams that stand, and what a quiet client costs](decisions/standing-streams.md)
- [Patient writes are read on a beat](decisions/the-beat.md)
- [A beat's writes are run as one call](decisions/merged-calls.md)
- [Small frames pass Netty's pipeline by](decisions/direct-sockets.md), with a write's roofline and the JVM's options
- [The small costs of a server](decisions/small-costs-of-a-server.md), and why the rest stays
- [A busy client looks at patient writes on a tick](decisions/client-ticks.md), and what 600 servers cost it

## Memory and overload

- [A backlog that never drained](decisions/server-backlog-collapse.md). *Replaced by the scheduler.*
- [Reads that wait for storage without holding memory](decisions/server-small-reads.md). *Replaced by the scheduler and the budget.*
- [Overload that outlasted its cause, and the scheduler that replaced the gates](decisions/server-scheduler.md). Every request carries its deadline.
- [One budget of memory](decisions/server-memory-budget.md)
- [Limits before parsing](decisions/protocol-screening-requests.md)
- [Counting a request before it is parsed](decisions/requests-before-parsing.md)
- [Chaos on two cores, first attempt: four causes, and no slack](decisions/starved-backlog.md)
- [Chaos on two cores, second attempt: count the calls, and start a backlog slowly](decisions/starved-restart.md). *The slow start has been removed.*
- [Chaos on two cores, third attempt: know when processors are short](decisions/cpu-pressure.md)
- [Chaos on two cores, fourth attempt: a restart is the warm-up of its JVMs](decisions/warm-up-work.md)
- [Why shards stayed away after faults had healed](decisions/liveness-after-faults.md)
- [One link at a time](decisions/liveness-one-link-at-a-time.md)
- [Cutting a very hot shard many ways](decisions/hot-shards.md)
- [One admission, for a caller](decisions/one-admission.md)
- [Limits across the whole cluster](decisions/cluster-wide-limits.md)
- [Pacing bulk work by the harm that it does](decisions/pacing-bulk-work.md)
- [Shedding at the server, by how long work has waited](decisions/shedding.md)
- [Overload on real processes](decisions/overload-on-real-processes.md): advice in every reply, and a recovery that passes its heir's backlog
- [Moving shards off a slow server](decisions/slow-servers.md)
- [Heirs and moves on a noisy cluster](decisions/heirs-on-a-noisy-cluster.md)
- [A takeover in the middle of a blackout](decisions/takeover-in-a-blackout.md)
- [A coordinator whose own link is full](decisions/a-half-deaf-coordinator.md)

## Files and compaction

- [Sorted files, compaction, and reading past the dead](decisions/shard-files.md)
- [Large values outside their blocks, and an index that is a tree](decisions/shard-file-format-2.md)
- [Blocks by columns](decisions/column-blocks.md)
- [Skipping blocks, windows of time, and compacting for reads](decisions/skipping-and-windows.md)
- [Giving the space of dead cells back](decisions/garbage.md). Each file keeps a sample of its cells.
- [Flushes and compactions that do not all come at once](decisions/age-pacing.md)
- [Letting go of logs and split-ahead files](decisions/age-releasing-logs.md)
- [What splitting ahead costs the disk](decisions/steady-disk-bytes.md)
- [Deleting data on full disks](decisions/making-room.md). Files that free more than they take may use the whole reserve.
- [One list of who holds a file](decisions/file-holders.md)
- [The periodic compaction leaves what will expire whole](decisions/sweeps.md)

## Features

- [Snapshots, undo and range deletes](decisions/snapshots.md). A snapshot is a value in the coordinator's state.
- [Backups](decisions/backups.md). A snapshot whose files the servers copy out.
- [Bulk loads](decisions/bulk-load.md). The client sorts, and the servers write the files.
- [Filters in the servers](decisions/filters.md)
- [Scanning in reverse](decisions/reverse-scans.md). Find the row before, and read it forward.
- [The gateway: changing a row atomically by any filter](decisions/gateway-atomic-rows.md). Read, and write if nothing has changed.
- [The gateway: bounding callers that we did not write](decisions/gateway-bounds.md)
- [A table has the granularity that it reports](decisions/gateway-granularity.md)
- [Deletes by a range of time](decisions/deletes-by-time.md), and why no version comes back
- [A unit of milliseconds](decisions/millisecond-unit.md), and a version for each increment
- [Appends, comparisons and tests on a column](decisions/appends-and-column-tests.md)
- [Disabled and read-only tables, and attributes](decisions/table-settings.md)
- [HBase's API, on our own client](decisions/hbase-api.md)
- [The gateway refuses Google's adapter for HBase](decisions/no-hbase-adapter.md). Its repairs left four known wrong answers, and deleting them alone would have added silent ones.
- [Later backups, and S3's rates](decisions/later-backups.md)
- [Schedules of backups](decisions/backup-schedules.md)
- [Backups in pages](decisions/backups-in-pages.md)
- [Large tables, a slice at a time](decisions/tables-in-slices.md)
- [Snapshots as manifests in storage](decisions/snapshots-as-manifests.md)

## Operating and building

- [One cluster version](decisions/cluster-version.md). It gates what a node sends, and never what it accepts.
- [A stored cluster that every build must open](decisions/stored-cluster-fixture.md)
- [Mutual TLS, and roles from certificates](decisions/security.md)
- [Grants](decisions/grants.md)
- [What a node believes on a caller's word](decisions/a-callers-word.md)
- [Metrics, health checks and the configuration file](decisions/metrics.md)
- [Who is to blame: usage by caller, table and row](decisions/top.md)
- [The web console](decisions/console.md)
- [Finding who is slow](decisions/finding-who-is-slow.md)
- [A release, and many nodes on a real machine](decisions/deploy-machines.md)
- [A local cluster: finding processes, choosing ports, leaving nothing behind](decisions/localcluster-processes.md)
- [Sixty-seven JVMs on 32 cores](decisions/localcluster-jvm-settings.md)
- [Starting quickly, and building only when needed](decisions/cli-launcher.md)
- [The add-ons' libraries](decisions/add-on-libraries.md)
- [Names that a stranger would search for](decisions/renaming.md)
- [A quicker CI](decisions/quicker-ci.md)
- [Nineteen statements that disagreed](decisions/statements-that-disagreed.md)
- [Running at one version](decisions/running-at-one-version.md). An older cluster rises as it starts, and read leases are gone.
- [Addresses that change, and a name service that fails](decisions/learning-addresses.md)

## Testing and measuring

- [Plain blocking code that still repeats from a seed](decisions/simulation-blocking-code.md). Virtual threads on a scheduler of our own.
- [The file service in virtual time](decisions/storage-simulation.md)
- [The history checker: make the workload easy, so that the check can be exact](decisions/checker-design.md)
- [Checking the whole data model against a simple one](decisions/checking-the-data-model.md)
- [Can the checks fail? Planted bugs](decisions/planted-bugs.md)
- [Chaos: how the faults are injected](decisions/chaos-injection.md)
- [The requests and faults that chaos lacked](decisions/chaos-extras.md)
- [The storage drill: checking the file service from outside](decisions/storage-drill.md)
- [The failover table: cases that can fail](decisions/drill-failover.md)
- [A hostile client](decisions/hostile-client.md)
- [Fuzzing the decoders](decisions/fuzzing.md)
- [Files with one job](decisions/files-with-one-job.md). What was split, and which repeats stay.
- [Instruments for a blackout of under a second](decisions/drill-instruments.md)
- [A probe that can show half a second](decisions/drill-cheap-probe.md)
- [The main job on the tables that a metrics company has](decisions/drill-real-tables.md)
- [One drill on many machines](decisions/drill-members.md)
- [A drill that reaches its fault on noisy machines](decisions/drill-on-noisy-machines.md)
- [When chaos may excuse a refusal for lack of room](decisions/excusing-full-disks.md)
- [A fleet with its files, on one machine](decisions/fleet-with-files.md)

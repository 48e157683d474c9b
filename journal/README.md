# The journal

One file for each key decision: the problem, the options with their numbers, what was chosen, and the wrong guesses.
Many figures here were taken on a busy machine, and say so; [docs/benchmarks.md](../docs/benchmarks.md) has quiet ones.

## Where we started

- [The main job, and the number](decisions/00-main-job.md)
- [The choices that we started from](decisions/01-starting-design.md)
- [Plain blocking code that still repeats from a seed](decisions/simulation-blocking-code.md)

## Shared storage

- [One format for logs and files, checked by length alone](decisions/storage-segment-format.md)
- [Model checking the fence](decisions/storage-spin-models.md)
- [Leaving a slow copy](decisions/storage-leaving-a-slow-copy.md)
- [One rule for slow file nodes](decisions/storage-peer-health.md)
- [What an append and a read cost](decisions/storage-costs.md)
- [Reading and fencing beside a rack that has just gone silent](decisions/storage-silent-rack.md)
- [Full disks](decisions/storage-full-disks.md)
- [Nothing is acknowledged from one rack](decisions/storage-two-racks.md)
- [Strangers, and logs that are missing or short](decisions/storage-cluster-identity.md)
- [A catalog member whose disk has gone back in time](decisions/catalog-old-disks.md)
- [How the catalog uses Apache Ratis](decisions/catalog-ratis.md)
- [Why the catalog has five members, even on four racks](decisions/catalog-five-members.md)
- [Elections on a starved machine](decisions/catalog-elections.md)
- [Repair](decisions/catalog-repair.md)
- [Copysets](decisions/storage-copysets.md)
- [Zones](decisions/zones.md)
- [When a file is really gone](decisions/storage-lost-files.md)
- [Evening out the disks, and retiring a file node](decisions/storage-disk-balance.md)
- [The catalog among 600 file nodes and 600 servers](decisions/catalog-among-600.md)
- [HDFS: how a log is fenced](decisions/hdfs-fencing.md)
- [HDFS: silent DataNodes, and keeping Hadoop out of the way](decisions/hdfs-time-and-jars.md)
- [The add-ons' libraries](decisions/add-on-libraries.md)

## Procedures and the coordinator

- [Snapshots, undo and range deletes](decisions/snapshots.md)
- [One cluster version](decisions/cluster-version.md), and [a stored cluster that every build must open](decisions/stored-cluster-fixture.md)
- [Backups](decisions/backups.md)
- [Bulk loads](decisions/bulk-load.md)
- [Procedures: snapshots, and speed](decisions/procedure-snapshots-and-speed.md)
- [Procedures: what a step is](decisions/procedure-steps.md)
- [The procedure log: taking over](decisions/procedure-takeover.md)
- [Who opens and closes shards](decisions/coordinator-assignment.md)
- [The pause of a move, split or merge](decisions/coordinator-pauses.md)
- [Deciding that a server is dead](decisions/coordinator-failure-detection.md)
- [Finding a lost rack in 0.2 s](decisions/detecting-a-lost-rack.md)
- [What the file service does when a rack falls silent](decisions/storage-and-a-lost-rack.md)
- [Sealing before the verdict, and storage's other waits](decisions/preparing-the-fence.md)
- [Ten causes of death, one rule](decisions/coordinator-symptoms.md)
- [Sharing out a recovery](decisions/coordinator-recovery.md)
- [Coordinator: how long a restart takes](decisions/coordinator-restart.md)
- [The coordinator under 600 and 2,000 servers](decisions/coordinator-at-scale.md)
- [Opens that take long: what the coordinator sends, and when it gives up](decisions/coordinator-slow-opens.md)
- [Opens that were getting on were begun again and again](bugs/opens-were-begun-again-and-again.md)
- [Reassigning a rack: log first, apply afterwards](decisions/reassigning-a-rack.md)
- [A burst of splits: admitting operations](decisions/coordinator-admission.md)
- [Tables take turns in the admission of operations](decisions/tables-take-turns.md)
- [The balancer: counts first, and load that lasts](decisions/balancer.md)
- [Splitting and merging unasked](decisions/automatic-splits.md)
- [Draining a server, and restarting every node](decisions/drain.md)
- [The coordinator's state](decisions/coordinator-state.md)

## Servers, shards and the client

- [Finding another way to a peer](decisions/relay.md)
- [A scan went on in another table of the same name](bugs/work-went-on-in-a-namesake.md) (U1)
- [Lowering a limit deleted cells with no question](bugs/lowered-limit-asked-nothing.md)
- [Files as people save them were misread](bugs/files-as-people-save-them.md) (U4, U7)
- [One blocking call in a callback stopped requests for 70 s](bugs/blocking-call-in-a-callback.md) (U9)
- [Chaos on two cores, first attempt: four causes, and no slack](decisions/starved-backlog.md)
- [Chaos on two cores, second attempt: count the calls, and start a backlog slowly](decisions/starved-restart.md)
- [From a power cut to the last shard open](decisions/cold-start.md)
- [A time that no single machine decides](decisions/cluster-time.md)
- [One function decides the running time](decisions/anchored-clocks.md)
- [A wall clock that was put forward is believed if another clock has run as far](decisions/carried-time.md)
- [Raising a family's limits brings nothing back](decisions/raising-limits.md)
- [What was hidden for its age never comes back](decisions/horizons.md)
- [Which ways of confirming a read are safe](decisions/confirming-reads.md)
- [A server's requests, without changing threads](decisions/server-request-path.md)
- [Writes, from the caller to three disks: a second pass](decisions/write-path-second-pass.md)
- [Rows that do not fit in one reply](decisions/wide-rows.md)
- [Overload that outlasted its cause, and the scheduler that replaced the gates](decisions/server-scheduler.md)
- [One budget of memory](decisions/server-memory-budget.md)
- [Counting a request before it is parsed](decisions/requests-before-parsing.md)
- [Large values outside their blocks, and an index that is a tree](decisions/shard-file-format-2.md)
- [A cache that is large enough, and warm on an heir](decisions/server-warm-heirs.md)
- [Where the time of YCSB's reads and scans goes](runs/ycsb-profile.md)
- [A backlog that never drained](decisions/server-backlog-collapse.md)
- [Reads that wait for storage without holding memory](decisions/server-small-reads.md)
- [A server gives up rather than repairs](decisions/server-incarnations.md)
- [Splitting a log by shard (design A)](decisions/server-log-splitting.md)
- [The read lease: when it starts, and when it is checked](decisions/server-read-lease.md)
- [The server's write path: one log, one queue, no timer](decisions/server-write-path.md)
- [Sorted files, compaction, and reading past the dead](decisions/shard-files.md)
- [Giving the space of dead cells back](decisions/garbage.md)
- [Blocks by columns](decisions/column-blocks.md)
- [Skipping blocks, windows of time, and compacting for reads](decisions/skipping-and-windows.md)
- [Replay and the memory table](decisions/shard-replay.md)
- [Runs: a shard's half of splitting ahead](decisions/shard-runs.md)
- [A shard's write path: nothing visible before it is durable, yet no waiting on a hot row](decisions/shard-write-path.md)
- [The client: whose timeout is the blackout, and how far back a shard remembers](decisions/client-retries.md)
- [Why `twentieth` did not carry its load](decisions/client-carrying-the-load.md)
- [The client's and the transport's part of a request](decisions/client-request-path.md)
- [Reads, second pass: where a get's time goes](decisions/reads-second-pass.md)
- [Small calls in frames of their own](decisions/call-frames.md)
- [Loops that poll before they sleep](decisions/polling-loops.md)
- [Reads that pass the router's lock](decisions/direct-reads.md)
- [Twenty clients, and six hundred servers](decisions/client-fan-in.md)
- [Writing flat out: three convoys](decisions/steady-write-rate.md)
- [What splitting ahead costs the disk](decisions/steady-disk-bytes.md)

## Recovery as a whole

- [Three designs of recovery, compared](decisions/recovery-designs-compared.md)
- [The baseline](decisions/recovery-baseline.md)
- [Straight to the heirs (design B)](decisions/recovery-heirs.md)
- [A wholly unsplit log](decisions/recovery-unsplit.md)
- [One shard that holds most of a log](decisions/recovery-hot-shard.md)
- [A log that killed every heir: replay within its memory](decisions/recovery-memory.md)
- [Quarantine for a shard that kills its heirs](decisions/recovery-quarantine.md)
- [Heirs and splitters that creep: one rule](decisions/recovery-stragglers.md)
- [Splitting the log ahead of the death (design C)](decisions/recovery-splitting-ahead.md)
- [The first run at `twentieth` broke the 60 s promise](runs/recovery-first-twentieth.md)
- [From the death to the last open](decisions/recovery-opening.md)
- [From the fence to the client's answers](decisions/recovery-after-the-fence.md)
- [A recovery on processors that are already busy](decisions/recovery-on-busy-processors.md)
- [Rehearsing recoveries](decisions/recovery-rehearsal.md)
- [Opening a shard without the catalog](decisions/recovery-recorded-locators.md)
- [The waits around a recovery: the lease, the backlog and bystanders](decisions/recovery-around-the-edges.md)
- [What clients waited for at `twentieth`: a machine that was already full](decisions/client-bystanders-and-backlog.md)
- [Sixty-seven JVMs on 32 cores](decisions/localcluster-jvm-settings.md)

## Age

- [Letting go of logs and split-ahead files](decisions/age-releasing-logs.md)
- [Flushes and compactions that do not all come at once](decisions/age-pacing.md)
- [Months in virtual time, and what kept growing](runs/age-simulated-months.md)
- [Five racks lost from a cluster with data at rest](runs/age-lifetime.md)

## At full size

- [Thirty servers, then 120, then 600](runs/scale-steps.md)
- [A thousand clients follow the shard map](decisions/scale-shard-map.md)
- [Shard maps for thousands of clients](decisions/maps-for-thousands.md)
- [One held call for all of a client's tables](decisions/one-watch-for-each-client.md)
- [When every splitter is slow](decisions/scale-slow-splitters.md)

## Tools

- [Names that a stranger would search for](decisions/renaming.md)
- [A quicker CI](decisions/quicker-ci.md)
- [Where the work on losses left us](runs/after-the-losses.md)
- [Where quick verdicts, columns, snapshots and backups left us](runs/after-quick-verdicts.md), with [`twentieth`](runs/twentieth-with-quick-verdicts.md) and [everyday requests](runs/requests-at-version-6.md)
- [Where the warm path, early commands, filters and bulk loads left us](runs/after-the-warm-path.md), with [`twentieth`](runs/twentieth-at-version-7.md) and [everyday requests](runs/requests-at-version-7.md)
- [Quick verdicts on separate machines](runs/separate-machines-with-quick-verdicts.md)
- [`twentieth` before and after the work on losses](runs/twentieth-after-the-losses.md)
- [Servers kept what they no longer needed](bugs/servers-kept-what-they-no-longer-needed.md)
- [Instruments for a blackout of under a second](decisions/drill-instruments.md)
- [The main job on the tables that a metrics company has](decisions/drill-real-tables.md)
- [A probe that can show half a second](decisions/drill-cheap-probe.md)
- [False alarms, and why a cut of 1.5 s costs 3.4](decisions/stall-cost-of-a-cut.md)
- [Two long waits, traced: an outage of 20 s, and expiry 106 s late](runs/two-long-waits.md)
- [One drill on many machines](decisions/drill-members.md)
- [Starting quickly, and building only when needed](decisions/cli-launcher.md)
- [A release, and many nodes on a real machine](decisions/deploy-machines.md)
- [Mutual TLS, and roles from certificates](decisions/security.md)
- [The gateway: changing a row atomically by any filter](decisions/gateway-atomic-rows.md)
- [The gateway: bounding callers that we did not write](decisions/gateway-bounds.md)
- [A table has the granularity that it reports](decisions/gateway-granularity.md)
- [Filters in the servers](decisions/filters.md)
- [What a dashboard's reads cost](runs/dashboards.md)
- [Finding who is slow](decisions/finding-who-is-slow.md)
- [Scanning in reverse](decisions/reverse-scans.md)
- [The web console](decisions/console.md)
- [Metrics, health checks and the configuration file](decisions/metrics.md)
- [A local cluster: finding processes, choosing ports, leaving nothing behind](decisions/localcluster-processes.md)

## Checking, and what it found

- [The history checker: make the workload easy, so that the check can be exact](decisions/checker-design.md)
- [Checking the whole data model against a simple one](decisions/checking-the-data-model.md)
- [A hostile client](decisions/hostile-client.md)
- [An independent test of plain use and the gateway](runs/independent-test-of-plain-use.md)
- [An independent hunt in version 7's mechanisms](runs/independent-hunt-version-7.md)
- [An independent test of the cluster's time](runs/independent-test-of-time.md)
- [An independent hunt for wrong answers](runs/independent-hunt-answers.md)
- [Fuzzing the decoders](decisions/fuzzing.md)
- [The storage drill: checking the file service from outside](decisions/storage-drill.md)
- [The file service in virtual time](decisions/storage-simulation.md)
- [What chaos has found](runs/chaos-findings.md)
- [Chaos: how the faults are injected](decisions/chaos-injection.md)
- [Can the checks fail? Planted bugs](decisions/planted-bugs.md)
- [Were the checks weakened? A review of every changed test](runs/review-of-changed-checks.md)
- [Why shards stayed away after faults had healed](decisions/liveness-after-faults.md)
- [One link at a time: four partial faults that stalled recovery](decisions/liveness-one-link-at-a-time.md)
- [The failover table: cases that can fail](decisions/drill-failover.md)
- [An independent review of the file service](runs/storage-review.md)
- [An independent test of durability](runs/independent-test-of-durability.md)
- [An independent test of snapshots, backups and blocks by columns](runs/independent-test-of-snapshots.md)
- [An independent review of the store](runs/store-review.md)
- [An independent hunt for what ends a process](runs/independent-hunt-memory.md)
- [Limits before parsing](decisions/protocol-screening-requests.md)
- [The independent check of the promises](runs/promise-check.md)
- [The promises, checked again after recovery was made fast](runs/promise-check-fast-recovery.md)
- [The promises, checked again after the work on scale](runs/promise-check-scale.md)
- [The promises, checked again after the work on overload](runs/promise-check-overload.md)
- [The promises, checked again after the work on balancing and repair](runs/promise-check-balancing.md)
- [The promises on separate machines](runs/promise-separate-machines.md)

## The last round: bugs

An independent hunt found these at `0c425d1a`, and the attempts to break their fixes found more. Each page names its test.

- [What was promised then](runs/promises-at-0c425d1a.md), and [the independent check against it](runs/promise-check-last-round.md)
- [The promises, checked again after the work on losses](runs/promise-check-after-the-losses.md)
- [The promises, checked again at version 6](runs/promise-check-version-6.md)
- [The promises, checked again at version 7](runs/promise-check-version-7.md)
- [The requests and faults that chaos lacked](decisions/chaos-extras.md)
- [The failover table again](runs/failover-table-last-round.md), and [the tests with one seed, on other seeds](runs/other-seeds.md)
- [What the fixes cost](runs/cost-of-the-fixes.md)
- [The closing runs](runs/closing-runs.md)
- [Every check that was changed, and who was right](changed-checks.md)
- [The reviewers' own fixes, attacked](runs/review-of-the-reviewers-fixes.md)

| id | what happened | status |
|---|---|---|
| C1, C4, C5, C6 (what is left of them) | [Without a majority of right clocks, timestamps are wrong](bugs/timestamps-without-right-clocks.md) | open |
| C31 | [The servers that are left may not hold every shard](bugs/survivors-cannot-hold-every-shard.md) | open |
| C35 | [A drained server gets shards that every other server has failed to open](bugs/drained-server-gets-shards-that-others-fail-to-open.md) | fixed in part |
| C44 | [A machine that wakes from a suspension gives timestamps that are behind](bugs/woken-machine-stamps-in-the-past.md) | open |
| C45 | [With servers on fewer than three machines, a fast clock expires cells early](bugs/fast-clock-among-two-machines.md) | fixed |
| C48 | [A monotonic clock that runs at many times its rate expires cells early](bugs/very-fast-clock-is-believed.md) | open |
| C50 | [If the last coordinator dies as it begins a cold start, tables with a limit on age stop](bugs/unfinished-cold-start-stops-tables-with-an-age.md) | fixed |
| C62 | [With servers on two machines and the coordinator on a third, a fast clock is believed](bugs/third-machine-did-not-outvote-a-fast-clock.md) | fixed |
| C63 | [Frequent takeovers put off a step of the cluster's time](bugs/takeovers-put-off-a-step.md) | fixed |
| C70 | [Most servers are evicted for a trouble that they share](bugs/most-servers-are-evicted-for-one-pause.md) | open |
| C73 | [A server whose link lost only large packets kept its shards](bugs/link-that-loses-large-packets.md) | fixed |
| C72 | [A machine behind a slow link can keep shards that it cannot serve](bugs/slow-link-keeps-shards-on-its-machine.md) | fixed |
| C83 | [With servers on two machines, a slow link to one stops tables with a limit on age on the other](bugs/slow-link-to-the-only-witness.md) | fixed |
| C91 | [Brief suspensions of most machines at once add up](bugs/brief-suspensions-of-most-machines-add-up.md) | fixed |
| C92 | [Very slow disks stop tables with a limit on age](bugs/slow-disks-stop-tables-with-an-age.md) | fixed |
| C95 | [Servers that were suspended together bring an expired cell back](bugs/servers-suspended-together-bring-a-cell-back.md) | fixed |
| E19 | [Unless Refloat is HDFS's superuser, it can miss that the disks are full](bugs/hdfs-tells-other-users-only-a-sum.md) | fixed |
| E22 | [On HDFS, a clock that is set back lets a short copy of a log count alone](bugs/hdfs-clock-set-back-lets-a-short-copy-count.md) | fixed |
| E26 | [On HDFS with many DataNodes, finding one cut link forgets another](bugs/hdfs-cut-links-undo-each-other.md) | open |
| E40 | [On HDFS, writes stop while a disk that cannot be avoided is very slow](bugs/hdfs-stops-on-a-needed-disk-that-is-very-slow.md) | open |
| E50 | [On HDFS, rival fences once took two old copies for the whole log](bugs/hdfs-rival-fences-took-two-old-copies.md) | fixed |
| A1 | [On a secured HDFS no log could be fenced](bugs/secured-hdfs-could-not-fence.md) | fixed |
| F3 (what is left of it) | [A log that was written on two copies needs both after a restart](bugs/log-on-two-copies-needs-both.md) | open |
| F14 | [A good leader of the catalog is unseated while most members cannot call out](bugs/good-catalog-leader-is-unseated.md) | open |
| F51 | [A file node that starts on an empty disk while cut off from the catalog stays dead](bugs/empty-file-node-finds-no-relay.md) | open |
| F60 | [On three racks, an append can wait just over a second when a rack loses power](bugs/append-waits-over-a-second-on-three-racks.md) | fixed |
| G6 | [A gateway refuses some small changes to very large rows](bugs/small-changes-to-large-rows-are-refused.md) | open |
| K19 | [The replay of ten million entries can take over 30 s](bugs/replay-of-ten-million-entries-is-too-slow.md) | fixed |
| W1, W2, W3, A6 | [Operators were told that all was well](bugs/operators-were-told-that-all-was-well.md) | fixed |
| V1, V3 | [Slow syncs switched off the balancer, and a busy shard was not split](bugs/slow-syncs-switched-off-the-balancer.md) | fixed |
| K23 | [A program that keeps filling the catalog's disks uses up their ballast](bugs/greedy-program-uses-up-the-catalogs-ballast.md) | open |
| A5 | [A pause of the catalog unseated its leader](bugs/pause-unseated-the-catalogs-leader.md) | fixed |
| K25 | [A catalog that is starved of processors commits nothing for a minute](bugs/starved-catalog-commits-nothing.md) | open |
| K26 | [A flood or starvation can get a healthy server evicted](bugs/floods-evict-a-healthy-server.md) | open |
| K27 | [A shard that really kills its servers can use them up](bugs/deadly-shard-uses-up-servers.md) | open |
| K29 | [Clients share a port and its threads with nodes](bugs/clients-share-a-port-with-nodes.md) | fixed |
| K29 (the storage server's part) | [Callers that never take their answers hold up other large reads](bugs/unread-replies-hold-up-large-reads.md) | open |
| K34 | [Two old disks look like a shorter log](bugs/two-old-disks-look-like-a-shorter-log.md) | fixed, but for what is not yet on record |
| K38 | [A cluster of two racks acknowledges from one](bugs/two-racks-acknowledge-from-one.md) | in the fault model |
| R3 | [One caller's stamps left other clients unable to write to any table](bugs/poisoned-stamps-stopped-other-clients.md) | open |
| S13 | [With no coordinator, a server that nobody can confirm refuses tables with a limit on age](bugs/last-server-refuses-tables-with-an-age.md) | open |
| S20 | [Writes stopped when there had been no coordinator for long](bugs/writes-stop-without-a-coordinator.md) | fixed |
| T1, K9 | [On two cores, a cold start of the whole cluster can take over 60 s](bugs/chaos-on-two-cores-has-no-slack.md) | open |
| F43 | [Two members of the catalog swap addresses](bugs/catalog-members-swap-addresses.md) | not reproduced |
| K20 | [Under overload, a quiet table's p99 passed three times its usual](bugs/quiet-table-slows-under-overload.md) | not reproduced |
| C1, C2, C3, C4, C5, C6, K1, K2, K8, P1, P2 | [Wrong wall clocks erased cells, or kept their table offline](bugs/wrong-clocks-erased-cells.md) | fixed |
| C7, K31 | [Small operations killed every coordinator, and tokens were forgotten early](bugs/small-operations-killed-every-coordinator.md) | fixed |
| C8, C9, T3, K10, P3 | [Quarantine kept harmless shards offline](bugs/quarantine-kept-harmless-shards-offline.md) | fixed |
| C10, K15, K12 | [Operations that never ended, and held up the drop](bugs/operations-that-never-ended.md) | fixed |
| C11, C13 | [A monotonic clock that stood still, or leapt, expired cells early](bugs/stopped-clocks-expire-cells-early.md) | fixed |
| C12 | [Cells that expired while the time could not be recorded came back at a cold start](bugs/unrecorded-time-brings-cells-back.md) | fixed |
| C14 | [Five ways in which the running time still hid a put, or brought cells back](bugs/running-time-went-wrong.md) | fixed |
| C15 | [A family's former limits grew without bound](bugs/former-limits-grew-without-bound.md) | fixed |
| C20 | [A suspended coordinator took the time back when it woke](bugs/woken-coordinator-takes-the-time-back.md) | fixed |
| C21 | [A woken coordinator caught up, and so expired a put that had just been acknowledged](bugs/catching-up-expired-a-put.md) | fixed |
| C22 | [Small leaps of the coordinator's monotonic clock add up, and expire cells early](bugs/small-leaps-add-up.md) | fixed |
| C23 | [Timestamps were behind for a minute after the coordinator was paused](bugs/paused-coordinator-stamped-in-the-past.md) | fixed |
| C24 | [Servers that woke late from a pause aged what had been written meanwhile](bugs/late-wakers-aged-new-cells.md) | fixed |
| C25 | [A new cluster's time began over 100 ms behind](bugs/first-time-came-from-a-stale-report.md) | fixed |
| C26 | [A woken coordinator did not read the marks of servers that had died meanwhile](bugs/woken-coordinator-did-not-read-the-marks.md) | fixed |
| C27 | [Expired cells came back after the coordinator was paused twice](bugs/second-pause-left-the-marks-unread.md) | fixed |
| C28 | [The first server to wake stamped tables with no limit on age in the past](bugs/first-waker-stamped-plain-tables-in-the-past.md) | fixed |
| C29 | [Paused servers age what a suspended machine stamped on waking](bugs/paused-servers-age-what-a-suspended-one-stamped.md) | fixed |
| C30 | [Too many orphans killed the last server, again and again](bugs/too-many-orphans-killed-the-last-server.md) | fixed |
| C32 | [A flood of held calls filled a coordinator's heap, which ended when it was a standby](bugs/standby-ran-out-of-memory.md) | fixed |
| C33 | [The first server to be back after a power cut kept every shard](bugs/first-server-back-kept-every-shard.md) | fixed |
| C34 | [Two full servers kept orphans from a third that had room](bugs/two-full-servers-kept-orphans-from-a-third.md) | fixed |
| C40 | [A drain into a full server took healthy shards offline](bugs/drain-into-a-full-server-took-shards-offline.md) | fixed |
| C41 | [Servers that wake after a cold start hide cells that come back](bugs/late-wakers-hide-cells-that-come-back.md) | fixed |
| C42 | [A leap of the only machine of servers expires cells if the active coordinator is there too](bugs/leap-of-the-only-machine-of-servers.md) | fixed |
| C43 | [A server that is cut off while both of its clocks leap stamps cells in the future](bugs/cut-off-server-stamps-by-a-leapt-clock.md) | fixed |
| C46 | [Small leaps in quick succession expired cells early](bugs/quick-small-leaps-add-up.md) | fixed |
| C47 | [The return of a second machine stopped tables with a limit on age for some seconds](bugs/a-join-caused-a-cold-start.md) | fixed |
| C49 | [Heartbeats that arrived late backed a woken coordinator's time](bugs/late-heartbeats-back-a-woken-coordinator.md) | fixed |
| C51 | [A coordinator that had failed to read the marks of the time did not try again](bugs/marks-were-not-read-again.md) | fixed |
| C52 | [A server's first two witnesses could share a machine](bugs/two-witnesses-on-one-machine.md) | fixed |
| C60 | [A coordinator whose clock ran at several times its rate expired cells early](bugs/fast-coordinator-outran-the-heartbeats.md) | fixed |
| C61 | [A server that woke from a suspension stamped in the past, though its wall clock showed it](bugs/woken-server-stamped-plain-tables-in-the-past.md) | fixed |
| C64 | [Machines that had been drained and switched off still counted in the vote on the time](bugs/drained-machines-were-missed-in-the-vote.md) | fixed |
| C71 | [A coordinator behind a slow link stayed, and gave every shard to its own machine](bugs/coordinator-behind-a-slow-link-stayed.md) | fixed |
| C80 | [Two drained machines of five decided the time](bugs/drained-machines-outvoted-the-rest.md) | fixed |
| C82 | [On slow storage, a needless takeover put off an eviction](bugs/needless-takeover-put-off-an-eviction.md) | fixed |
| C90 | [Expired cells were shown while nobody could record the time](bugs/expired-cells-shown-while-time-is-unrecorded.md) | fixed |
| C93 | [A coordinator spoke for the paused server on its own machine](bugs/coordinator-spoke-for-its-own-sleeping-server.md) | fixed |
| C96 | [A read that met a cold start of the time showed cells that had long expired](bugs/cold-start-showed-every-expired-cell.md) | fixed |
| E1, K4, E3 | [On HDFS, one bad disk silently shortened a log, and a power cut could leave one unreadable](bugs/hdfs-cuts-a-log-to-its-shortest-copy.md) | fixed |
| E2 | [On HDFS, writes were acknowledged from one rack](bugs/hdfs-acknowledges-from-one-rack.md) | fixed |
| E4 | [A queued alteration undid the one before it](bugs/queued-alter-undid-the-one-before.md) | fixed |
| E5 | [After a cold start on HDFS, the coordinator did nothing for 36 s](bugs/coordinator-idles-after-a-cold-start.md) | fixed |
| E6 | [The client said "certainly did not happen" of a drop that then happened](bugs/accepted-operation-said-not-done.md) | fixed |
| E7, K17 | [A full gateway ended prompt calls, and even finished ones, as unknown](bugs/full-gateway-drops-answers.md) | fixed |
| E8 | [A scanner that was interrupted skipped up to 10,000 rows](bugs/interrupted-scanner-skipped-rows.md) | fixed |
| E9 | [Under a locale that is not installed, different keys became one row](bugs/missing-locale-merged-keys.md) | fixed |
| E10 | [Copying a table with its versions kept only the oldest](bugs/copy-kept-the-oldest-version.md) | fixed |
| E11 | [A token that was used again hid the second request](bugs/reused-token-hid-a-request.md) | fixed |
| E12 | [`drill power-loss` could not start on HDFS](bugs/power-loss-drill-cannot-start-on-hdfs.md) | fixed |
| E13 | [HDFS itself could cut a dead writer's log to its shortest copy, with no error](bugs/hdfs-closes-an-abandoned-log-by-itself.md) | fixed |
| E14 | [On a slow HDFS, every fence and writer piled up new files, which made it slower](bugs/hdfs-fences-piled-up-new-files.md) | fixed |
| E15 | [On HDFS with three DataNodes, one hung disk stops every log](bugs/hdfs-one-hung-disk-of-three-stops-every-log.md) | fixed |
| E16, E17 | [On HDFS, a slow disk, or a second hung one, stalled logs for over 10 s](bugs/hdfs-logs-stay-on-a-slow-disk.md) | fixed |
| E18 | [HDFS filled up, and puts were not refused](bugs/hdfs-filled-up-with-no-refusal.md) | fixed |
| E20 | [On HDFS, a cut between two DataNodes stopped the logs of a third machine](bugs/hdfs-cut-between-datanodes-stopped-a-third.md) | fixed |
| E21 | [On HDFS, a copy that was restarted for an upgrade passed for current](bugs/hdfs-upgrade-restart-passed-for-current.md) | fixed |
| E23 | [With `dfs.replication` at 1, writes were acknowledged from one disk](bugs/hdfs-acknowledged-from-one-disk.md) | fixed |
| E24 | [Empty archive volumes hid that HDFS was full](bugs/hdfs-counted-volumes-of-other-types.md) | fixed |
| E25 | [On HDFS, a healthy DataNode stayed avoided after the other end of its cut link died](bugs/hdfs-avoided-datanode-outlived-its-cut.md) | fixed |
| E30 | [On HDFS, a slow DataNode stayed avoided although no file could be made without it](bugs/hdfs-slow-datanode-avoided-though-needed.md) | fixed |
| E31 | [On HDFS, a DataNode that had been away was taken for full](bugs/hdfs-kept-room-for-blocks-that-never-came.md) | fixed |
| E32 | [Empty disks hid that HDFS's SSDs were full](bugs/hdfs-counted-volumes-that-it-never-falls-back-to.md) | fixed |
| E41 | [On HDFS, each new segment that failed kept room reserved](bugs/hdfs-kept-room-for-spares-that-failed.md) | fixed |
| E42 | [Two file nodes that retired together never finished](bugs/two-file-nodes-never-retired-together.md) | fixed |
| E43 | [One rack's SSD hid that HDFS's disks were full](bugs/hdfs-overlooked-the-volumes-that-it-falls-back-to.md) | fixed |
| | [On three DataNodes, useless offers of blocks slowed a log that left a hung disk](bugs/hdfs-useless-offers-slowed-leaving-a-hung-disk.md) | reduced |
| F1 | [A disk that died under a running file node was never repaired](bugs/dead-disk-never-repaired.md) | fixed |
| F2 | [`lost abandon` threw away a log that live disks still had](bugs/abandoning-threw-away-a-readable-log.md) | fixed |
| F3, K3 | [On three racks, spares that were never used blocked every fence](bugs/unused-spares-blocked-the-fence.md) | fixed |
| F4 | [Repair deleted the last good copy of a file](bugs/repair-deleted-the-last-copy.md) | fixed |
| F5 | [Data that could be read was called lost](bugs/readable-data-called-lost.md) | fixed |
| F6 | [One rotten bit in the leader's snapshot could stop the catalog](bugs/rotten-snapshot-kept-a-member-behind.md) | fixed |
| F7 | [A late seal could list a copy on a retired node](bugs/seal-named-a-retired-node.md) | fixed |
| F8 | [On three file nodes, writers kept returning to a slow disk](bugs/writers-return-to-a-slow-disk.md) | fixed |
| F9 | [A catalog member could be taken in under another name than its own](bugs/member-replaced-under-another-name.md) | fixed |
| F10 | [A writer moved to two copies, of which one was on a hung disk](bugs/writer-moved-onto-a-hung-disk.md) | fixed |
| F11 | [An upgrade that was refused left two builds running](bugs/refused-upgrade-left-two-builds-running.md) | fixed |
| F12 | [A leader of the catalog that nobody could call led for ever](bugs/catalog-leader-that-nobody-can-call.md) | fixed |
| F13 | [A catalog that hears no file node calls every file lost](bugs/catalog-gave-up-every-node.md) | fixed |
| F15 | [`lost abandon` gave up more than was shown if the last node went away after the order](bugs/order-to-abandon-outlives-what-was-shown.md) | fixed |
| F16 | [A file node that restarted at a new address while cut off from the catalog stayed dead](bugs/moved-file-node-finds-no-relay.md) | fixed |
| F17 | [Retiring was refused after it had ended](bugs/retiring-was-refused-after-it-had-ended.md) | fixed |
| F20 | [The search past a damaged entry took hours](bugs/search-past-damage-never-ended.md) | fixed |
| F21 | [`lost abandon` dropped a whole file because its last node stood still for a moment](bugs/abandoning-dropped-a-file-whose-node-paused.md) | fixed |
| F22 | [`lost abandon` deleted files that servers were reading](bugs/abandoning-deleted-files-that-could-be-read.md) | fixed |
| F30 | [Each retry began another search past a damaged entry](bugs/each-retry-began-another-search.md) | fixed |
| F40 | [On HDFS, short copies replaced a segment that was known to be longer](bugs/hdfs-short-copy-replaced-a-longer-segment.md) | fixed |
| F41 | [A key that was pasted from a listing named another shard or row](bugs/pasted-key-named-another-shard.md) | fixed |
| F42 | [Lost files beyond the first 10,000 could stay out of reach](bugs/list-of-losses-hid-the-rest.md) | fixed |
| F44 | [A full disk that another program kept filling stopped `machine up` from starting nodes](bugs/full-disk-kept-nodes-from-starting.md) | fixed |
| F50 | [`lost abandon` took a damaged log for whole if a file node restarted meanwhile](bugs/salvage-took-a-damaged-log-for-whole.md) | fixed |
| F52 | [One election of the catalog raised the alert that it keeps electing](bugs/one-election-raised-an-alert.md) | fixed |
| F53 | [One disk that hung kept `machine up` from starting any node](bugs/hung-disk-kept-a-machine-down.md) | fixed |
| F54 | [On a full disk, `machine up` started nothing if it was given its options again](bugs/unchanged-options-needed-room.md) | fixed |
| F55 | [With thousands of lost files, shards stayed offline for minutes after `lost abandon`](bugs/each-salvage-read-the-whole-list.md) | fixed |
| G1 | [A gateway's resets made scans end early, with no error](bugs/node-scans-ended-early-with-no-error.md) | fixed |
| G2 | [Long text came back spoilt through Google's Node client](bugs/text-was-cut-inside-a-character.md) | fixed |
| G3 | [Some regular expressions matched the wrong rows](bugs/regex-confused-upper-and-lower-case.md) | fixed |
| G4 | [A put at the timestamp that HBase's API shows vanished](bugs/put-at-a-shown-timestamp-vanished.md) | fixed |
| G5 | [One entry that was too large failed its whole batch](bugs/one-large-entry-failed-its-batch.md) | fixed |
| G7 | [A gateway's increment could be stamped just below an earlier change to its row](bugs/increment-stamped-below-an-earlier-change.md) | fixed |
| G8 | [Many slow scans through a gateway evicted each other](bugs/slow-scans-evict-each-other.md) | fixed |
| G9 | [A gateway that was overloaded with large values closed whole connections](bugs/overloaded-gateway-closes-connections.md) | fixed |
| G13 | [A version that a former limit hid can lend its timestamp to a gateway's put](bugs/hidden-version-lends-its-timestamp.md) | fixed |
| G14 | [On a copy of a table, a put at the timestamp that HBase's API shows vanished](bugs/copy-forgot-who-picked-a-timestamp.md) | fixed |
| G20 | [A write could be begun after its caller's deadline had passed](bugs/write-begun-after-its-deadline.md) | fixed |
| G21 | [The manual said that a write was not applied after errors that the caller's own gRPC makes up](bugs/manual-took-callers-errors-for-refusals.md) | fixed |
| G22 | [A gateway's scan went on after its caller had left, and failed if a family was dropped](bugs/gateway-scan-outlived-its-caller.md) | fixed |
| G10 | [`bigtable-hbase` 2.2.0 turns some scans into others before it sends them](bugs/hbase-client-drops-parts-of-a-scan.md) | fixed |
| G11 | [A put through HBase's API lands beneath a version that a client stamped in microseconds](bugs/put-beneath-a-clients-microseconds.md) | fixed |
| G12 | [Through a gateway, a put that is sent again can replace a later append or increment](bugs/retried-put-replaces-a-later-append.md) | in part; the rest is Bigtable's rule |
| G23 | [A gateway's scan for a rare column does not say how far it has come](bugs/gateway-scan-shows-no-progress.md) | fixed |
| G24 | [Through a gateway, a very large batch for one row never ends](bugs/large-batch-for-one-row-never-ends.md) | fixed |
| K18 | [Through a gateway, an abandoned attempt can land after its retry](bugs/abandoned-attempt-lands-after-its-retry.md) | open |
| U8 | [A gateway took a misspelt family for an empty one](bugs/misspelt-family-read-as-empty.md) | fixed |
| G40 (a fault of the drills) | [A drill called a request invalid when its gateway died](bugs/drill-called-a-closed-connection-invalid.md) | fixed |
| K6 | [A suspended server returned overwritten values](bugs/suspended-server-reads-stale.md) | fixed |
| K7, K22 | [A firewall that rejects took the whole cluster down](bugs/rejecting-firewall-took-the-cluster-down.md) | fixed |
| K11 | [A lost rack and one restart stopped the default cluster's catalog](bugs/lost-rack-and-restart-stopped-the-catalog.md) | fixed |
| K13 | [On full disks, a recovery that had to write files waited for room](bugs/recovery-waits-on-full-disks.md) | fixed |
| K21 | [When most heirs crept, they kept their shards without a limit](bugs/creeping-heirs-kept-their-shards.md) | fixed |
| K24 | [A coordinator that alone was slow was not replaced](bugs/slow-coordinator-was-not-replaced.md) | fixed |
| K28 | [One certificate could not be revoked](bugs/one-certificate-cannot-be-revoked.md) | fixed |
| K30 | [With Hadoop's default settings a lost rack stopped the whole cluster, and an open log could lose writes](bugs/hdfs-defaults-make-a-lost-rack-slow.md) | fixed |
| K32 | [A small server took versions that it then refused to return](bugs/large-versions-refused.md) | fixed |
| K35 | [A failed sync was forgotten at a restart](bugs/failed-sync-forgotten-at-a-restart.md) | fixed |
| K36 | [Giving up a lost part of a log cost more than was lost](bugs/some-losses-cost-more-than-was-lost.md) | fixed |
| K37 | [A forgotten vote could elect a leader that undid a change](bugs/forgotten-vote-elected-a-leader.md) | fixed |
| K39 (the coordinator's half) | [A coordinator on the wrong storage misled new clients](bugs/coordinator-on-the-wrong-storage.md) | fixed |
| K39 (the nodes' half) | [Two nodes could run under one name](bugs/two-nodes-under-one-name.md) | fixed |
| K40 | [Standbys that cannot reach their storage kept new clients out](bugs/starting-standbys-keep-new-clients-out.md) | fixed |
| L1, L3 | [The client hung for good after a send that threw, or with an endless timeout](bugs/client-hung-for-good.md) | fixed |
| L2, L4, L5, L6 | [Requests waited out their whole timeout, though they could be answered or refused](bugs/requests-waited-out-their-timeout.md) | fixed |
| L7 | [A running client stayed connected to a node that had been revoked](bugs/clients-stayed-with-a-revoked-node.md) | fixed |
| O1, O2 | [Catalog members whose disks were mounted late deleted the catalog](bugs/late-mount-deleted-the-catalog.md) | fixed |
| O3 | [One missing disk kept all of a machine's nodes down](bugs/one-missing-disk-kept-a-machine-down.md) | fixed |
| O4 | [`import` stored a line that had been cut off](bugs/import-stores-a-line-that-was-cut-off.md) | fixed |
| O5 | [A key that began with `-h` was taken for a call for help](bugs/key-taken-for-a-call-for-help.md) | fixed |
| O6 | [After the JDK was updated, `machine down` stopped nothing](bugs/nodes-not-found-after-the-jdk-is-updated.md) | fixed |
| O7, O8 | [Bad options were accepted, and stopped a node at its next start](bugs/bad-options-accepted-until-the-next-start.md) | fixed |
| O9 | [`status` missed a catalog leader that was not in its list](bugs/status-misses-the-catalogs-leader.md) | fixed |
| O10 | [The README's example printed the network's debugging log](bugs/example-prints-debug-logs.md) | fixed |
| O11 | [`machine up` saved some bad options of the JVM](bugs/some-jvm-options-are-saved-unchecked.md) | fixed |
| O12 | [Two machines swapped addresses, and their callers never found them again](bugs/connection-outlived-its-name.md) | fixed |
| O13 | [The documented way to copy a table dropped its older versions and its timestamps](bugs/documented-copy-dropped-versions.md) | fixed |
| O14 | [A coordinator that nobody could find kept the listed ones standing by](bugs/unlisted-coordinator-kept-the-listed-standing-by.md) | fixed |
| O15 | [A relay went on carrying a client to the wrong server](bugs/tunnel-outlived-its-name.md) | fixed |
| R1, X6 | [A stranger's handshakes took a node's processor and memory](bugs/strangers-handshakes-starved-nodes.md) | fixed |
| R2, K33 | [One start on older data left it unreadable to both builds](bugs/one-start-spoiled-older-data.md) | fixed |
| S1, K5 | [Reads that waited kept flushed memory tables alive, and the server ran out of heap](bugs/waiting-reads-fill-the-heap.md) | fixed |
| S2, S4 | [A change with a condition spun and stopped its server, or could never be answered](bugs/condition-spins-or-never-fits.md) | fixed |
| S3 | [A few slow gets stopped every other table](bugs/slow-gets-stop-other-tables.md) | fixed |
| S5, K16 | [A wide row that was being written could not be read](bugs/busy-wide-row-unreadable.md) | fixed |
| S6 | [A wide row could be returned with half of a change](bugs/wide-row-torn-by-a-seal.md) | fixed |
| S7 | [One table's backlog of large reads held up other tables](bugs/large-reads-hold-up-other-tables.md) | fixed |
| S8 | [A second reader made the first get half of a wide row](bugs/later-reader-tore-a-wide-row.md) | fixed |
| S9, S10 | [A row that a slow condition had claimed could stay shut](bugs/claimed-row-never-freed.md) | fixed |
| S11 | [A server that was suspended returned cells that had expired](bugs/suspended-server-has-an-old-time.md) | fixed |
| S12 | [With no coordinator, a restart of the other server stopped tables with a limit on age](bugs/restarted-witness-confirmed-nothing.md) | fixed |
| S14 | [A file that was damaged in one place was given up whole](bugs/damaged-file-is-given-up-whole.md) | fixed |
| S15 | [Compactions made a wide row that was being written unreadable](bugs/compactions-made-a-wide-row-unreadable.md) | fixed |
| S16 | [For a minute after a flush, a server's heirs still needed its old file of runs](bugs/flushed-runs-were-still-needed.md) | fixed |
| S17 | [The flush of edits that were left in a dead log ended the server](bugs/flush-of-a-dead-log-ran-out-of-memory.md) | fixed |
| S18 | [A flush did not replace a lost manifest](bugs/lost-manifest-was-not-written-again.md) | fixed |
| S19 | [A read of a wide row went on long after its timeout](bugs/wide-read-outlasted-its-timeout.md) | fixed |
| S21 | [A large write was passed by newer ones again and again](bugs/large-writes-were-passed-again-and-again.md) | fixed |
| S30 (a fault of a benchmark) | [The server's benchmark replayed a log that had been trimmed](bugs/server-benchmark-replayed-a-trimmed-log.md) | fixed |
| T2, K20 | [An overload outlasted its cause by more than 10 s](bugs/overload-outlasted-its-cause.md) | fixed |
| T10 | [The file service's simulation killed the wrong client, and then never ended](bugs/simulation-killed-the-wrong-client.md) | fixed |
| X1 | [One ping halted any node](bugs/one-ping-halted-any-node.md) | fixed |
| X2, X4 | [A silent caller kept others' requests out](bugs/silent-callers-kept-others-out.md) | fixed |
| X3 | [A few small reads hung a gateway, long after their caller had left](bugs/regex-on-empty-values-hung-a-gateway.md) | fixed |
| X5, and the part of K28 about open connections | [An expired certificate still got in](bugs/expired-certificates-got-in.md) | fixed |
| X7, K14 | [Memory outside the heap had no budget](bugs/buffers-had-no-budget.md) | fixed |
| X8 | [A client whose clock was far behind had its outcomes forgotten early](bugs/slow-clock-lost-its-outcomes.md) | fixed |
| X9 | [Replacing the authority cut off every running client](bugs/new-authority-cut-off-clients.md) | fixed |
| X10 | [Large writes left a server's log no network buffers](bugs/callers-buffers-starved-the-log.md) | fixed |
| X11 | [A cut between all file nodes and the catalog stopped all writes](bugs/file-nodes-found-no-relay-to-the-catalog.md) | fixed |
| X12 | [A caller that only announced requests starved others' large writes](bugs/announcements-starved-large-writes.md) | fixed |
| X13 | [File nodes that restarted while cut off from the catalog found no relay](bugs/restarted-file-nodes-found-no-relay.md) | fixed |
| none (a fault of a test) | [The simulated months failed by chance](bugs/months-test-failed-by-chance.md) | fixed |
| none (a fault of the harness) | [A drill's pause waited for a process that was not its own](bugs/pause-waited-for-a-stranger.md) | fixed |
| none (the end of the hunt's notes on the coordinator) | [One exception would have stopped the coordinator's tick for good](bugs/tick-stopped-for-good.md) | fixed |
| none; one of the small points beside R3 | [A client's id came from an ordinary random source](bugs/clients-ids-could-repeat.md) | fixed |
| none; one of the small points beside X3 | [Stored control characters reached the terminal](bugs/control-characters-reached-the-terminal.md) | fixed |

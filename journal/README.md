# The journal

One file for each key decision: the problem, the options with their numbers, what was chosen, and the wrong guesses.
Many figures here were taken on a busy machine, and say so; [docs/benchmarks.md](../docs/benchmarks.md) has quiet ones.

## Where we started

- [The main job, and the number](00-main-job.md)
- [The choices that we started from](01-starting-design.md)
- [Plain blocking code that still repeats from a seed](simulation-blocking-code.md)

## Shared storage

- [One format for logs and files, checked by length alone](storage-segment-format.md)
- [Model checking the fence](storage-spin-models.md)
- [Leaving a slow copy](storage-leaving-a-slow-copy.md)
- [One rule for slow file nodes](storage-peer-health.md)
- [What an append and a read cost](storage-costs.md)
- [Reading and fencing beside a rack that has just gone silent](storage-silent-rack.md)
- [Full disks](storage-full-disks.md)
- [Nothing is acknowledged from one rack](storage-two-racks.md)
- [Strangers, and logs that are missing or short](storage-cluster-identity.md)
- [A catalog member whose disk has gone back in time](catalog-old-disks.md)
- [How the catalog uses Apache Ratis](catalog-ratis.md)
- [Why the catalog has five members, even on four racks](catalog-five-members.md)
- [Elections on a starved machine](catalog-elections.md)
- [Repair](catalog-repair.md)
- [Copysets](storage-copysets.md)
- [Zones](zones.md)
- [When a file is really gone](storage-lost-files.md)
- [Evening out the disks, and retiring a file node](storage-disk-balance.md)
- [The catalog among 600 file nodes and 600 servers](catalog-among-600.md)
- [HDFS: how a log is fenced](hdfs-fencing.md)
- [HDFS: silent DataNodes, and keeping Hadoop out of the way](hdfs-time-and-jars.md)
- [The add-ons' libraries](add-on-libraries.md)

## Procedures and the coordinator

- [Snapshots, undo and range deletes](snapshots.md)
- [One cluster version](cluster-version.md), and [a stored cluster that every build must open](stored-cluster-fixture.md)
- [Backups](backups.md)
- [Bulk loads](bulk-load.md)
- [Procedures: snapshots, and speed](procedure-snapshots-and-speed.md)
- [Procedures: what a step is](procedure-steps.md)
- [The procedure log: taking over](procedure-takeover.md)
- [Who opens and closes shards](coordinator-assignment.md)
- [The pause of a move, split or merge](coordinator-pauses.md)
- [Deciding that a server is dead](coordinator-failure-detection.md)
- [Finding a lost rack in 0.2 s](detecting-a-lost-rack.md)
- [What the file service does when a rack falls silent](storage-and-a-lost-rack.md)
- [Sealing before the verdict, and storage's other waits](preparing-the-fence.md)
- [Ten causes of death, one rule](coordinator-symptoms.md)
- [Sharing out a recovery](coordinator-recovery.md)
- [Coordinator: how long a restart takes](coordinator-restart.md)
- [The coordinator under 600 and 2,000 servers](coordinator-at-scale.md)
- [Opens that take long: what the coordinator sends, and when it gives up](coordinator-slow-opens.md)
- [Opens that were getting on were begun again and again](bug-opens-were-begun-again-and-again.md)
- [Reassigning a rack: log first, apply afterwards](reassigning-a-rack.md)
- [A burst of splits: admitting operations](coordinator-admission.md)
- [Tables take turns in the admission of operations](tables-take-turns.md)
- [The balancer: counts first, and load that lasts](balancer.md)
- [Splitting and merging unasked](automatic-splits.md)
- [Draining a server, and restarting every node](drain.md)
- [The coordinator's state](coordinator-state.md)

## Servers, shards and the client

- [Finding another way to a peer](relay.md)
- [A scan went on in another table of the same name](bug-work-went-on-in-a-namesake.md) (U1)
- [Lowering a limit deleted cells with no question](bug-lowered-limit-asked-nothing.md)
- [Files as people save them were misread](bug-files-as-people-save-them.md) (U4, U7)
- [One blocking call in a callback stopped requests for 70 s](bug-blocking-call-in-a-callback.md) (U9)
- [Chaos on two cores, first attempt: four causes, and no slack](starved-backlog.md)
- [Chaos on two cores, second attempt: count the calls, and start a backlog slowly](starved-restart.md)
- [From a power cut to the last shard open](cold-start.md)
- [A time that no single machine decides](cluster-time.md)
- [One function decides the running time](anchored-clocks.md)
- [A wall clock that was put forward is believed if another clock has run as far](carried-time.md)
- [Raising a family's limits brings nothing back](raising-limits.md)
- [What was hidden for its age never comes back](horizons.md)
- [Which ways of confirming a read are safe](confirming-reads.md)
- [A server's requests, without changing threads](server-request-path.md)
- [Writes, from the caller to three disks: a second pass](write-path-second-pass.md)
- [Rows that do not fit in one reply](wide-rows.md)
- [Overload that outlasted its cause, and the scheduler that replaced the gates](server-scheduler.md)
- [One budget of memory](server-memory-budget.md)
- [Counting a request before it is parsed](requests-before-parsing.md)
- [Large values outside their blocks, and an index that is a tree](shard-file-format-2.md)
- [A cache that is large enough, and warm on an heir](server-warm-heirs.md)
- [Where the time of YCSB's reads and scans goes](ycsb-profile.md)
- [A backlog that never drained](server-backlog-collapse.md)
- [Reads that wait for storage without holding memory](server-small-reads.md)
- [A server gives up rather than repairs](server-incarnations.md)
- [Splitting a log by shard (design A)](server-log-splitting.md)
- [The read lease: when it starts, and when it is checked](server-read-lease.md)
- [The server's write path: one log, one queue, no timer](server-write-path.md)
- [Sorted files, compaction, and reading past the dead](shard-files.md)
- [Giving the space of dead cells back](garbage.md)
- [Blocks by columns](column-blocks.md)
- [Skipping blocks, windows of time, and compacting for reads](skipping-and-windows.md)
- [Replay and the memory table](shard-replay.md)
- [Runs: a shard's half of splitting ahead](shard-runs.md)
- [A shard's write path: nothing visible before it is durable, yet no waiting on a hot row](shard-write-path.md)
- [The client: whose timeout is the blackout, and how far back a shard remembers](client-retries.md)
- [Why `twentieth` did not carry its load](client-carrying-the-load.md)
- [The client's and the transport's part of a request](client-request-path.md)
- [Reads, second pass: where a get's time goes](reads-second-pass.md)
- [Small calls in frames of their own](call-frames.md)
- [Loops that poll before they sleep](polling-loops.md)
- [Reads that pass the router's lock](direct-reads.md)
- [Twenty clients, and six hundred servers](client-fan-in.md)
- [Writing flat out: three convoys](steady-write-rate.md)
- [What splitting ahead costs the disk](steady-disk-bytes.md)

## Recovery as a whole

- [Three designs of recovery, compared](recovery-designs-compared.md)
- [The baseline](recovery-baseline.md)
- [Straight to the heirs (design B)](recovery-heirs.md)
- [A wholly unsplit log](recovery-unsplit.md)
- [One shard that holds most of a log](recovery-hot-shard.md)
- [A log that killed every heir: replay within its memory](recovery-memory.md)
- [Quarantine for a shard that kills its heirs](recovery-quarantine.md)
- [Heirs and splitters that creep: one rule](recovery-stragglers.md)
- [Splitting the log ahead of the death (design C)](recovery-splitting-ahead.md)
- [The first run at `twentieth` broke the 60 s promise](recovery-first-twentieth.md)
- [From the death to the last open](recovery-opening.md)
- [From the fence to the client's answers](recovery-after-the-fence.md)
- [A recovery on processors that are already busy](recovery-on-busy-processors.md)
- [Rehearsing recoveries](recovery-rehearsal.md)
- [Opening a shard without the catalog](recovery-recorded-locators.md)
- [The waits around a recovery: the lease, the backlog and bystanders](recovery-around-the-edges.md)
- [What clients waited for at `twentieth`: a machine that was already full](client-bystanders-and-backlog.md)
- [Sixty-seven JVMs on 32 cores](localcluster-jvm-settings.md)

## Age

- [Letting go of logs and split-ahead files](age-releasing-logs.md)
- [Flushes and compactions that do not all come at once](age-pacing.md)
- [Months in virtual time, and what kept growing](age-simulated-months.md)
- [Five racks lost from a cluster with data at rest](age-lifetime.md)

## At full size

- [Thirty servers, then 120, then 600](scale-steps.md)
- [A thousand clients follow the shard map](scale-shard-map.md)
- [Shard maps for thousands of clients](maps-for-thousands.md)
- [One held call for all of a client's tables](one-watch-for-each-client.md)
- [When every splitter is slow](scale-slow-splitters.md)

## Tools

- [Names that a stranger would search for](renaming.md)
- [A quicker CI](quicker-ci.md)
- [Where the work on losses left us](after-the-losses.md)
- [Where quick verdicts, columns, snapshots and backups left us](after-quick-verdicts.md), with [`twentieth`](twentieth-with-quick-verdicts.md) and [everyday requests](requests-at-version-6.md)
- [Where the warm path, early commands, filters and bulk loads left us](after-the-warm-path.md), with [`twentieth`](twentieth-at-version-7.md) and [everyday requests](requests-at-version-7.md)
- [Quick verdicts on separate machines](separate-machines-with-quick-verdicts.md)
- [`twentieth` before and after the work on losses](twentieth-after-the-losses.md)
- [Servers kept what they no longer needed](bug-servers-kept-what-they-no-longer-needed.md)
- [Instruments for a blackout of under a second](drill-instruments.md)
- [The main job on the tables that a metrics company has](drill-real-tables.md)
- [A probe that can show half a second](drill-cheap-probe.md)
- [False alarms, and why a cut of 1.5 s costs 3.4](stall-cost-of-a-cut.md)
- [Two long waits, traced: an outage of 20 s, and expiry 106 s late](two-long-waits.md)
- [One drill on many machines](drill-members.md)
- [Starting quickly, and building only when needed](cli-launcher.md)
- [A release, and many nodes on a real machine](deploy-machines.md)
- [Mutual TLS, and roles from certificates](security.md)
- [The gateway: changing a row atomically by any filter](gateway-atomic-rows.md)
- [The gateway: bounding callers that we did not write](gateway-bounds.md)
- [A table has the granularity that it reports](gateway-granularity.md)
- [Filters in the servers](filters.md)
- [What a dashboard's reads cost](dashboards.md)
- [Finding who is slow](finding-who-is-slow.md)
- [Scanning in reverse](reverse-scans.md)
- [The web console](console.md)
- [Metrics, health checks and the configuration file](metrics.md)
- [A local cluster: finding processes, choosing ports, leaving nothing behind](localcluster-processes.md)

## Checking, and what it found

- [The history checker: make the workload easy, so that the check can be exact](checker-design.md)
- [Checking the whole data model against a simple one](checking-the-data-model.md)
- [A hostile client](hostile-client.md)
- [An independent test of plain use and the gateway](independent-test-of-plain-use.md)
- [An independent hunt in version 7's mechanisms](independent-hunt-version-7.md)
- [An independent test of the cluster's time](independent-test-of-time.md)
- [An independent hunt for wrong answers](independent-hunt-answers.md)
- [Fuzzing the decoders](fuzzing.md)
- [The storage drill: checking the file service from outside](storage-drill.md)
- [The file service in virtual time](storage-simulation.md)
- [What chaos has found](chaos-findings.md)
- [Chaos: how the faults are injected](chaos-injection.md)
- [Can the checks fail? Planted bugs](planted-bugs.md)
- [Were the checks weakened? A review of every changed test](review-of-changed-checks.md)
- [Why shards stayed away after faults had healed](liveness-after-faults.md)
- [One link at a time: four partial faults that stalled recovery](liveness-one-link-at-a-time.md)
- [The failover table: cases that can fail](drill-failover.md)
- [An independent review of the file service](storage-review.md)
- [An independent test of durability](independent-test-of-durability.md)
- [An independent test of snapshots, backups and blocks by columns](independent-test-of-snapshots.md)
- [An independent review of the store](store-review.md)
- [An independent hunt for what ends a process](independent-hunt-memory.md)
- [Limits before parsing](protocol-screening-requests.md)
- [The independent check of the promises](promise-check.md)
- [The promises, checked again after recovery was made fast](promise-check-fast-recovery.md)
- [The promises, checked again after the work on scale](promise-check-scale.md)
- [The promises, checked again after the work on overload](promise-check-overload.md)
- [The promises, checked again after the work on balancing and repair](promise-check-balancing.md)
- [The promises on separate machines](promise-separate-machines.md)

## The last round: bugs

An independent hunt found these at `0c425d1a`, and the attempts to break their fixes found more. Each page names its test.

- [What was promised then](promises-at-0c425d1a.md), and [the independent check against it](promise-check-last-round.md)
- [The promises, checked again after the work on losses](promise-check-after-the-losses.md)
- [The promises, checked again at version 6](promise-check-version-6.md)
- [The promises, checked again at version 7](promise-check-version-7.md)
- [The requests and faults that chaos lacked](chaos-extras.md)
- [The failover table again](failover-table-last-round.md), and [the tests with one seed, on other seeds](other-seeds.md)
- [What the fixes cost](cost-of-the-fixes.md)
- [The closing runs](closing-runs.md)
- [Every check that was changed, and who was right](changed-checks.md)
- [The reviewers' own fixes, attacked](review-of-the-reviewers-fixes.md)

| id | what happened | status |
|---|---|---|
| C1, C4, C5, C6 (what is left of them) | [Without a majority of right clocks, timestamps are wrong](bug-timestamps-without-right-clocks.md) | open |
| C31 | [The servers that are left may not hold every shard](bug-survivors-cannot-hold-every-shard.md) | open |
| C35 | [A drained server gets shards that every other server has failed to open](bug-drained-server-gets-shards-that-others-fail-to-open.md) | fixed in part |
| C44 | [A machine that wakes from a suspension gives timestamps that are behind](bug-woken-machine-stamps-in-the-past.md) | open |
| C45 | [With servers on fewer than three machines, a fast clock expires cells early](bug-fast-clock-among-two-machines.md) | fixed |
| C48 | [A monotonic clock that runs at many times its rate expires cells early](bug-very-fast-clock-is-believed.md) | open |
| C50 | [If the last coordinator dies as it begins a cold start, tables with a limit on age stop](bug-unfinished-cold-start-stops-tables-with-an-age.md) | fixed |
| C62 | [With servers on two machines and the coordinator on a third, a fast clock is believed](bug-third-machine-did-not-outvote-a-fast-clock.md) | fixed |
| C63 | [Frequent takeovers put off a step of the cluster's time](bug-takeovers-put-off-a-step.md) | fixed |
| C70 | [Most servers are evicted for a trouble that they share](bug-most-servers-are-evicted-for-one-pause.md) | open |
| C73 | [A server whose link lost only large packets kept its shards](bug-link-that-loses-large-packets.md) | fixed |
| C72 | [A machine behind a slow link can keep shards that it cannot serve](bug-slow-link-keeps-shards-on-its-machine.md) | fixed |
| C83 | [With servers on two machines, a slow link to one stops tables with a limit on age on the other](bug-slow-link-to-the-only-witness.md) | fixed |
| C91 | [Brief suspensions of most machines at once add up](bug-brief-suspensions-of-most-machines-add-up.md) | fixed |
| C92 | [Very slow disks stop tables with a limit on age](bug-slow-disks-stop-tables-with-an-age.md) | fixed |
| C95 | [Servers that were suspended together bring an expired cell back](bug-servers-suspended-together-bring-a-cell-back.md) | fixed |
| E19 | [Unless Refloat is HDFS's superuser, it can miss that the disks are full](bug-hdfs-tells-other-users-only-a-sum.md) | fixed |
| E22 | [On HDFS, a clock that is set back lets a short copy of a log count alone](bug-hdfs-clock-set-back-lets-a-short-copy-count.md) | fixed |
| E26 | [On HDFS with many DataNodes, finding one cut link forgets another](bug-hdfs-cut-links-undo-each-other.md) | open |
| E40 | [On HDFS, writes stop while a disk that cannot be avoided is very slow](bug-hdfs-stops-on-a-needed-disk-that-is-very-slow.md) | open |
| E50 | [On HDFS, rival fences once took two old copies for the whole log](bug-hdfs-rival-fences-took-two-old-copies.md) | fixed |
| A1 | [On a secured HDFS no log could be fenced](bug-secured-hdfs-could-not-fence.md) | fixed |
| F3 (what is left of it) | [A log that was written on two copies needs both after a restart](bug-log-on-two-copies-needs-both.md) | open |
| F14 | [A good leader of the catalog is unseated while most members cannot call out](bug-good-catalog-leader-is-unseated.md) | open |
| F51 | [A file node that starts on an empty disk while cut off from the catalog stays dead](bug-empty-file-node-finds-no-relay.md) | open |
| F60 | [On three racks, an append can wait just over a second when a rack loses power](bug-append-waits-over-a-second-on-three-racks.md) | fixed |
| G6 | [A gateway refuses some small changes to very large rows](bug-small-changes-to-large-rows-are-refused.md) | open |
| K19 | [The replay of ten million entries can take over 30 s](bug-replay-of-ten-million-entries-is-too-slow.md) | fixed |
| W1, W2, W3, A6 | [Operators were told that all was well](bug-operators-were-told-that-all-was-well.md) | fixed |
| V1, V3 | [Slow syncs switched off the balancer, and a busy shard was not split](bug-slow-syncs-switched-off-the-balancer.md) | fixed |
| K23 | [A program that keeps filling the catalog's disks uses up their ballast](bug-greedy-program-uses-up-the-catalogs-ballast.md) | open |
| A5 | [A pause of the catalog unseated its leader](bug-pause-unseated-the-catalogs-leader.md) | fixed |
| K25 | [A catalog that is starved of processors commits nothing for a minute](bug-starved-catalog-commits-nothing.md) | open |
| K26 | [A flood or starvation can get a healthy server evicted](bug-floods-evict-a-healthy-server.md) | open |
| K27 | [A shard that really kills its servers can use them up](bug-deadly-shard-uses-up-servers.md) | open |
| K29 | [Clients share a port and its threads with nodes](bug-clients-share-a-port-with-nodes.md) | fixed |
| K29 (the storage server's part) | [Callers that never take their answers hold up other large reads](bug-unread-replies-hold-up-large-reads.md) | open |
| K34 | [Two old disks look like a shorter log](bug-two-old-disks-look-like-a-shorter-log.md) | fixed, but for what is not yet on record |
| K38 | [A cluster of two racks acknowledges from one](bug-two-racks-acknowledge-from-one.md) | in the fault model |
| R3 | [One caller's stamps left other clients unable to write to any table](bug-poisoned-stamps-stopped-other-clients.md) | open |
| S13 | [With no coordinator, a server that nobody can confirm refuses tables with a limit on age](bug-last-server-refuses-tables-with-an-age.md) | open |
| S20 | [Writes stopped when there had been no coordinator for long](bug-writes-stop-without-a-coordinator.md) | fixed |
| T1, K9 | [On two cores, a cold start of the whole cluster can take over 60 s](bug-chaos-on-two-cores-has-no-slack.md) | open |
| F43 | [Two members of the catalog swap addresses](bug-catalog-members-swap-addresses.md) | not reproduced |
| K20 | [Under overload, a quiet table's p99 passed three times its usual](bug-quiet-table-slows-under-overload.md) | not reproduced |
| C1, C2, C3, C4, C5, C6, K1, K2, K8, P1, P2 | [Wrong wall clocks erased cells, or kept their table offline](bug-wrong-clocks-erased-cells.md) | fixed |
| C7, K31 | [Small operations killed every coordinator, and tokens were forgotten early](bug-small-operations-killed-every-coordinator.md) | fixed |
| C8, C9, T3, K10, P3 | [Quarantine kept harmless shards offline](bug-quarantine-kept-harmless-shards-offline.md) | fixed |
| C10, K15, K12 | [Operations that never ended, and held up the drop](bug-operations-that-never-ended.md) | fixed |
| C11, C13 | [A monotonic clock that stood still, or leapt, expired cells early](bug-stopped-clocks-expire-cells-early.md) | fixed |
| C12 | [Cells that expired while the time could not be recorded came back at a cold start](bug-unrecorded-time-brings-cells-back.md) | fixed |
| C14 | [Five ways in which the running time still hid a put, or brought cells back](bug-running-time-went-wrong.md) | fixed |
| C15 | [A family's former limits grew without bound](bug-former-limits-grew-without-bound.md) | fixed |
| C20 | [A suspended coordinator took the time back when it woke](bug-woken-coordinator-takes-the-time-back.md) | fixed |
| C21 | [A woken coordinator caught up, and so expired a put that had just been acknowledged](bug-catching-up-expired-a-put.md) | fixed |
| C22 | [Small leaps of the coordinator's monotonic clock add up, and expire cells early](bug-small-leaps-add-up.md) | fixed |
| C23 | [Timestamps were behind for a minute after the coordinator was paused](bug-paused-coordinator-stamped-in-the-past.md) | fixed |
| C24 | [Servers that woke late from a pause aged what had been written meanwhile](bug-late-wakers-aged-new-cells.md) | fixed |
| C25 | [A new cluster's time began over 100 ms behind](bug-first-time-came-from-a-stale-report.md) | fixed |
| C26 | [A woken coordinator did not read the marks of servers that had died meanwhile](bug-woken-coordinator-did-not-read-the-marks.md) | fixed |
| C27 | [Expired cells came back after the coordinator was paused twice](bug-second-pause-left-the-marks-unread.md) | fixed |
| C28 | [The first server to wake stamped tables with no limit on age in the past](bug-first-waker-stamped-plain-tables-in-the-past.md) | fixed |
| C29 | [Paused servers age what a suspended machine stamped on waking](bug-paused-servers-age-what-a-suspended-one-stamped.md) | fixed |
| C30 | [Too many orphans killed the last server, again and again](bug-too-many-orphans-killed-the-last-server.md) | fixed |
| C32 | [A flood of held calls filled a coordinator's heap, which ended when it was a standby](bug-standby-ran-out-of-memory.md) | fixed |
| C33 | [The first server to be back after a power cut kept every shard](bug-first-server-back-kept-every-shard.md) | fixed |
| C34 | [Two full servers kept orphans from a third that had room](bug-two-full-servers-kept-orphans-from-a-third.md) | fixed |
| C40 | [A drain into a full server took healthy shards offline](bug-drain-into-a-full-server-took-shards-offline.md) | fixed |
| C41 | [Servers that wake after a cold start hide cells that come back](bug-late-wakers-hide-cells-that-come-back.md) | fixed |
| C42 | [A leap of the only machine of servers expires cells if the active coordinator is there too](bug-leap-of-the-only-machine-of-servers.md) | fixed |
| C43 | [A server that is cut off while both of its clocks leap stamps cells in the future](bug-cut-off-server-stamps-by-a-leapt-clock.md) | fixed |
| C46 | [Small leaps in quick succession expired cells early](bug-quick-small-leaps-add-up.md) | fixed |
| C47 | [The return of a second machine stopped tables with a limit on age for some seconds](bug-a-join-caused-a-cold-start.md) | fixed |
| C49 | [Heartbeats that arrived late backed a woken coordinator's time](bug-late-heartbeats-back-a-woken-coordinator.md) | fixed |
| C51 | [A coordinator that had failed to read the marks of the time did not try again](bug-marks-were-not-read-again.md) | fixed |
| C52 | [A server's first two witnesses could share a machine](bug-two-witnesses-on-one-machine.md) | fixed |
| C60 | [A coordinator whose clock ran at several times its rate expired cells early](bug-fast-coordinator-outran-the-heartbeats.md) | fixed |
| C61 | [A server that woke from a suspension stamped in the past, though its wall clock showed it](bug-woken-server-stamped-plain-tables-in-the-past.md) | fixed |
| C64 | [Machines that had been drained and switched off still counted in the vote on the time](bug-drained-machines-were-missed-in-the-vote.md) | fixed |
| C71 | [A coordinator behind a slow link stayed, and gave every shard to its own machine](bug-coordinator-behind-a-slow-link-stayed.md) | fixed |
| C80 | [Two drained machines of five decided the time](bug-drained-machines-outvoted-the-rest.md) | fixed |
| C82 | [On slow storage, a needless takeover put off an eviction](bug-needless-takeover-put-off-an-eviction.md) | fixed |
| C90 | [Expired cells were shown while nobody could record the time](bug-expired-cells-shown-while-time-is-unrecorded.md) | fixed |
| C93 | [A coordinator spoke for the paused server on its own machine](bug-coordinator-spoke-for-its-own-sleeping-server.md) | fixed |
| C96 | [A read that met a cold start of the time showed cells that had long expired](bug-cold-start-showed-every-expired-cell.md) | fixed |
| E1, K4, E3 | [On HDFS, one bad disk silently shortened a log, and a power cut could leave one unreadable](bug-hdfs-cuts-a-log-to-its-shortest-copy.md) | fixed |
| E2 | [On HDFS, writes were acknowledged from one rack](bug-hdfs-acknowledges-from-one-rack.md) | fixed |
| E4 | [A queued alteration undid the one before it](bug-queued-alter-undid-the-one-before.md) | fixed |
| E5 | [After a cold start on HDFS, the coordinator did nothing for 36 s](bug-coordinator-idles-after-a-cold-start.md) | fixed |
| E6 | [The client said "certainly did not happen" of a drop that then happened](bug-accepted-operation-said-not-done.md) | fixed |
| E7, K17 | [A full gateway ended prompt calls, and even finished ones, as unknown](bug-full-gateway-drops-answers.md) | fixed |
| E8 | [A scanner that was interrupted skipped up to 10,000 rows](bug-interrupted-scanner-skipped-rows.md) | fixed |
| E9 | [Under a locale that is not installed, different keys became one row](bug-missing-locale-merged-keys.md) | fixed |
| E10 | [Copying a table with its versions kept only the oldest](bug-copy-kept-the-oldest-version.md) | fixed |
| E11 | [A token that was used again hid the second request](bug-reused-token-hid-a-request.md) | fixed |
| E12 | [`drill power-loss` could not start on HDFS](bug-power-loss-drill-cannot-start-on-hdfs.md) | fixed |
| E13 | [HDFS itself could cut a dead writer's log to its shortest copy, with no error](bug-hdfs-closes-an-abandoned-log-by-itself.md) | fixed |
| E14 | [On a slow HDFS, every fence and writer piled up new files, which made it slower](bug-hdfs-fences-piled-up-new-files.md) | fixed |
| E15 | [On HDFS with three DataNodes, one hung disk stops every log](bug-hdfs-one-hung-disk-of-three-stops-every-log.md) | fixed |
| E16, E17 | [On HDFS, a slow disk, or a second hung one, stalled logs for over 10 s](bug-hdfs-logs-stay-on-a-slow-disk.md) | fixed |
| E18 | [HDFS filled up, and puts were not refused](bug-hdfs-filled-up-with-no-refusal.md) | fixed |
| E20 | [On HDFS, a cut between two DataNodes stopped the logs of a third machine](bug-hdfs-cut-between-datanodes-stopped-a-third.md) | fixed |
| E21 | [On HDFS, a copy that was restarted for an upgrade passed for current](bug-hdfs-upgrade-restart-passed-for-current.md) | fixed |
| E23 | [With `dfs.replication` at 1, writes were acknowledged from one disk](bug-hdfs-acknowledged-from-one-disk.md) | fixed |
| E24 | [Empty archive volumes hid that HDFS was full](bug-hdfs-counted-volumes-of-other-types.md) | fixed |
| E25 | [On HDFS, a healthy DataNode stayed avoided after the other end of its cut link died](bug-hdfs-avoided-datanode-outlived-its-cut.md) | fixed |
| E30 | [On HDFS, a slow DataNode stayed avoided although no file could be made without it](bug-hdfs-slow-datanode-avoided-though-needed.md) | fixed |
| E31 | [On HDFS, a DataNode that had been away was taken for full](bug-hdfs-kept-room-for-blocks-that-never-came.md) | fixed |
| E32 | [Empty disks hid that HDFS's SSDs were full](bug-hdfs-counted-volumes-that-it-never-falls-back-to.md) | fixed |
| E41 | [On HDFS, each new segment that failed kept room reserved](bug-hdfs-kept-room-for-spares-that-failed.md) | fixed |
| E42 | [Two file nodes that retired together never finished](bug-two-file-nodes-never-retired-together.md) | fixed |
| E43 | [One rack's SSD hid that HDFS's disks were full](bug-hdfs-overlooked-the-volumes-that-it-falls-back-to.md) | fixed |
| | [On three DataNodes, useless offers of blocks slowed a log that left a hung disk](bug-hdfs-useless-offers-slowed-leaving-a-hung-disk.md) | reduced |
| F1 | [A disk that died under a running file node was never repaired](bug-dead-disk-never-repaired.md) | fixed |
| F2 | [`lost abandon` threw away a log that live disks still had](bug-abandoning-threw-away-a-readable-log.md) | fixed |
| F3, K3 | [On three racks, spares that were never used blocked every fence](bug-unused-spares-blocked-the-fence.md) | fixed |
| F4 | [Repair deleted the last good copy of a file](bug-repair-deleted-the-last-copy.md) | fixed |
| F5 | [Data that could be read was called lost](bug-readable-data-called-lost.md) | fixed |
| F6 | [One rotten bit in the leader's snapshot could stop the catalog](bug-rotten-snapshot-kept-a-member-behind.md) | fixed |
| F7 | [A late seal could list a copy on a retired node](bug-seal-named-a-retired-node.md) | fixed |
| F8 | [On three file nodes, writers kept returning to a slow disk](bug-writers-return-to-a-slow-disk.md) | fixed |
| F9 | [A catalog member could be taken in under another name than its own](bug-member-replaced-under-another-name.md) | fixed |
| F10 | [A writer moved to two copies, of which one was on a hung disk](bug-writer-moved-onto-a-hung-disk.md) | fixed |
| F11 | [An upgrade that was refused left two builds running](bug-refused-upgrade-left-two-builds-running.md) | fixed |
| F12 | [A leader of the catalog that nobody could call led for ever](bug-catalog-leader-that-nobody-can-call.md) | fixed |
| F13 | [A catalog that hears no file node calls every file lost](bug-catalog-gave-up-every-node.md) | fixed |
| F15 | [`lost abandon` gave up more than was shown if the last node went away after the order](bug-order-to-abandon-outlives-what-was-shown.md) | fixed |
| F16 | [A file node that restarted at a new address while cut off from the catalog stayed dead](bug-moved-file-node-finds-no-relay.md) | fixed |
| F17 | [Retiring was refused after it had ended](bug-retiring-was-refused-after-it-had-ended.md) | fixed |
| F20 | [The search past a damaged entry took hours](bug-search-past-damage-never-ended.md) | fixed |
| F21 | [`lost abandon` dropped a whole file because its last node stood still for a moment](bug-abandoning-dropped-a-file-whose-node-paused.md) | fixed |
| F22 | [`lost abandon` deleted files that servers were reading](bug-abandoning-deleted-files-that-could-be-read.md) | fixed |
| F30 | [Each retry began another search past a damaged entry](bug-each-retry-began-another-search.md) | fixed |
| F40 | [On HDFS, short copies replaced a segment that was known to be longer](bug-hdfs-short-copy-replaced-a-longer-segment.md) | fixed |
| F41 | [A key that was pasted from a listing named another shard or row](bug-pasted-key-named-another-shard.md) | fixed |
| F42 | [Lost files beyond the first 10,000 could stay out of reach](bug-list-of-losses-hid-the-rest.md) | fixed |
| F44 | [A full disk that another program kept filling stopped `machine up` from starting nodes](bug-full-disk-kept-nodes-from-starting.md) | fixed |
| F50 | [`lost abandon` took a damaged log for whole if a file node restarted meanwhile](bug-salvage-took-a-damaged-log-for-whole.md) | fixed |
| F52 | [One election of the catalog raised the alert that it keeps electing](bug-one-election-raised-an-alert.md) | fixed |
| F53 | [One disk that hung kept `machine up` from starting any node](bug-hung-disk-kept-a-machine-down.md) | fixed |
| F54 | [On a full disk, `machine up` started nothing if it was given its options again](bug-unchanged-options-needed-room.md) | fixed |
| F55 | [With thousands of lost files, shards stayed offline for minutes after `lost abandon`](bug-each-salvage-read-the-whole-list.md) | fixed |
| G1 | [A gateway's resets made scans end early, with no error](bug-node-scans-ended-early-with-no-error.md) | fixed |
| G2 | [Long text came back spoilt through Google's Node client](bug-text-was-cut-inside-a-character.md) | fixed |
| G3 | [Some regular expressions matched the wrong rows](bug-regex-confused-upper-and-lower-case.md) | fixed |
| G4 | [A put at the timestamp that HBase's API shows vanished](bug-put-at-a-shown-timestamp-vanished.md) | fixed |
| G5 | [One entry that was too large failed its whole batch](bug-one-large-entry-failed-its-batch.md) | fixed |
| G7 | [A gateway's increment could be stamped just below an earlier change to its row](bug-increment-stamped-below-an-earlier-change.md) | fixed |
| G8 | [Many slow scans through a gateway evicted each other](bug-slow-scans-evict-each-other.md) | fixed |
| G9 | [A gateway that was overloaded with large values closed whole connections](bug-overloaded-gateway-closes-connections.md) | fixed |
| G13 | [A version that a former limit hid can lend its timestamp to a gateway's put](bug-hidden-version-lends-its-timestamp.md) | fixed |
| G14 | [On a copy of a table, a put at the timestamp that HBase's API shows vanished](bug-copy-forgot-who-picked-a-timestamp.md) | fixed |
| G20 | [A write could be begun after its caller's deadline had passed](bug-write-begun-after-its-deadline.md) | fixed |
| G21 | [The manual said that a write was not applied after errors that the caller's own gRPC makes up](bug-manual-took-callers-errors-for-refusals.md) | fixed |
| G22 | [A gateway's scan went on after its caller had left, and failed if a family was dropped](bug-gateway-scan-outlived-its-caller.md) | fixed |
| G10 | [`bigtable-hbase` 2.2.0 turns some scans into others before it sends them](bug-hbase-client-drops-parts-of-a-scan.md) | fixed |
| G11 | [A put through HBase's API lands beneath a version that a client stamped in microseconds](bug-put-beneath-a-clients-microseconds.md) | fixed |
| G12 | [Through a gateway, a put that is sent again can replace a later append or increment](bug-retried-put-replaces-a-later-append.md) | in part; the rest is Bigtable's rule |
| G23 | [A gateway's scan for a rare column does not say how far it has come](bug-gateway-scan-shows-no-progress.md) | fixed |
| G24 | [Through a gateway, a very large batch for one row never ends](bug-large-batch-for-one-row-never-ends.md) | fixed |
| K18 | [Through a gateway, an abandoned attempt can land after its retry](bug-abandoned-attempt-lands-after-its-retry.md) | open |
| U8 | [A gateway took a misspelt family for an empty one](bug-misspelt-family-read-as-empty.md) | fixed |
| G40 (a fault of the drills) | [A drill called a request invalid when its gateway died](bug-drill-called-a-closed-connection-invalid.md) | fixed |
| K6 | [A suspended server returned overwritten values](bug-suspended-server-reads-stale.md) | fixed |
| K7, K22 | [A firewall that rejects took the whole cluster down](bug-rejecting-firewall-took-the-cluster-down.md) | fixed |
| K11 | [A lost rack and one restart stopped the default cluster's catalog](bug-lost-rack-and-restart-stopped-the-catalog.md) | fixed |
| K13 | [On full disks, a recovery that had to write files waited for room](bug-recovery-waits-on-full-disks.md) | fixed |
| K21 | [When most heirs crept, they kept their shards without a limit](bug-creeping-heirs-kept-their-shards.md) | fixed |
| K24 | [A coordinator that alone was slow was not replaced](bug-slow-coordinator-was-not-replaced.md) | fixed |
| K28 | [One certificate could not be revoked](bug-one-certificate-cannot-be-revoked.md) | fixed |
| K30 | [With Hadoop's default settings a lost rack stopped the whole cluster, and an open log could lose writes](bug-hdfs-defaults-make-a-lost-rack-slow.md) | fixed |
| K32 | [A small server took versions that it then refused to return](bug-large-versions-refused.md) | fixed |
| K35 | [A failed sync was forgotten at a restart](bug-failed-sync-forgotten-at-a-restart.md) | fixed |
| K36 | [Giving up a lost part of a log cost more than was lost](bug-some-losses-cost-more-than-was-lost.md) | fixed |
| K37 | [A forgotten vote could elect a leader that undid a change](bug-forgotten-vote-elected-a-leader.md) | fixed |
| K39 (the coordinator's half) | [A coordinator on the wrong storage misled new clients](bug-coordinator-on-the-wrong-storage.md) | fixed |
| K39 (the nodes' half) | [Two nodes could run under one name](bug-two-nodes-under-one-name.md) | fixed |
| K40 | [Standbys that cannot reach their storage kept new clients out](bug-starting-standbys-keep-new-clients-out.md) | fixed |
| L1, L3 | [The client hung for good after a send that threw, or with an endless timeout](bug-client-hung-for-good.md) | fixed |
| L2, L4, L5, L6 | [Requests waited out their whole timeout, though they could be answered or refused](bug-requests-waited-out-their-timeout.md) | fixed |
| L7 | [A running client stayed connected to a node that had been revoked](bug-clients-stayed-with-a-revoked-node.md) | fixed |
| O1, O2 | [Catalog members whose disks were mounted late deleted the catalog](bug-late-mount-deleted-the-catalog.md) | fixed |
| O3 | [One missing disk kept all of a machine's nodes down](bug-one-missing-disk-kept-a-machine-down.md) | fixed |
| O4 | [`import` stored a line that had been cut off](bug-import-stores-a-line-that-was-cut-off.md) | fixed |
| O5 | [A key that began with `-h` was taken for a call for help](bug-key-taken-for-a-call-for-help.md) | fixed |
| O6 | [After the JDK was updated, `machine down` stopped nothing](bug-nodes-not-found-after-the-jdk-is-updated.md) | fixed |
| O7, O8 | [Bad options were accepted, and stopped a node at its next start](bug-bad-options-accepted-until-the-next-start.md) | fixed |
| O9 | [`status` missed a catalog leader that was not in its list](bug-status-misses-the-catalogs-leader.md) | fixed |
| O10 | [The README's example printed the network's debugging log](bug-example-prints-debug-logs.md) | fixed |
| O11 | [`machine up` saved some bad options of the JVM](bug-some-jvm-options-are-saved-unchecked.md) | fixed |
| O12 | [Two machines swapped addresses, and their callers never found them again](bug-connection-outlived-its-name.md) | fixed |
| O13 | [The documented way to copy a table dropped its older versions and its timestamps](bug-documented-copy-dropped-versions.md) | fixed |
| O14 | [A coordinator that nobody could find kept the listed ones standing by](bug-unlisted-coordinator-kept-the-listed-standing-by.md) | fixed |
| O15 | [A relay went on carrying a client to the wrong server](bug-tunnel-outlived-its-name.md) | fixed |
| R1, X6 | [A stranger's handshakes took a node's processor and memory](bug-strangers-handshakes-starved-nodes.md) | fixed |
| R2, K33 | [One start on older data left it unreadable to both builds](bug-one-start-spoiled-older-data.md) | fixed |
| S1, K5 | [Reads that waited kept flushed memory tables alive, and the server ran out of heap](bug-waiting-reads-fill-the-heap.md) | fixed |
| S2, S4 | [A change with a condition spun and stopped its server, or could never be answered](bug-condition-spins-or-never-fits.md) | fixed |
| S3 | [A few slow gets stopped every other table](bug-slow-gets-stop-other-tables.md) | fixed |
| S5, K16 | [A wide row that was being written could not be read](bug-busy-wide-row-unreadable.md) | fixed |
| S6 | [A wide row could be returned with half of a change](bug-wide-row-torn-by-a-seal.md) | fixed |
| S7 | [One table's backlog of large reads held up other tables](bug-large-reads-hold-up-other-tables.md) | fixed |
| S8 | [A second reader made the first get half of a wide row](bug-later-reader-tore-a-wide-row.md) | fixed |
| S9, S10 | [A row that a slow condition had claimed could stay shut](bug-claimed-row-never-freed.md) | fixed |
| S11 | [A server that was suspended returned cells that had expired](bug-suspended-server-has-an-old-time.md) | fixed |
| S12 | [With no coordinator, a restart of the other server stopped tables with a limit on age](bug-restarted-witness-confirmed-nothing.md) | fixed |
| S14 | [A file that was damaged in one place was given up whole](bug-damaged-file-is-given-up-whole.md) | fixed |
| S15 | [Compactions made a wide row that was being written unreadable](bug-compactions-made-a-wide-row-unreadable.md) | fixed |
| S16 | [For a minute after a flush, a server's heirs still needed its old file of runs](bug-flushed-runs-were-still-needed.md) | fixed |
| S17 | [The flush of edits that were left in a dead log ended the server](bug-flush-of-a-dead-log-ran-out-of-memory.md) | fixed |
| S18 | [A flush did not replace a lost manifest](bug-lost-manifest-was-not-written-again.md) | fixed |
| S19 | [A read of a wide row went on long after its timeout](bug-wide-read-outlasted-its-timeout.md) | fixed |
| S21 | [A large write was passed by newer ones again and again](bug-large-writes-were-passed-again-and-again.md) | fixed |
| S30 (a fault of a benchmark) | [The server's benchmark replayed a log that had been trimmed](bug-server-benchmark-replayed-a-trimmed-log.md) | fixed |
| T2, K20 | [An overload outlasted its cause by more than 10 s](bug-overload-outlasted-its-cause.md) | fixed |
| T10 | [The file service's simulation killed the wrong client, and then never ended](bug-simulation-killed-the-wrong-client.md) | fixed |
| X1 | [One ping halted any node](bug-one-ping-halted-any-node.md) | fixed |
| X2, X4 | [A silent caller kept others' requests out](bug-silent-callers-kept-others-out.md) | fixed |
| X3 | [A few small reads hung a gateway, long after their caller had left](bug-regex-on-empty-values-hung-a-gateway.md) | fixed |
| X5, and the part of K28 about open connections | [An expired certificate still got in](bug-expired-certificates-got-in.md) | fixed |
| X7, K14 | [Memory outside the heap had no budget](bug-buffers-had-no-budget.md) | fixed |
| X8 | [A client whose clock was far behind had its outcomes forgotten early](bug-slow-clock-lost-its-outcomes.md) | fixed |
| X9 | [Replacing the authority cut off every running client](bug-new-authority-cut-off-clients.md) | fixed |
| X10 | [Large writes left a server's log no network buffers](bug-callers-buffers-starved-the-log.md) | fixed |
| X11 | [A cut between all file nodes and the catalog stopped all writes](bug-file-nodes-found-no-relay-to-the-catalog.md) | fixed |
| X12 | [A caller that only announced requests starved others' large writes](bug-announcements-starved-large-writes.md) | fixed |
| X13 | [File nodes that restarted while cut off from the catalog found no relay](bug-restarted-file-nodes-found-no-relay.md) | fixed |
| none (a fault of a test) | [The simulated months failed by chance](bug-months-test-failed-by-chance.md) | fixed |
| none (a fault of the harness) | [A drill's pause waited for a process that was not its own](bug-pause-waited-for-a-stranger.md) | fixed |
| none (the end of the hunt's notes on the coordinator) | [One exception would have stopped the coordinator's tick for good](bug-tick-stopped-for-good.md) | fixed |
| none; one of the small points beside R3 | [A client's id came from an ordinary random source](bug-clients-ids-could-repeat.md) | fixed |
| none; one of the small points beside X3 | [Stored control characters reached the terminal](bug-control-characters-reached-the-terminal.md) | fixed |

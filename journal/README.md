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
- [When a file is really gone](storage-lost-files.md)
- [Evening out the disks, and retiring a file node](storage-disk-balance.md)
- [The catalog among 600 file nodes and 600 servers](catalog-among-600.md)
- [HDFS: how a log is fenced](hdfs-fencing.md)
- [HDFS: silent DataNodes, and keeping Hadoop out of the way](hdfs-time-and-jars.md)

## Procedures and the coordinator

- [Procedures: snapshots, and speed](procedure-snapshots-and-speed.md)
- [Procedures: what a step is](procedure-steps.md)
- [The procedure log: taking over](procedure-takeover.md)
- [Who opens and closes shards](coordinator-assignment.md)
- [The pause of a move, split or merge](coordinator-pauses.md)
- [Deciding that a server is dead](coordinator-failure-detection.md)
- [Ten causes of death, one rule](coordinator-symptoms.md)
- [Sharing out a recovery](coordinator-recovery.md)
- [Coordinator: how long a restart takes](coordinator-restart.md)
- [The coordinator under 600 and 2,000 servers](coordinator-at-scale.md)
- [Opens that take long: what the coordinator sends, and when it gives up](coordinator-slow-opens.md)
- [A burst of splits: admitting operations](coordinator-admission.md)
- [The balancer: counts first, and load that lasts](balancer.md)
- [Splitting and merging unasked](automatic-splits.md)
- [Draining a server, and restarting every node](drain.md)
- [The coordinator's state](coordinator-state.md)

## Servers, shards and the client

- [Finding another way to a peer](relay.md)
- [Chaos on two cores, first attempt: four causes, and no slack](starved-backlog.md)
- [Chaos on two cores, second attempt: count the calls, and start a backlog slowly](starved-restart.md)
- [From a power cut to the last shard open](cold-start.md)
- [A time that no single machine decides](cluster-time.md)
- [Raising a family's limits brings nothing back](raising-limits.md)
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
- [Replay and the memory table](shard-replay.md)
- [Runs: a shard's half of splitting ahead](shard-runs.md)
- [A shard's write path: nothing visible before it is durable, yet no waiting on a hot row](shard-write-path.md)
- [The client: whose timeout is the blackout, and how far back a shard remembers](client-retries.md)
- [Why `twentieth` did not carry its load](client-carrying-the-load.md)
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
- [When every splitter is slow](scale-slow-splitters.md)

## Tools

- [Instruments for a blackout of under a second](drill-instruments.md)
- [One drill on many machines](drill-members.md)
- [Starting quickly, and building only when needed](cli-launcher.md)
- [A release, and many nodes on a real machine](deploy-machines.md)
- [Mutual TLS, and roles from certificates](security.md)
- [The gateway: changing a row atomically by any filter](gateway-atomic-rows.md)
- [The gateway: bounding callers that we did not write](gateway-bounds.md)
- [The web console](console.md)
- [Metrics, health checks and the configuration file](metrics.md)
- [A local cluster: finding processes, choosing ports, leaving nothing behind](localcluster-processes.md)

## Checking, and what it found

- [The history checker: make the workload easy, so that the check can be exact](checker-design.md)
- [Checking the whole data model against a simple one](checking-the-data-model.md)
- [A hostile client](hostile-client.md)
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
- [An independent review of the store](store-review.md)
- [An independent hunt for what ends a process](independent-hunt-memory.md)
- [Limits before parsing](protocol-screening-requests.md)
- [The independent check of the promises](promise-check.md)
- [The promises, checked again after recovery was made fast](promise-check-fast-recovery.md)
- [The promises, checked again after the work on scale](promise-check-scale.md)
- [The promises, checked again after the work on overload](promise-check-overload.md)
- [The promises, checked again after the work on balancing and repair](promise-check-balancing.md)
- [The promises on separate machines](promise-separate-machines.md)

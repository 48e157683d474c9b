# What the last round's fixes cost

We timed `0c425d1a` and `d4d8bdc4` in turn, three times each, on a machine of 32 cores that ran nothing else. Each bug's page has its other costs.

    taskset -c 0-7 ./refloat bench ycsb --records 100000 --each 10s --only A,C
    taskset -c 0-15 ./refloat drill rack-loss --shape small --log-mb 32 --writes-per-s 5000 --observe 5s

| | `0c425d1a` | `d4d8bdc4` |
|---|---|---|
| only reads (C), a second | 20,938; 28,184; 24,232 | **10,562; 12,413; 11,111** |
| their p50, ms | 2.4; 1.9; 2.2 | 5.3; 4.6; 5.1 |
| their p99, ms | 11.3; 7.8; 8.6 | 16.1; 12.9; 15.2 |
| half updates (A), operations a second | 8,861; 11,515; 11,236 | **6,587; 7,796; 7,336** |
| inserts a second | 6,203; 9,116; 9,856 | 7,980; 9,516; 8,947 |
| blackout from detection, s | 0.34; 0.30; 0.37 | 0.38; 0.37; 0.39 |
| blackout from the fault, s | 2.11; 2.12; 2.19 | 2.33; 2.20; 2.20 |
| bystanders' p99 during the loss, ms | 78; 87; 79 | 129; 115; 119 |

**Reads are about half as fast.** Every batch of them is now confirmed with storage, so that a suspended server returns nothing stale. An operator who vouches for the machines' clocks can have the lease back, with `--lease-ms=50`.
We did not time the fixes one by one here, but that option alone made a like difference on a busy machine. Inserts show no change, and the blackout is at most a tenth of a second longer.
The runs are short and share eight cores between four servers and the load, so they serve only to compare the two commits.

## Formats, protocols and defaults that changed

- **Data of `0c425d1a` and before is refused**, on the file service and on HDFS, and there is no upgrade. The catalog's log, the coordinator's log and snapshot, and the layout on HDFS all changed.
- Nodes of the two commits must not be mixed: heartbeats, commands, the catalog's census and the file nodes' calls have new fields.
- `--lease-ms` is 0, where it was 50. `cluster up` makes five racks, where it made four. A node has 600 MB for buffers outside its heap, where it had 4 GB.
- After the whole cluster was off, or its time has stepped, cells expire late by that much. A cold start waits 3 s.
- On three racks a writer needs the catalog in order to leave a rack.
- A token is kept for a whole day, and submissions are refused when tokens fill an eighth of the coordinator's heap.
- `scan --tsv --versions N` prints a fourth field, the timestamp, also when N is 1.
- An HDFS of your own must be set to let no lease expire.

## The later fixes

The same two commands, alternately, three times each. `c7f94ce8` does not yet have the fixes for X10 and T1, or the second fix of the cluster's time. X10 copies every frame that a port receives once more, and has not been timed.

| | `6dd0d7a9` | `c7f94ce8` |
|---|---|---|
| only reads (C), a second | 10,974; 10,427; 10,656 | 11,271; 9,734; 13,777 |
| their p99, ms | 15.8; 15.3; 15.2 | 14.1; 16.6; 11.8 |
| half updates (A), operations a second | 7,717; 6,084; 5,991 | 7,128; 5,721; 8,188 |
| inserts a second | 8,322; 7,969; 8,090 | 8,796; 7,383; 9,147 |
| blackout from detection, s | 0.36; 0.41; 0.40 | 0.36; 0.41; 0.36 |
| bystanders' p99 during the loss, ms | 102; 105; 107 | 94; 126; 95 |

No difference shows. Those tables have no limit on age. Tables with one now wait for [witnesses](../decisions/cluster-time.md): on a very busy machine, one thread got about 420 rows a second where it had 620.

- **The file service's format is now 2, and that on HDFS 3, so data of `6dd0d7a9` is refused.** The coordinator's snapshot and log, and the files of runs, changed.
- Nodes of the two commits must not be mixed: the catalog's votes, the time, the file nodes' calls and changes to rows have new fields.
- Refloat does not start on an HDFS whose leases expire within a year.
- A shard that was recovered on full disks, from a log larger than its heir's memory, [is read from that log](../bugs/recovery-waits-on-full-disks.md). With random keys a scan gave 4 MB in 72 s, and its flush kept out puts for 44 s.
- A gateway's increments and appends get whole milliseconds, and one caller gets three quarters of its memory.
- `import` refuses a last line with no newline.
- A new client waits a second if half of its coordinators are silent.

## The fixes after those

- **The file service's format is now 3, and that on HDFS 4, so data of format 2 (on HDFS, 3) is refused**, and there is no upgrade. Every stored cell's tag has [a new bit](../bugs/put-at-a-shown-timestamp-vanished.md), which older cells lack.
  The coordinator's log has [a new record](../bugs/damaged-file-is-given-up-whole.md).
  Both were at first made without raising the numbers: the samples of `StoredFormatsTest` had neither that bit nor any record with a tag from 100 on. Now they have both.

### What they cost

They came after `b2953162`. The two commands above were not run again. Each figure is from its bug's page, and was taken on a busy machine when that fix was made.

| fix | what it costs |
|---|---|
| [Puts in place](../bugs/put-at-a-shown-timestamp-vanished.md) | A gateway's put with a timestamp looks at its row first, so it waits for storage on a cold shard. 100,000 took 3.3 to 7.4 s, where puts at the server's time took 2.1 to 3.1 s. Increments and appends [have microseconds again](../bugs/increment-stamped-below-an-earlier-change.md), and each leaves a version |
| [Bulky writes take turns](../bugs/large-writes-were-passed-again-and-again.md) | Requests of 512 KB or more lose up to half of their throughput while a few clients compete for room: 23 MB/s, where it was 44 |
| [The time's four invariants](../decisions/cluster-time.md#what-the-invariants-cost) | After a pause of over 2 s a server refuses writes until another machine settles the gap. While a table has a limit on age, a server waits a second at its start, and the loss of the last server outside the coordinator's machine stops such tables for 3 to 20 s more. A cold start needs the catalog to take changes |
| [One timeout for a wide row](../bugs/wide-read-outlasted-its-timeout.md) | A row that takes longer than the timeout to fetch fails, where it came late. The largest needs 3.7 MB/s |
| [A slow spell is no overload](../bugs/chaos-on-two-cores-has-no-slack.md#a-slow-spell-is-no-longer-taken-for-overload) | If capacity falls for good, a steady client's requests may time out for one or two timeouts before it refuses them at once |
| [New clients doubt a lone coordinator](../bugs/coordinator-on-the-wrong-storage.md) | They are refused while half of the coordinators are down and no server has reported, or while one of two waits for another storage |
| A gateway's [large requests](../bugs/overloaded-gateway-closes-connections.md), [slow scans](../bugs/slow-scans-evict-each-other.md) and [deadlines](../bugs/abandoned-attempt-lands-after-its-retry.md) | Half as many large requests can arrive at once. Scans make more calls while memory is short. A write with a short deadline is turned down sooner |
| [Damaged files keep their sound blocks](../bugs/damaged-file-is-given-up-whole.md) | Such a shard opens only after it has read the file twice and written it once, and not on full storage |
| [The search past damage](../bugs/search-past-damage-never-ended.md) | Behind a damaged header it can take 0.15 to 0.3 s for each megabyte |
| HDFS: [slow disks](../bugs/hdfs-logs-stay-on-a-slow-disk.md) and [cut links](../bugs/hdfs-cut-between-datanodes-stopped-a-third.md) | With three DataNodes, a log has two copies while one is over a second slower, or cut off from another |
| HDFS: [full disks](../bugs/hdfs-filled-up-with-no-refusal.md) and [restarts for an upgrade](../bugs/hdfs-upgrade-restart-passed-for-current.md) | Puts are refused earlier, by a gigabyte for each volume, and each process lists the volumes every 30 s. A fence makes a few more calls for each segment. [One DataNode, or a `dfs.replication` of 1](../bugs/hdfs-acknowledged-from-one-disk.md), is refused |
| [Quick small leaps are gaps](../bugs/quick-small-leaps-add-up.md), and [heartbeats are dated by what they echo](../bugs/late-heartbeats-back-a-woken-coordinator.md) | With three machines or more, a pause of 1 to 2 s counts as a gap too, and costs a round of witnesses. While a table has a limit on age and all heartbeats take over 0.5 s, new servers wait for the time |
| [Dead file nodes are called](../bugs/catalog-gave-up-every-node.md), also [by servers](../bugs/restarted-file-nodes-found-no-relay.md) | A call a second from the catalog's leader to each dead node, and about one from each server. Data is called lost only after the whole wait with no answer. Not timed |
| [A port makes way only a third of the time](../bugs/announcements-starved-large-writes.md) | Bulky writes are served less fairly than the row above was measured with |
| [A second copy on HDFS](../bugs/hdfs-clock-set-back-lets-a-short-copy-count.md) | A fence waits for the second quickest copy, and up to 10 s a segment if two of three are silent |
| [Another format is refused](../bugs/refused-upgrade-left-two-builds-running.md) | One folder of another format keeps a whole machine from starting |
| [Calls back to the catalog's leader](../bugs/catalog-leader-that-nobody-can-call.md), [more relays](../bugs/file-nodes-found-no-relay-to-the-catalog.md), [names looked up again](../bugs/connection-outlived-its-name.md), [revocation in clients](../bugs/clients-stayed-with-a-revoked-node.md) | Two small calls a second from each follower. Connections to a few servers while a peer is silent. One thread. Four small files read every 2.5 s. None was timed |

- **Nodes of `b2953162` and later must not be mixed, gateways included.** `Put` has `in_place`, the mutation `whole_millis` is gone, and a selection may name a qualifier in every family.
  The time's messages, the command to open, the question "who is active?" and its answer, reads and their cells, the catalog's replies and its followers' calls have new fields, and a server's calls have one more header.
- Storage has a new folder, `cold-starts/`.
- In an export, a timestamp that a server picked [ends in `s`](../bugs/copy-forgot-who-picked-a-timestamp.md), which an older `import` refuses. The client's `Cell` has a fifth component.

## The last fixes

They came after `d03a67b4`. No stored format and no message changed. A file node keeps one new file of hints, `relays`, which it can do without.

| fix | what it costs |
|---|---|
| [No expired cell is shown](../bugs/expired-cells-shown-while-time-is-unrecorded.md) | Tables with a limit on age are refused while the time cannot be recorded, [also on very slow disks](../bugs/slow-disks-stop-tables-with-an-age.md) |
| [A coordinator waits for its own machine's server](../bugs/coordinator-spoke-for-its-own-sleeping-server.md) | While that server is paused, tables with a limit on age may be refused for about 3 s longer |
| [Keys are read as they are printed](../bugs/pasted-key-named-another-shard.md) | **A script must now double a backslash** in a key or qualifier on the command line |
| [No write begins after its deadline](../bugs/write-begun-after-its-deadline.md) | Requests with under 2 ms left are refused |
| [A write asks after a jump of the wall clock](../bugs/woken-server-stamped-plain-tables-in-the-past.md) | One more reading of both clocks for each call that writes, and one round of witnesses after a jump |
| [A coordinator behind a slow link gives way](../bugs/coordinator-behind-a-slow-link-stayed.md) | A needless takeover is possible. With two machines and a round trip of just a second, [one wait got longer](../bugs/slow-link-keeps-shards-on-its-machine.md) |
| [An order gives up only silent nodes](../bugs/order-to-abandon-outlives-what-was-shown.md) | If another node then dies for good, `lost abandon` must be given again |
| HDFS: [set-back clocks](../bugs/hdfs-clock-set-back-lets-a-short-copy-count.md), [short copies](../bugs/hdfs-short-copy-replaced-a-longer-segment.md) and [kept room](../bugs/hdfs-kept-room-for-blocks-that-never-came.md) | A fence waits for both of two copies, and refuses a lone copy more often. More calls to the NameNode while a DataNode is away |
| [The manual's codes](../bugs/manual-took-callers-errors-for-refusals.md) | Only the gateway's own errors are certain. `UNKNOWN`, and an answer that is too large for the caller, leave a write in doubt |

## The whole round

`0c425d1a` and `c4aa0017` in turn, three times each, with the two commands above on a machine of 32 cores that ran nothing else. Only the fix for C93 came later.

| | `0c425d1a` | `c4aa0017` |
|---|---|---|
| only reads (C), a second | 23,547; 21,886; 21,221 | **9,676; 10,096; 13,513** |
| their p50, ms | 2.0; 2.4; 2.5 | 5.7; 5.6; 4.2 |
| their p99, ms | 11.1; 9.7; 10.2 | 17.6; 16.3; 11.8 |
| half updates (A), operations a second | 8,192; 11,892; 10,113 | **5,366; 6,555; 8,362** |
| inserts a second | 6,123; 8,218; 9,127 | 5,911; 9,108; 10,448 |
| blackout from detection, s | 0.38; 0.36; 0.29 | 0.41; 0.43; 0.40 |
| blackout from the fault, s | 2.14; 2.20; 2.10 | 2.22; 2.28; 2.24 |
| bystanders' p99 during the loss, ms | 98; 108; 64 | 115; 107; 136 |
| p99 after the loss, ms | 14; 14; 14 | 24; 40; 33 |

Reads are a little under half as fast, and a mixed load about two thirds. Inserts show no change. The blackout is up to a tenth of a second longer, and requests are slower in the seconds after it.

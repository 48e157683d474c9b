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

No difference shows. Those tables have no limit on age. Tables with one now wait for [witnesses](cluster-time.md): on a very busy machine, one thread got about 420 rows a second where it had 620.

- **The file service's format is now 2, and that on HDFS 3, so data of `6dd0d7a9` is refused.** The coordinator's snapshot and log, and the files of runs, changed.
- Nodes of the two commits must not be mixed: the catalog's votes, the time, the file nodes' calls and changes to rows have new fields.
- Refloat does not start on an HDFS whose leases expire within a year.
- A shard that was recovered on full disks, from a log larger than its heir's memory, [is read from that log](bug-recovery-waits-on-full-disks.md). With random keys a scan gave 4 MB in 72 s, and its flush kept out puts for 44 s.
- A gateway's increments and appends get whole milliseconds, and one caller gets three quarters of its memory.
- `import` refuses a last line with no newline.
- A new client waits a second if half of its coordinators are silent.

## The fixes after those

- **The file service's format is now 3, and that on HDFS 4, so data of format 2 (on HDFS, 3) is refused**, and there is no upgrade. Every stored cell's tag has [a new bit](bug-put-at-a-shown-timestamp-vanished.md), which older cells lack.
  The coordinator's log has [a new record](bug-damaged-file-is-given-up-whole.md).
  Both were at first made without raising the numbers: the samples of `StoredFormatsTest` had neither that bit nor any record with a tag from 100 on. Now they have both.

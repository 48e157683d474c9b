# Runs: a shard's half of splitting ahead

Replay costs time for each edit, so a blackout grows with the log. But the dead server had its edits grouped by shard
and sorted already. If it writes them out in that form as it goes, an heir can read them where they lie. So the live
table is now *sealed* into a *run*: the bytes of a sorted file, held in memory, for one stretch of counters. An heir
opens each inherited run with one read, and replays only the tail.

## Decided by reasoning; the alternatives were not built

**A seal has two halves.** A run leaves out versions that later edits hide, so it must wait until its last edit is
durable. 400 seals, one after another, would wait for 400 appends. `beginSeal` only freezes, and a server begins them
all before it finishes any. Seals never merge, so a large merge cannot delay one; `MemtableCompactor` merges behind, and also
seals any live table of 8 MB, whether or not the log is split ahead. That was 512 KB at first, which [cost the disks](steady-disk-bytes.md).

**A run's checkpoint is what replaying its edits would give.** A file carries the whole retry memory, and doing that
for 1,000 clients in 400 shards every second would dwarf the edits. Marking what had changed in the live memory would
put work under the write lock, and resend up to 512 bytes for a client's one new outcome. Instead a seal reads the
receipts of its own edits, and a merge takes the union of its inputs. That needs no new argument for exactly-once:
the heir knows what a replay would have told it. The price is about 40% of a seal's CPU.

Whole and partial checkpoints are never compared. Among files, a later one still knows all. Every run's is absorbed,
since a compaction's checkpoint may be later than some runs and earlier than others. For the same reason only the
recorded `flushed_through`, never a checkpoint, says which runs and edits to skip.

**A flush neither seals nor waits for a merge.** It marks where it ends, and reads runs and frozen tables as they are.
No later merge crosses that mark, so a recorded flush always ends where a run does.

Three traps came with inherited runs, and have tests. Their files go once they are flushed, so that flush must wait for
reads, as a compaction does; with two who wait, each must also wait for the other's reads. And since runs may lie
between two epochs' replayed edits, or spilled edits between two runs, neither a spill nor that flush may count
versions.

## Which runs to merge

    ./dev mvn -pl shard -am package -Dtest=TieringBenchmark

This is arithmetic on sizes: 400 shards, all sealed after each 8 MB of log, with runs half the size of their edits.
Each cell gives the writes of each edit, the runs of a shard (mean over time, and most), and the most MB written in one
round. Traffic is by Zipf's law. Uniform traffic gave the same, or at most 0.07 writes more, except for the binomial
rule with 6 runs (4.49 for 2 GB). Its worst rounds were larger for 2 GB: 186 MB with the chosen rule.

| rule | 256 MB of log | 2 GB of log |
|---|---|---|
| never merge | 1.00; 16.5, 32; 3 | 1.00; 128.5, 256; 3 |
| when the newer are as large, as for files | 4.00; 2.5, 5; 131 | 5.50; 4.0, 8; 1,027 |
| tiers of 4 | 3.00; 3.6, 7; 83 | 5.00; 6.0, 12; 1,363 |
| tiers of 8 | 2.00; 5.1, 10; 35 | 3.00; 8.5, 17; 291 |
| binomial, 6 runs | 2.72; 3.9, 6; 112 | 4.17; 4.8, 14; 586 |
| binomial, 10 runs | 1.96; 5.4, 10; 46 | 2.93; 7.2, 13; 259 |
| binomial, 7 to 12 by epoch | 1.90; 5.3, 12; 16 | 3.22; 6.8, 13; 126 |
| **binomial, 9 to 13 by epoch** | 1.86; 5.8, 13; 21 | 3.01; 7.7, 13; 174 |

The binomial rule merges only when a shard has too many runs, and then the newest that have been written equally
seldom. Differing limits keep shards from all merging in one round. We had hoped for ten runs and two writes at 2 GB,
and none of these rules comes near: ten runs and two writes last for 65 seals, and 2 GB is 256. Runs of 16 MB are left
alone, which bounds a merge but gives a shard with most of a log one more run for every 16 MB or more.

The arithmetic flatters. In one run of `./refloat drill steady` at `2385319`, the disks took 13.3 bytes for each client
byte, against 4.4 before splitting ahead. The table leaves out that `MemtableCompactor`
sealed a busy shard up to ten times between two rounds. [That has been mended](steady-disk-bytes.md), and the rule now also
leaves out a run that dwarfs the newer ones; the table is from before.

## What each stage costs

    ./dev mvn -pl shard -am package -Dtest=RunsBenchmark \
      -Dtest.jvm='-Xmx3g -Xms3g -XX:+UseCompactObjectHeaders -XX:TieredStopAtLevel=1'

Nanoseconds of one thread's CPU for each edit of 109 bytes, over 256 MB of log in 400 shards, warm-up included and the
collector left out. One client's batches overtake each other. We ran its method straight from `java`, with four
processors, beside other work (load average 25 to 100), so compare roughly. The first three rows are one run each, and
the last the range of three. The first compiler (C1) is all that a crowded local cluster uses.

| | write | seal | merge | flush | replay | C1: write | seal | merge | flush | replay |
|---|---|---|---|---|---|---|---|---|---|---|
| at first | 3,107 | 1,353 | 718 | 574 | 568 | 6,791 | 2,794 | 1,252 | 920 | 2,083 |
| filter of outcomes | 2,096 | 924 | 540 | 522 | 290 | 4,208 | 1,672 | 1,178 | 979 | 519 |
| native LZ4 | 2,219 | 634 | 359 | 353 | 370 | 4,105 | 1,068 | 452 | 476 | 502 |
| two lambdas fewer | 1,900-2,355 | 669-717 | 314-369 | 380-475 | 290-512 | 2,838-4,520 | 923-1,135 | 505-623 | 489-523 | 411-782 |

- **Retry memory was 77% of replay.** A number that came out of order was searched for among up to 256 packed
  outcomes. The old benchmark numbered its changes in order, and never saw it. A pack now gets a Bloom filter of 256
  bytes when its numbers first come out of order. Reading of small numbers was made quicker in the same step.
- **LZ4 in plain Java was half of a flush** under C1. The native library takes about 40 ms longer to load (90 and 103
  against 55). A killed process leaves its 150 KB in the temporary folder, until another starts an hour later. Where it
  cannot be loaded, Java's is used; that may compress differently, so a simulation's seed may run differently there.
- Under C1, making a lambda that captures something is a call into the JVM: 12% of replay. The gain from removing two
  is lost in the noise above.

At these rates 40 million edits replay in 16 to 31 CPU-seconds under C1, which is not yet well under the 30 that we
wanted. Sealing and merging cost about 1 µs an edit, or 1.6 under C1. The disk [costs a cluster more](steady-disk-bytes.md).
An edit of 203 bytes with a random value (`-Drefloat.rowBytes=156`) takes 169 in a run, as the
shard counts it; in the live table one of 200 took 286. One of 109 takes 74.

## Can the tests fail?

`ModelTest` now also seals, merges, and opens from runs and a tail, and passed at once. So seven bugs were planted.
With 40 seeds it caught three: a run's checkpoint ignored at an opening, or in a merge, and a merge across a flush.
Tests of their own caught three: versions counted in a spill, or in a flush, and a seal that does not wait for the log.
Ignoring an inherited run's range got through, just as a piece's had, and now has a test that catches it.

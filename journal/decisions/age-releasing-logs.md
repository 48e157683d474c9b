# Letting go of logs and split-ahead files

## The problem

An independent run on 30 machines found 42 GiB of log and 59 GiB of split-ahead files, kept for 21 GiB of unflushed edits. With
three copies that was 10 GiB of disk for each server, and nothing in the documents warned of it. `drill rack-loss --shape small`, which
builds up 3.2 GB of unflushed edits, filled a disk of 24 GB and could not finish.

## The causes

Our first guess was that deletion lagged. It does not: a file goes a second or two after the record that frees it. There were two other causes.

**The log was kept back to the oldest unflushed edit.** When shards flush in rotation, the average shard flushed half a log ago, so
about half of that log is dead. HBase has the same cost. But we do not need that log at all. Once the coordinator has recorded a
round's manifest, heirs read the runs and only the log's tail, and no code reads what lies before the tail.

**One needed run kept a whole round's file.** A round writes all shards' new runs into one file. Most of them are soon merged or
flushed, but a quiet shard's run stays until that shard flushes. So nearly everything that was ever split ahead stayed for as long as the log did.

## The options

We reproduced it in virtual time, with one server, 50 unevenly busy shards, incompressible rows of 500 bytes, and a log of 16 MB that lasts
for 128 rounds. `DiskUseTest` is that run with larger rows. The first column is the mean over three turns of the log, in one copy.

| | kept, for each unflushed byte | written by rounds, for each byte of values |
|---|---|---|
| before (the independent run had 4.8) | 4.33 | 3.10 |
| trim the log up to the recorded tail | 2.66 | 3.10 |
| and write the runs of the emptiest files again, when all files are over 3 times their needed runs | 2.56 | 3.13 |
| **the same at 2 times** | **1.93** | **3.51** |
| at 1.5 times | 1.47 | 4.84 |
| at 1.2 times | 1.23 | 9.12 |

Trimming is free. Writing runs again is what a log-structured file system's cleaner does, except that the runs are still in the server's
memory, so nothing is read. We chose 2 because the price rises steeply below it, and because it is a bound: without it the figure depends on
how often runs were merged. It costs 13% more bytes in rounds, and nothing while no run has been merged or flushed. A round writes about
16 MB again at most, and nothing on full disks.

An idle server used to notice flushed runs only at its next round, up to a minute later. It now makes a round as soon as a round's worth of log has been flushed, if that round adds under 1 MB.

## On real disks

`./refloat drill rack-loss --shape small --seed 1` on an eight-core machine, with `df` read every two seconds, one run each:

| | most disk in use | once the log was built |
|---|---|---|
| before | over 23.8 GB, which was all there was | the drill failed |
| after | 13.4 GB | 10.4 GB, of which 9.6 are three copies of the edits |

## What it gives up

Edits before the tail used to lie on six disks, three as log and three as runs, though nothing could have used the log's copies. Now they lie on three, like all other data.
The planted bug `trim-before-manifest` trims as soon as a round is written, and the simulation catches it.

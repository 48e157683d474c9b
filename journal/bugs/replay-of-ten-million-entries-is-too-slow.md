# The replay of ten million entries can take over 30 s

Id: K19. Status: open. The log is bounded, but a replay with no snapshot still misses the limit on a busy machine.

Found by: the developers, with `drill coordinator-restart`.

## What a user saw

A coordinator that must replay ten million entries with no snapshot has taken from 16 s to over 70 s, depending on the processors that it gets, where the brief allows 30 s. Meanwhile nothing is recovered.
That needs snapshots to have been off, failing or damaged for a hundred intervals in a row, since a restart from one takes a few seconds. Nothing is lost.
Keep a standby, which has read the log already; give coordinators processors of their own; and act on the alert `RefloatSnapshotsFailing`.

## What is known

| where | time |
|---|---|
| 32 quiet cores | 16.2 s |
| 32 busy cores | 32.1 s, and 31.9 s on HDFS |
| eight cores, on HDFS | 47.7 s |
| three cores of a busy machine, shared with the file service and 600 stand-in servers (this round, seed 449602485) | **not done after 70 s**, when the drill gave up |

The last run was not profiled. [An earlier profile](../decisions/coordinator-restart.md#replay-is-bound-by-cache-misses) put 82% of the time in applying changes, on one thread, and 2% in fetching the log.
The changes that it suggested were made then, and the figures above are from after them.

## Why it stayed open

A quicker replay would only move the limit. The fault is that nothing bounds the log: while snapshots fail, the coordinator warns and goes on.
It could refuse new operations then, but half of the entries are servers' flushes, and to refuse those would stop writes. We judged a slow restart to be the lesser harm.

We looked once more for a bound that does no harm, and found none. The likeliest cause of failing snapshots is full storage, and the cure for that is an operation, `table drop`, which must not be refused.
While storage takes no files, servers cannot flush either, so the log then grows by little more than operations and one record a second. To write snapshots as logs would pass the test below, but we know of no real fault that refuses files and takes logs of the same size.

## The bound

We built that after all (`SnapshotForm`), for the argument that it completes. A snapshot that storage refuses as a file is written as a log, and so needs nothing that the procedure log does not, except room.
On full disks it is not tried. But ten million entries are 1 GB, which needs more room than a snapshot. What is left is a bug in the code of snapshots, which the alert reports, and `--no-snapshots`.
Refusing records at some length would bound those too, but would turn a slow restart into an outage.

## The time

We kept the drill's log of 10,041,486 entries in a file, and replayed it in a bare JVM with a local coordinator's options and the optimising compiler, on three cores of a busy machine.

| | wall | the applying thread | collections |
|---|---|---|---|
| before | 29.5, 27.7 s | 23.4, 20.9 s | 6.2, 6.9 s |
| decoding, and the engine's own records, on a second thread | 24.0 s | 16.2 s | 7.1 s |
| and touching the shards of 128 changes before applying them | 20.0 s | 13.6 s | 5.5 s |

In proportion, the 16.2 s on a quiet machine become about 12. That was an estimate, and the drill has not borne it out.
The run of over 70 s had another cause too. A local cluster with more nodes than cores gives every node only the quick compiler.
What remains is cache misses in hash maps, and the collector, which takes about half of all processor time. Flat arrays in place of an object for each shard and file would cut both.

## The drill at version 8

Both runs had seed 1725383136 and the optimising compiler, which we got by `REFLOAT_JAVA_OPTS=-XX:ActiveProcessorCount=8`. The machine's other cores were full.

| commit | cores | replay | |
|---|---|---|---|
| `ba7c49dd` | 5 | **39.6 s** | 108 s of processor time |
| `1f0dc719` | 7 | **35.4 s** | 27 s on the applying thread, 51 s in the collector, 10 s in compilers, and 8 s on other threads |

The applying thread took twice what it did in the bare JVM, so more cores cannot help much. A third run, at `7d7a4d2d` with seed 985347240 on 24 cores of a nearly idle machine, took **22.9 s**, and 3.0 s from a snapshot. So much of the excess was the busy machine. The target of 15 s is missed, and an older build took 16.2 s on 32 cores.
The collector had eight threads on fewer cores, and a heap that began at 256 MB. We meant to time other settings on a copy of the cluster, but took that copy after the drill had trimmed the log.

## At version 10

We kept the drill's log again (seed 1725383136: 10,076,352 entries in 1.04 GB), and replayed it in a bare JVM on four cores, while the machine's load was near 200. Each row is one run.

| options | wall | the applying thread | pauses |
|---|---|---|---|
| a local coordinator's on under eight cores | 71 s | 44 s | 21 s |
| with the optimising compiler | 50 s | 23 s | 21 s |
| and objects promoted at their first collection | 48 s | 25 s | 17 s |
| or a young generation of 1 GB, under a profiler | 37 s | 26 s | 7 s |

The drill has eight nodes, so on seven cores its coordinator had only the quick compiler, and two threads for collecting. Coordinators now count as crowded only from two nodes for each core on. The cost is their compiler's work in such a cluster.
The large young generation was dropped again, since its pauses took 0.6 s each.

The applying thread spends 24% on fetching shards, 30% on replacing them and their indexes, and 18% on the list of garbage. Nothing small is left. What has not been tried is to leave the indexes out of a long replay and build them once at its end, or flat arrays.

## One slot for each shard

A shard now has one object that is its entry in the table of shards, in its table's order of versions and in its server's list (`ShardSlot`). Before, a change met four hash tables.
`ReplayBenchmark` replays ten million records of about the drill's mix, without the engine's own. These are seconds of processor time on the applying thread, on four cores of a busy machine.

| | first pair | second pair |
|---|---|---|
| before | 15.0 | 13.1 |
| with slots | 13.0, under a profiler | 11.3 |
| and touching each file before a compaction is applied (dropped) | | 11.8 |

So it gains 14%. Pauses took 6 to 9 s in every run, and an entry still allocates 1,130 bytes. The drill was not run again, and the target of 15 s is surely still missed.
The collector is now the larger cost, since a file is five objects. One array of bytes for all of a shard's files would be the next step.

## Fewer waits for memory

We loaded the drill's log (seed 1725383136: 10,079,111 entries in 1.03 GB) into three file nodes, and restarted a real coordinator on it many times, with the options that the drill gives it on seven cores.
Those seven were shared only with the file service, and the machine's others were busy. There were no stand-in servers, and the time runs from the launch until the coordinator is active. **The drill itself was not run to its end.**

| | seconds in each run | the applying thread | all threads |
|---|---|---|---|
| before | 25.8, 24.5, 24.8, 23.7 | 18.3 s on average | 66 s |
| the prefetch takes one step at a time, and fetches the files that a compaction, split or merge will look at | 23.6, 21.5 | 16.2 | 64 |
| or: less is allocated (845 bytes an entry in a first form of this, from 1,100), and garbage is named by the change's own strings | 22.7, 24.3 | 16.9 | 60 |
| **both** | 21.7, 17.3, 19.6 | 14.4 | 53 |
| and shared objects for a shard's server and goal, and no comparison of ranges (dropped) | **47.8**, 19.1, 17.4 | | |

The two rows with one change ran without the start-up cache, as did one run with both, which took 21.7 s. Each gives about half of the gain, which is little more than the noise.
One more run with both took **51.5 s** under a profiler. We did not find the cause of either slow run: the same work took nearly twice the processor time. So the limit of 30 s still has little slack, and the bug stays open.

**The limit.** The applying thread must meet at least one cold shard for each entry, which at 0.1 µs is 1 s, and the log can be read in about as long. Decoding takes 7 s on its own thread, so that is the floor of this design.

**What stands in the way.** Pauses take 6 s, since each report of a file leaves ten objects that outlive a collection. Of the applying thread, a quarter is the prefetch, a fifth is reports of files, and a seventh is splits and merges, much of it in the tree of keys.
It also waits a tenth of its time for the next stretch to be read and its first entry decoded. One array of bytes for a shard's files would halve the objects, but every reader of a shard's files would then pay for decoding them.

From a snapshot the same coordinator was active after 3.9 and 3.8 s, against 4.3 and 3.9 before, so the drill's 3 s are missed too. That is 0.6 s for the JVM, 2 s to load the snapshot and 1 s to take over. No part of the loading is over a fifth of it.

## Test

`SnapshotsTest.whatARestartMustReplayIsBoundedEvenWhileSnapshotsFail` was this bug's expected failure, and passes unchanged.
Only the drill tests the time, and it is too long for CI. `ReplayWorkTest` is the expected failure, and counts the bytes that a replay allocates in place of its time. The run of 50 s allocated about 1,000 for each entry, so it allows 600. A report of a file takes about 1,300. That is only a proxy, so a pass would still need the drill.

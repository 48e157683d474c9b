# Coordinator: how long a restart takes

The targets, with 10 million entries, 10,000 live procedures and 240,000 shards: a new operation completes within 3 s of
the launch, or 15 s with no snapshot, and within 3 s of a silent loss. `./refloat drill coordinator-restart` measures them.

## The drill

The coordinators and the file service are real processes. The 600 servers are stand-ins in the drill's process: each has a
port and speaks the real protocol, but holds no data. They share one search for the active coordinator, so a restarting one
is spared the `Locate` calls of 599 more servers.

Most of the log is written by the real `Coordinator` inside the drill, whose calls skip the sockets. About half of the
entries come from moves, splits and merges, and half from flushes and compactions. They are spread evenly over all shards,
which is the worst case for the processor's caches. I expected the writing to take two minutes. It took nine, at a load
average over 100 on 32 cores: about 20,000 entries a second, 560 MB in all.

Both timed restarts follow a SIGKILL. The one from a snapshot has some 75,000 entries after it, most of the way to the next.

## Found: a large create deposed the coordinator, again and again

The core wrote the log's heartbeats itself, and a standby takes over after 1.5 s without one. Creating 240,000 shards is
one turn of 2.3 s of processor time. The successor had to place the same shards in its own first turn, and was deposed too:
three takeovers in 16 s in the first full run. The drill now reports that as a violation.

| option | |
|---|---|
| Add and place the shards in slices (not built) | A table's ranges would no longer tile it at every record, and a drop would need the same again |
| Wait longer before a takeover (not built) | Every silent loss would pay for it |
| **A second thread writes heartbeats during a long turn** | Covers every long turn. A core that really hangs is now replaced after 20 s rather than 1.5 s; a dead, frozen or cut-off process is replaced as before |

The core still does nothing else during such a turn, recovery included.

## Replay is bound by cache misses

Reading the 10,042,046 entries in a bare JVM, four variants at once, while the load average went from 80 to 280. The wall
times say more about the machine than about the code, and the processor times are inflated by it too.

| variant | wall | the reading thread | all threads | collections |
|---|---|---|---|---|
| huge pages | 106 s | 39 s | 85 s | 14.7 s |
| and a heap that starts at 2 GB | 103 s | 38 s | 90 s | 13.5 s |
| and 1 GB of young generation, and a flush not visiting the shard's other files | 88 s | 36 s | 65 s | 5.2 s |

In that run the drill itself failed: its coordinator had not finished the log after 70 s.

My guesses were the single read in flight and the small first heap, and both were wrong: fetching the log is 2% of the
thread's samples, decoding 8%, and the heap's first size made no difference. Applying changes is 82%, nearly all of it in
the first touch of an object. The large young generation was not kept: its pauses averaged over half a second.

So the changes touch fewer objects. They came from the profile, and have not been timed one by one.

- A flush does not visit the shard's other files, nor recount its table's shards by server.
- A file that spans its shard is logged without keys, so replay compares none, and the record is shorter.
- A snapshot lists shards by key rather than by version, so that building the table's tree only walks its right edge.

Not built: decoding on a second thread (at most the 8%), and touching the shards of a whole batch first so that their
misses overlap, which is what I would try next.

## Where it stands: two of the three targets are missed on a busy machine

`./refloat drill coordinator-restart`, after these changes, on 32 cores shared with builds and other clusters. In brackets
is the coordinator's processor time on all threads. Every check of the state passed, and the create deposed nobody.

| entries written and read | load average | no snapshot (15 s) | from a snapshot (3 s) | takeover (3 s) |
|---|---|---|---|---|
| 10,041,559, seed 449602485 | 35-60 | **32.1 s** (66 s): over the brief's 30 s, so the drill failed | 4.9 s (16 s) | 2.5 s (5.6 s) |
| 627,397, `--entries 600000` | 55 | 4.7 s (15 s) | 5.2 s (16 s) | 2.9 s (5.2 s) |

Writing the 10 million took under five minutes this time. The 4.9 s are 0.7 to start the JVM, 2.5 to load the snapshot, 0.6
for the entries after it, 1.0 to fence the log and resume, and 0.2 for the operation. A first heap of 1 GB took some 15% off
loading the snapshot in two noisy pairs of runs, and huge pages nothing; neither was adopted.

On a quiet machine (seed 1562898895, 10,042,044 entries) the three took **16.2 s** (35 s), 2.7 s (11 s) and 2.1 s (3.3 s):
only the full replay still misses its target. See [the benchmarks](../runs/earlier-benchmarks.md#coordinator-restart).

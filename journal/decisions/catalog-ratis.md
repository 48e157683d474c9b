# How the catalog uses Apache Ratis

Ratis does elections, the log, commitment and changes of members. We read its source (3.3.0) before
building on it, and four things are ours. The faults named below were found by that reading; we did
not reproduce them, and did not measure Ratis's own versions against ours.

**Reads.** Ratis's linearizable read skips its round of heartbeats whenever the commit index has been
confirmed once before (`ReadIndexHeartbeats`). A leader that was deposed during a pause would answer
from stale state. Logging an empty entry for each batch of reads would be right, but puts a sync on
the read path, and a lease trusts clocks. Instead the leader asks a majority for their terms, once for
each batch of reads (`Leadership.confirm`).

**Transport.** Ratis's calls go over our `Network`. Its gRPC transport needs a second port, a second,
shaded gRPC stack and a second TLS set-up, and ends the JVM if its port is taken. Ours also lets a test
cut single calls, and lets a follower take votes and appends in turn; Ratis checks the term and appends
in two steps. The sender (`FollowerAppender`) is ours too. It sends one batch at a time, and asks a slow
follower for its term so that a slow sync is not taken for a lost majority. It falls silent if the
leader's own disk makes no progress for 3 s, since Ratis would lead for ever and commit nothing; or
[sooner, if a follower outpaces it](liveness-one-link-at-a-time.md).

**Snapshots.** Ratis takes them on the thread that applies the log. Ours freezes the map, which copies
nothing, and another thread reads it out a thousand names at a time; a value is set aside only if it
changes before it is read (`FreezableMap`). Every block has a checksum, and the last counts them.

**Catching up.** Ratis does not sync a snapshot that it installs, and then purges the log. A member that
the log has left behind instead copies the leader's files, by the code that rejoining needs anyway.

Timeouts are 250-450 ms, and [longer while members are slow](catalog-elections.md). A client does not wait for one of its own: after 50 ms, or four times as long as its calls usually take, it asks every member
who leads, and sends the call again as soon as the answer changes ([held calls](catalog-among-600.md) keep that cheap). Whenever Ratis stops, for whatever
reason, the member rejoins and starts it again.

Liveness is counted in the leader's ticks, not in time, and only a change of mind is logged. A new or
paused leader therefore starts from what was last believed, and gives every node its full 2 s.

## Figures

`./refloat bench catalog` commits 2 million files to three member processes with 2 GB heaps, and then
times the rest. Its first full run was on 32 cores at a load average of 140-200, so it shows that
the catalog works at that size, and little about speed. **It missed the 10 s for a restart.**

| | |
|---|---|
| all members killed, until the next commit | 33.8 s |
| a wiped member, until it has joined | 18.0 s |
| a leader frozen, until the next commit | 0.93, 0.59, 3.85, 0.85, 0.83 s |
| one write, p50 and p99 | 15 and 38 ms |
| one read, p50 and p99 | 3.6 and 19 ms |
| 256 writers | 2,519 a second; the longest took 3.0 s |
| names lost or changed | none |

One leader held for the first six minutes of the filling. The term then rose to 12, while the heap
grew and collections took 0.5-0.7 s. The 3.85 s was not explained.

We had guessed that one thread could load the snapshot (about 230 MB; 530 MB of heap). A profile of
loading alone showed the time going to the index of ids and to the collector. Blocks are now parsed on
all processors first, and the two indexes are built afterwards, side by side. Old and new, run at the
same time at a load average of about 100:

| loading 2 million files | wall | CPU | collector's pauses |
|---|---|---|---|
| one thread | 17.9 s | 18.7 s | 4.9 s |
| in parallel | 10.2 s | 12.3 s | 2.7 s |

A member that is only a little behind now also keeps its own snapshot rather than copying another's.
After these two changes, and on a quiet machine, the restart took 6.0 and 6.1 s
([benchmarks](../runs/earlier-benchmarks.md)).

By hand, on a local cluster: a leader frozen for 67 s followed again within 3 s of waking.

## A deposed leader that held its own lock for five seconds

On the quiet machine, five of ten frozen leaders took 4.8-5.1 s to replace, and the rest about 0.6 s.
Our first guess was that the leader before was loading its snapshot again, since a wiped member takes
just as long. It was wrong. Thread dumps taken during the wait showed the woken leader stepping down
under the server's lock, where Ratis waits up to 5 s for the senders to end, and a `FollowerAppender` waiting
for that lock to report the higher term that it had been told. Ratis then logs "Failed to step down".
Until then the member neither votes nor follows, so with the next leader frozen there was no majority.

The sender's thread no longer takes that lock. It queues the news directly, and after a failed batch
lets another thread wait for the lock. The race did not show in five changes of leader on a busy
machine with 1,000 files, so `FollowerAppenderTest` does not wait for it: it holds the lock itself, and
demands that the sender go on or end. The full benchmark has not been run again.

## A leader that stopped on a full disk

In 27 full disks of the chaos drill, one member's process ended and had to be started again. We took it for a missing
feature, but a member already rejoins after a failed write. Filling the disks of three real members in turn, under
writes, killed 2 of the first 12 leaders and showed why. Ratis closes its log when a write fails, its committing thread
may then find the log closed and throw, and an exception that nobody catches ends a node's process, by design.

Ratis's threads now run in a group of their own (`RatisThreads`), where such a death fails that run of Ratis. The
member then rejoins as after any failure: with backoff, and through the [check for an old disk](catalog-old-disks.md).
With that, 115 full disks (108 of them a leader's) ended no process, though the thread died 43 times. The script was a
throwaway; `CatalogGroupTest` checks the rejoining.

That check was too much to ask. It needs three of the other four members, so with two cut off, a disk that had been full for
8 s left three sound members without a leader for over 70 s; chaos found it at `661d174`. But a process that has not restarted
knows what it has promised (`VoteHighWatermark`): its term, and how far its log was synced. If too few answer and the disk still has
all that, the member writes its term again and starts. The census still comes first, since only that replaces files that
look sound and yet make Ratis fail.

An `Error` still ends the process. The chaos drill used to excuse an exit after a full disk, and now reports it.

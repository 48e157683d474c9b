# A log that killed every heir: replay within its memory

**Problem.** An independent review wrote 256 tiny cells at a time to one row, until the log held 59 MB, and killed the owner. Each heir, with a heap of 1 GB,
ran out of memory while it replayed. So did each one after a restart, and every table stayed offline.

**Cause.** Replay counted a cell as its bytes plus 8. But the sort made two objects for every cell of one row and kept four more arrays, which is about 135 bytes for a
cell of 7. It also looked at its memory only between buffers, and one buffer could hold two million cells. We then read the whole path for other things that nobody counted.

| what took memory | how it is bounded now |
|---|---|
| Sorting the cells of one row | At most 1,024 are decoded at once. Sorted parts are merged in scratch that the radix sort has anyway |
| The sort's arrays | They are counted, at 40 bytes a cell, and checked after every edit. A table is sorted early when that makes room, and spilled only if it does not |
| A large buffer of edits | It is copied out in pieces, so that spilling a table really frees it |
| Receipts, which were decoded for a whole buffer | They are noted after every 256 KB of log |
| Gathered edits, which were written off when a replay began but stayed referenced | Each group is released as the replay takes it |
| The indexes of inherited runs, all read at once | They are read ahead only if there is room, and kept at hand only up to half of the replay's memory |
| Dedup tables, and the buffers of a heavy shard | They are reserved in the server's `MemoryBudget`. A shard that needs under 512 KB reserves nothing, so it never queues behind a heavy one |
| A splitter's cache, which had a fifth of the heap whatever else went on | It has a twentieth, and borrows what the memory tables leave unused. A stretch that is being read counts twice |

The sorts are paid for from the replay's share of the memory tables and not from the budget, because that is where the sorted table stays.

`ReplayMemoryTest` replays in a JVM of its own with a small heap. Counting bytes in the test would only have repeated the code's own mistakes.

## What we measured

The review's three cases (59 MB with the coordinators down, 59 MB with splitting ahead off, and 234 MB at a heap of 4 GB) now lose no heir.
We then killed a server with a heap of 4 GB beside two heirs with 256 MB each, on an eight-core machine, and read a sample of the rows back. One run each:

| the dead server's log | until every shard serves |
|---|---|
| 60 MB of tiny cells in one row | 2.5 s |
| 600 MB of 10 MB values in 16 shards, unsplit | 8.6 s |
| the same, split ahead | 3.9 s |
| 600 MB of 4 KB keys with 16 KB qualifiers in 64 shards, split ahead | 0.6 s |
| 20,000 clients on each of 64 shards | 2.2 s |
| 400 MB of small rows in 400 shards, unsplit | 25 s |

No heir died, and no row was wrong. A case with 12,000 clients did not kill the old code either, so the bound on dedup tables rests on reading and on a unit test.
An heir does need room for a few copies of the largest value: a heap of 64 MB dies of a 10 MB value. That is what [quarantine](recovery-quarantine.md) is for.

## Fitting is not enough: it must also be quick

The last case in the table first took over 120 s. (The old code needed 93 s for it, on three cores.) The heirs had room for a quarter of their edits, so every shard lacked some,
and each fetched its own. That reads the whole log once for every shard, unless several happen to go in step.

Our first guess was that this was the whole cause, and we added further passes, each for as many whole shards as fit. It still took over 120 s.
The larger cause was that a splitter kept each stretch for 500 ms, in case another heir wanted it. A cache with room for one stretch thus read two a second.
A stretch is now kept only as long as it would take to read the cache full, and 500 ms at most. In virtual time, with 120 shards:

| | times the log was read | seconds |
|---|---|---|
| the old code | 12 | 33 |
| stretches kept briefly, no passes | 37 | 4.5 |
| **stretches kept briefly, with passes** | 13 | 1.5 |

With real processes, where reading is cheap beside flushing, the passes gained less: 25 s against 31 s, in one run each.

## A tail of over 4,096 segments

A writer that keeps leaving slow disks makes many small segments. A splitter refused a 4,097th stretch, also to its own heir, and kept emptied ones for 15 s. So such a tail
failed on every heir, as the review had suspected and a test then showed. The splitter now drops its oldest stretches, and refuses only when 4,096 are *waiting* to be read.

## The rules in brief

An heir reads a tail of up to 128 KB itself. For a longer one, some survivors act as *splitters*: each reads a stretch of the log once, and hands every heir the edits of all its shards in one call. A stretch with over 24 MB of edits is read and handed out in pieces.
Splitters write nothing, and are only caches. An heir leaves one whose peers, or its own reading of the log, would be far quicker.

A replay always fits the heir's memory. If the edits do not fit at once, it makes further passes, each for as many whole shards as fit. A heavy shard fetches its own edits as it goes, and holds up no quiet one.
If that would take over three passes, the heir first writes what it lacks to files in its own folder of `ahead/`, in order of shard, and the passes read those. It deletes them afterwards, and does without them if storage is short of room or fails.
What still does not fit goes into sorted files, or on full disks is left in the log and read from there. A shard that lacks any part of its history does not open.

# The pause of a move, split or merge

**Problem.** Keys may pause for at most 100 ms at p99. Twenty of each had seemed to meet that. A hundred **do not**:

    ./refloat drill pauses --seed 1

| at `48404b2`, ms | move | split | merge | no operation |
|---|---|---|---|---|
| median | 51 | 46 | 55 | 7 |
| p99 | **121** | **109** | **118** | 19 |

The eight longest all fell in the first 13 s of operations, while 31 fresh JVMs kept the machine 85% busy.

## Where it goes

Temporary log lines gave these medians for each step, in ms:

| step | first 60 operations | last 60 |
|---|---|---|
| stop writes, and wait for the last to be durable | 3 | 1 |
| create the last file's copies | 7 | 3 |
| write and sync them | 6 | 3 |
| commit the file in the catalog | 16 | 7 |
| record the file | 13 | 5 |
| answer the close; record it and the assignment; send the open | 17 | 7 |
| look the files up, and read their ends | 18 | 7 |
| the client's last waiting request is answered | 13 | 7 |
| the pause | 89 | 42 |

No step stands out. It is a chain of five syncs and a dozen calls, each twice as slow while the code is cold.

## Tried

- A flush looked up and read back the file that it had just written. It now takes the footer from the writer and the
  locator from the commit.
- Opening read the footer, and then the checkpoint; the first get read the top index, a filter and an index. One read of the
  file's last 16 KB now brings them all when they fit (`CachedFileTail`). Tests count the reads saved. No run shows a
  shorter pause for either: the spread between runs is larger than a few calls.
- Only the quick compiler (`--each 20 --jvm-option=-XX:TieredStopAtLevel=1`): longest 118, 103 and 141 ms. No gain.
- Compiling after 16 calls rather than 200 (`-XX:Tier3InvocationThreshold=16` and its kin): 210, 111 and 124 ms. Worse.

## Reasoned, not built

- A spare segment for the last file, its locator in the open, and its report in the answer to the close would save about
  7, 8 and 13 ms when cold. That would only just meet the target.
- Real slack needs no last file at all. The few edits since the first flush could travel in the answer to the close, and stay
  in the shard's record until the next flush. That removes about half of the chain, and adds a kind of content to the state.

## Handing over the last edits

The aim then became 50 ms, and we built the last of those ideas.

From its flush on, a shard keeps a copy of up to 128 KB of edits. When it is told to close it stops answering, and reports those edits. One record stores them, closes the shard and assigns it, or its children.
Meanwhile the next server reads the ends of the files. So keys wait for one sync, where they waited for five.

It needed no new kind of content. The edits become a dead log with one entry, which lies in place of its span's locator. Splits, merges, second deaths and replay already knew what to do with a dead log.

| `drill pauses`, 32 idle cores, three runs each in turn, ms | move | split | merge | no operation |
|---|---|---|---|---|
| median, with a last flush | 35 to 37 | 34 to 36 | 38 to 41 | 10 to 11 |
| **median, with a handover** | 17 to 18 | 16 to 18 | 17 to 18 | 11 to 12 |
| p99, with a last flush | 317, 261, 210 | 78, 64, 69 | 76, 82, 86 | 34, 33, 30 |
| **p99, with a handover** | 144, 146, 133 | 47, 51, 34 | 38, 44, 32 | 45, 31, 44 |

Both sides were one build, with the handover and its reading ahead switched off in one. The median is now 6 ms above the measurement's own floor. A sync and four calls account for most of that.

**Moves miss the aim.** Their median is no worse than a split's, and the drill does them first, so we suspect code that runs for the first time. The drill does not say which operations were slowest.
On three starved cores the first three moves took 727, 481 and 354 ms, and later ones about 200. The rehearsal and the start-up cache's training now include all three operations. That has not been timed.

**What it costs.** The state holds the edits until the next owner flushes, about 5 s later. Past 16 MB in all, after a takeover, or with too many edits, a shard is flushed as before.
A shard that has handed over answers no reads while its coordinator is away, where one that was flushing did. Each handover uses up an incarnation's number.

**An objection that was wrong.** We had thought that a report whose answer is lost could not be told from that of an evicted server. But a living server's epoch ends only by its own word, so the coordinator can say yes to any epoch that is over, if the server lives.

**Tests.** `HandoverTest` makes each file take 300 ms. Keys paused for 310 ms until the handover worked. It also cuts all power while only the coordinator has the edits.
Sixty seeds of the main simulation made 1,364 handovers. The planted bug `reads-after-handover` was caught by one seed of 50.

## How long an operation waits

`table flush` and `table compact` take a few shards at a time, and do not hold up splits and moves. An alter or a drop waits for them, and later operations wait behind that.

An operation that has waited a minute for the flush of an offline shard is rolled back. So is one that has waited a minute on full disks, if another operation is queued.
A restore, range delete or bulk load is rolled back once it has kept shards closed for 45 s. Time without a coordinator does not count.
Past its commit, an operation waits for its shards to serve. If servers live and yet one cannot be opened within 20 s, it ends and says so in its description, and the cluster goes on trying.

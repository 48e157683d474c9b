# Files reach the catalog's log in batches

## The problem

Every commit, deletion and move of a file was a command of Raft, and a fence's commands waited in the same line. A study at `421a3865` timed a fence's mark on eight busy cores: 4 ms at rest, and 52 ms (p99 152) while 256 callers committed 4,700 files a second.
With 64 files in each call it was 28,000 a second, but 154 ms (p99 426), since nothing bounded what was in flight. The coordinator deleted with two calls a file. And all members wrote a snapshot at the same moment, after every 100,000 changes, however large it was.

## What was built

- The leader gathers those three kinds of command, up to 512 to a batch, and has **one batch in Raft at a time** (`FileBatches`). A lone commit waits for nothing, and a mark finds at most one batch ahead of it.
- `SharedStorage.deleteAll` takes two calls for 1,024 files.
- A member writes a snapshot after changes worth a 16th of its names, and then in its turn by the wall clock (`SnapshotSchedule`).

| option | verdict |
|---|---|
| A fixed pause between batches | Not built. It would slow a lone commit. The pause is in proportion to the last batch's calls |
| Batches made by the servers | Not built. Each of 600 has few commits at a time, and nothing would bound their sum |
| The leader grants turns for snapshots | Not built. It needs messages and time-outs, and clocks that disagree only cost what every snapshot cost before |

## What it gave

Three real members, 2 million files, and 1,200 callers that each commit one file after another, on eight cores that builds were also using. Each row is the second burst of 60,000 in one run. The marks come from the callers' process, so some of their wait is in it.

| | files a second | a mark: median, p99 | the leader's processor time for a file |
|---|---|---|---|
| a command for each file (`6decae1f`) | 8,200 | 112, 258 ms | 296 µs, with a survey and a snapshot going on |
| batches of 512, one at a time (`6f2948e9`) | 14,600 | 27, 83 ms | 113 µs |
| at most 64 calls in a batch, 50 µs apart each, and no thread for a call | 11,600 | 5.8, 45 ms | 174 µs, with a snapshot going on |
| the same with 8 million files | 9,800 | 6.9, 54 ms | 162 µs |
| nothing committed | | 4.1, 11 ms | |

**We had guessed that one batch in flight was all the pacing needed.** It keeps Raft's line short. But 512 callers were answered at once and called again at once, and a mark waited behind them on the network's threads. So the line is now kept in `FileBatches`, for a fifth of the rate.

Eight lanes of single deletions made 760 a second, and `deleteAll` 25,000.

**The target of 20 ms is met by the median and missed by the p99.** What is left is about one pause of the collector, whose median was 41 ms at 8 million files. With `-XX:MaxGCPauseMillis=10` and 400,000 files the median pause fell from 33 to 12 ms,
but the p99 of four bursts was 100, 34, 29 and 27 ms against 22, 35, 30 and 42, and collecting took twice the processor time. So that was left as it is.

**Logs have no Raft group of their own.** A mark's median during the burst is within 3 ms of that at rest, so it does not wait behind files in the log. A second group in the same process would have the same pauses.

The turns for snapshots have a unit test, and their gain was not measured.

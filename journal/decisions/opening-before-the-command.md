# Loading an orphan before its command

## The problem

A lost rack is suspected after some 70 ms, and its heirs have their commands after 0.3 s at best. In between they only fetched bytes.
In the best run of `twentieth` with a hundred clients at `421a3865`, the commands came 0.33 to 0.56 s after the fault, the heirs had the logs at 0.41 to 0.88, and had opened at 0.46 to 1.38.
So the heirs did their computing just when the clients' backlog arrived. And each request that found its shard still opening was held, tried again by itself and answered in a part of its own.

## Where an heir's time goes

async-profiler sampled all nodes of `rack-loss --shape eightieth --log-mb 64 --writes-per-s 2500 --clients 20` on four busy cores, with no rehearsal. These are milliseconds of processor time for each of 233 orphans, from samples of 4 ms, so take them roughly.

| on the heirs' virtual threads | ms |
|---|---|
| opening the runs: finishing their reads, unpacking indexes, absorbing their dedup tables | 0.7 |
| beginning those reads, and the manifest | 0.3 |
| replaying the tail | 0.15 |
| the rest of `Shard.open` | under 0.1 |
| first reads that waited for storage | 1.0 |
| all that those threads did, with relays' pings and the scheduler | 6.6, of which 2.5 in the interpreter |

We had expected the replay to matter. It is a tenth of an opening, and the runs are most of it. But next to nothing of an opening needs the shard's new epoch.

## What we built

The heir runs the ordinary opening as soon as it has both a draft and the sealed part of the owner's log. `Shard.open` asks for its epoch and host only when it has read all of the past, or must write, and the thread waits there (`PendingOpen`).
A command whose files, bequest, manifest and stretches of log are the very same lets it go on. Any other command, or two seconds with none, cancels it, and the shard is opened afresh.
Nothing is served or written before the command, and equal sources are immutable and so give an equal shard. So the fence's argument is untouched.

Early opens leave half of the threads and turns to real ones, and need sixteen times their bytes free. One that finds no room stops once it has its edits, and goes on after the command.

| after the command, for a shard with a file, a run and a tail | reads of storage or calls to a splitter | runs opened and edits replayed |
|---|---|---|
| no preparation | 4, in two round trips | all |
| reading ahead, with `PreparedEdits` | 0 | all |
| **loading early** | 0 | **none** |

`EarlyOpensTest` asserts the last row's reads, and that edits which follow the seal, or a draft with other files, lead to a fresh opening.

**Real processes on four busy cores show no gain.** These are three losses each of `rack-loss --shape tiny --data-mb 20 --log-mb 8 --writes-per-s 300 --clients 10`, on a machine with a load of 60, in seconds from the fault. The second build has other changes too.

| | last command | last heir has the log | has opened | last shard is back |
|---|---|---|---|---|
| `4aec7cd4` | 0.29, 0.23, 0.22 | 0.31, 0.40, 0.30 | 0.38, 0.41, 0.32 | 0.51, 0.49, 0.44 |
| loading early | 0.33, 0.23, 0.23 | 0.42, 0.29, 0.29 | 0.46, 0.31, 0.29 | 0.67, 0.41, 0.45 |

On those cores the seal itself ended only 0.18 to 0.38 s after the fault, and a tail of 200 KB took over 0.1 s more to reach its heirs, so nothing was ready before the command.
The gain needs a seal that is well ahead of the verdict, as it is in virtual time (`RackBlackoutTest`). The way from the seal to the heir is now the step to follow.

## Options

| option | verdict |
|---|---|
| Keep `PreparedEdits`, which fetched the tail early and kept the answer aside | [It had shown no clear gain](recovery-before-the-command.md#the-edits-waited-at-the-splitter), and the profile says why: it moved a wait and no work. Deleted, since the early opening fetches the same edits by the ordinary code. |
| Only unpack the runs early, each by itself | It needs no sealed log and no matching. But it is a third cache beside the opening, and leaves the dedup tables and a thread's start for each shard in the blackout. |
| Draft the epochs too | The shard could then be whole before the command. But an epoch must never be used twice, so each draft would have to be recorded. |
| Replay only what follows the seal, if the log has grown | A writer that went on is alive, and is seldom evicted then. Not worth a second way to replay. |

## What we got wrong

- Storage in memory did not prepare fences. So neither the main seeds nor [the rehearsal](recovery-rehearsal.md) had ever run the code that fetched edits early, and would not have run this. It now does in the rehearsal and in half of the seeds. The rehearsal [still did not run it](cold-heirs.md) until much later. The others stand for HDFS, which cannot.
- If a command overtook the preparation while that was reading the manifest, the preparation found no outlines and read every file by name. That is the usual order for a killed server. `FirstReadsTest` has the case.

## What is left

A shard whose owner has logged nothing since its checkpoint gets no sealed log, and is only read ahead. One with an earlier bequest was too, [until drafts described those logs](after-the-opens.md).

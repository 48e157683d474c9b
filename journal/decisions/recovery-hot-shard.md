# One shard that holds most of a log

**Problem.** It must not set the blackout, and quiet shards must not wait behind it. The second holds. The first holds
when the log is split ahead, and **not when it is unsplit**.

    ./refloat drill rack-loss --seed 1 --hot-shard-percent 80 --warm-up 6s --observe 4s --shape S [--unsplit]

One run each, in seconds from detection:

| shape, log of a server | | hot shards | last quiet shard |
|---|---|---|---|
| `small`, 256 MB | split ahead | 0.43 | 0.41 |
| `small`, 256 MB | unsplit | 2.29 | 1.88 |
| `twentieth --log-mb 256` | split ahead | 0.72 | 0.78 |
| `twentieth`, 2 GB | unsplit | **20.9** | 4.5 |

With the whole 2 GB, split ahead, it has not been run. The last run was stopped by our limit of 300 s before it had a
verdict, since filling one shard is slow. Its times are those at which the servers began to serve, from temporary log
lines, and leave out the client.

With the shipped thresholds a shard is flushed at 64 MB and refuses writes at 256 MB. So `small`'s hot shard (205 MB) is
about the worst that can happen, and `twentieth`'s (1.7 GB) needs flushes to be held back.

## What we built

An heir with a heap of 1 GB must write 1.7 GB to files before it serves. Fetching, indexing, sorting and writing were one
thread. Now `WalTailReader` fetches ahead, and `WalReplay` cuts its memory into four tables, which `Spills` sorts and writes side
by side. That gave about 35 files, at 1.4 s each. We did not time the single thread; four times as long would be about the
60 s that may never be passed. The heap was nearly full at times, and held.

More threads would mean more and smaller files, and a shard with 64 refuses writes until it is compacted.

A third of a spill's time is the cache miss on each cell. Touching 32 cells ahead gained nothing in one process (1,055
against 1,005 ns an edit), and was not kept.

## Reasoned, not built

- Begin a heavy shard's replay while the gathering goes on. That would save most of the 0.4 s at `small`.
- Have the splitters write a heavy shard's groups as runs, which its heir reads where they lie. Only that takes the
  bytes off one server's network. It needs a new rule for deleting files.

# A wholly unsplit log

**Problem.** `./refloat drill rack-loss --seed 1 --shape twentieth --unsplit` (4.5 GB, 40 million edits) took 10.9 s from
detection, and the target is 5. It now takes **7.7 s, which is still a miss**. Every figure here is one run, with no
violation, on 32 virtual cores that other work left mostly alone. The client changed between the runs too.

| after | `--log-mb` | from detection, s | split, open, client | bystander p99, s | survivors' CPU, s |
|---|---|---|---|---|---|
| [design B as first built](recovery-heirs.md) | 2048 | 10.9 | 5.8, 1.8, 2.8 | 4.6 | 348 |
| cheaper replay, no needless flushes (`6ce1306`) | 512 | 3.6; profiled 4.1 | 2.2, 0.1, 1.3 | 2.0 | 119; 136 |
| fewer copies, larger regions (`aa73627`), profiled | 512 | 3.4 | 2.1, 0.1, 1.1 | 2.0 | 100 |
| the same, profiled, with an incomplete start-up cache | 2048 | **12.1** | 6.3, 1.1, 4.6 | 9.3 | 267 |
| touched heaps, and a quicker client (`48404b2`), profiled | 2048 | **7.7** | 5.8, 1.1, 0.7 | 0.8 | 170 |

The profiles are async-profiler's (`event=itimer`), of every process, cut to the seconds after detection.

## What we changed

**Replay.** A crowded local cluster runs only the quick compiler, which allocates every small object.

- Nearly every outcome in a log is one that its client later says it has finished with. `History.addAll` goes through a
  batch backwards, and remembers only the rest. Seals use it too.
- The first eight bytes of each row are taken as the edit is indexed. They serve for the check of the range and for a
  radix sort, so that only ties touch an edit again.
- The scanner allocates nothing for an edit.

In one process, on a busy machine, 28 shards of 50,000 edits went from 530-570 to 210-330 ns an edit, and from 607 to 174
bytes of garbage. That was a throw-away harness; `ShardBenchmark` measures the like.

**Flushes in mid-recovery.** Memory that a recovery had only set aside counted towards the flush threshold, and the wait
before flushing a bequest ran from the command, so that it was over before a long replay was. Both are mended. Bytes to
disk in the blackout went from 5.6 GB to 1.5, which is about what the live load writes.

**Copies.** A splitter sends its chunks as they are, and an heir keeps the array that the reply was parsed into.

**Fresh memory** was the largest item, and we had not guessed it. On this virtual machine the first touch of a page costs
0.6 to 1.5 s of CPU for each GB.

- A read of 2 MB was a *humongous* array to G1, on the file node and again on the splitter, and took fresh regions. That
  was about 4.8 of 53 sampled CPU-seconds. Reads are now 1.5 MB, and a local cluster's regions 4 MB, as a heap of 8 GB has anyway.
- Each heir's heap grew from 256 MB to 1 GB during the recovery, and the pages were touched inside the collector's
  pauses, of up to 180 ms. The kernel had 35 to 40% of the machine. A local cluster of many nodes now gives its servers a fixed
  heap, touched at the start, if that is at most 1,280 MB and the user has not sized it. The kernel's part fell to 13%, and
  the collector's from 5.8 cores to 1.1. **This is a JVM setting and not a better algorithm**; the last two rows are with
  and without it. It takes 30 GB at `twentieth`. A real server should be run with `-Xms` equal to `-Xmx`, and `-XX:+AlwaysPreTouch`.

## Wrong guesses

- That the cost for each edit was the problem. Replay was under a tenth of the profile.
- That CRC32C has no intrinsic under the quick compiler. It runs at 50 GB/s.
- That touching the heaps would shorten the split. It went from 6.3 to 5.8 s only: before, the recovery had starved the
  live load, and now that keeps its share. The gain came as less backlog.

## What is left

The machine is 97% busy, and the live load has over half of it. The rest of the profile is flat: of the recovery's
samples, about a quarter each are the splitters' pass over the edits and the servers' network threads, and a tenth or so
each the file nodes, the collector, the compiler and the replies. 5 s needs about 40% less, or cores that the live load
does not share. `small --unsplit` is no quicker than it was (1.9 s to split 821 MB, on a machine 90% busy), and was not
profiled.

Reasoned, not built: pooled chunks on the splitter, which the collector now promotes and copies; replaying while the
gathering goes on, which saves no CPU and so gains nothing on a full machine.

## Placement

With short tails, the 800 orphans of `twentieth` went to 15 of 28 survivors: an orphan weighed less than the noise in the
servers' rates of requests, so both logs chose the same "lightest" half. A bequest now weighs as much as 1 MB of log
besides its own bytes.

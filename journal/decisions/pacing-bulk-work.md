# Pacing bulk work by the harm that it does

## The problem

With fair turns and no limit set, a flood of batches still took the other callers' p99 to 2.2 to 4.1 times its calm on 16 cores. On two cores it went from 0.19 s to 1.3 s.
Turns share out processors and slots. But a flood's batches lie ahead of the others in the log, and its flushes and garbage take the disks and the heap. None of those has turns.

## Options

| option | verdict |
|---|---|
| Fair turns alone | What we had |
| A smaller fixed credit on a shared server | [Tried before](server-scheduler.md): it cost a third of the goodput, and bought latency only with half of the processors. It also does nothing against a job with many clients |
| A fixed share of each resource | Not built. It needs each disk's capacity, and wastes it when the others are not hurt |
| Slow whichever flow is heaviest | Not built. An application's open loop does not slow down, so it would be queued and then shed for the sake of a small one |
| **Slow only work whose sender waits, by the others' latency** | Chosen |

## How

A client marks the calls of `writeAll`, `getAll` and blocking scans as bulk. They are paced only if they are large, if another flow has made a small call in the last second, and if their flow uses over twice what that one does. The last rule is also the job's floor.

`BulkWindow` learns the ninth decile of the small calls in the calm. A call is slow at three times that, and at least 15 ms. Each slow call takes a fifth off the window, and a hundred others put that back, so it settles where one in a hundred is slow, which is the p99.
The window is from an eighth of a call to 32. It sets the credit, and the gap between two calls as their usual time over its width. Counting calls under way would let one that hangs hold up all.

- **It begins at one call.** If it began wide, the first third of a second would spoil the p99 of half a minute.
- **Calls that are slow in the calm are allowed for**, such as cold reads. And what the least window does not cure slowly becomes the calm. Without either, a job would be held down for good.
- **No call waits over about an eighth of its time left**, so a job of a thousand clients is slowed less, but does not time out. [None waits over a quarter](../bugs/a-paced-call-outwaited-its-timeout.md), whatever stands before it.
- **While shards are being recovered** the window is at its least.

The constants were set by reasoning and in `BulkPaceTest`'s model, and were not fitted to the drill.

## Measured

`drill neighbours --warm-up 12s --hold 10s`, shape `tiny`, in the same table, on 32 idle cores (AMD EPYC), of which the cluster had 16. The two builds took turns. Every answer was right, and no request failed. The calm's p99 was 23 to 26 ms.

| job | others' p99 over the calm's, at `06ffc4957` | with the pace | the job, a second | with the pace |
|---|---|---|---|---|
| `flood` | 4.08; 2.83; 2.19 | 1.63; 1.23; 1.50 | 71,000; 105,000; 82,000 rows | 34,000; 30,000; 28,000 |
| `scans` | 1.15; 1.10; 1.22 | 1.14; 1.10; 1.26 | 4.8 scans in each | the same |
| `hot-row`, which is not paced | 0.98; 1.03; 0.92 | 0.99; 1.00; 1.03 | 34,000 to 38,000 answers | 36,000 to 39,000 |

So the flood pays with two thirds of its speed, in these first ten seconds.

With the cluster on two cores of a busy machine, 1,000 writes a second and 40 s of warm-up, one run each: `flood` 1.74 at 2,100 rows a second, `backfill` 1.24 at 5,700, and `scans` **3.01**.

Later, on the 32 cores again, with `--warm-up 8s --hold 6s`, at `63ad6432` with and without the pace:

| case | without | with |
|---|---|---|
| `backfill/other-table`: others' p99 over the calm's | 1.44; 1.24; 1.15 | 1.08; 1.13; 1.12 |
| its rows a second | 92,000; 110,000; 108,000 | 67,000; 59,000; 40,000 |
| `all/rack-loss`: blackout from the fault, s | 1.11; 0.68; 1.01 | 0.31; 0.30; 0.27 |
| its brownout, s | 6; 3; 2 | 1; 2; 1 |

A part of that gain may be that the paced jobs had written less for the heirs to take on. The processors waited for their host for up to 10 s in a run of the first table, and 2 s in the second.

## What is left

Requests that come as futures are never paced, so a flood of them is held only by fair turns, shedding and limits. A caller's own small requests are not shielded from its bulk work on the same table, and programs that give no name are one caller.

A warm-up of under 30 s on two cores gave a calm p99 of 180 to 300 ms, since 13 JVMs were still compiling. Three runs were wasted on that.

## What a caller sees

Heavy bulk work is also slowed while it makes other callers or tables slow: large `writeAll`s and `getAll`s, long scans and bulk loads. It keeps at least its fair share, is refused nothing, and has all its speed again when it is alone or harmless. Beside others it takes up to 10 s to reach that, and it gives way to a recovery.

# Sixty-seven JVMs on 32 cores

At `twentieth` the machine was nearly full at a tenth of the shape's load. We tried JVM options, one run each unless
two are shown, on a quiet 32-core machine. That is enough to see a queue go away, and not enough to rank close results.

- **heap** is `-Xms256m -XX:+UseTransparentHugePages`, in place of `-Xms32m`.
- **two** is `-XX:ActiveProcessorCount=2`, in place of 4.
- **loop** is one Netty event loop, in place of two for each processor, and no leak detection.

At `007de85` (design A), with each option given through `--jvm-option`:
`./refloat drill rack-loss --shape twentieth --log-mb 8 --writes-per-s 10000 --warm-up 8s --observe 4s --seed 1`.

| options | p99 before the fault, ms | bystander p99, ms | from detection, s |
|---|---|---|---|
| none | 5,008*; 2,072 | 4,916*; 1,448 | 2.34*; 1.18 |
| heap | 4,744*; 2,007 | 4,631*; 1,161 | 2.09*; 1.15 |
| heap, two | 2,858 | 1,754 | 1.11 |
| heap, two, the optimising compiler | 6,879 | 6,791 | 1.29 |
| heap, two, the parallel collector | 52 | 408 | 1.18 |
| **heap, two, loop** | 32; 38 | 290; 321 | 1.16; 1.23 |

\* The host kept the processors waiting for over 30 s in all.

**Wrong guesses.** We expected the heap's growth to matter most; alone it did nothing that we could see. We hoped that
the method profiles in the start-up cache would make the optimising compiler affordable; it was the worst of all.
And no option shortened this blackout. They only cleared the queue around it.

The parallel collector was not chosen: its full collection could outlast the 2 s after which a server is evicted
(reasoned, not seen).

`small` has 31 JVMs, and so keeps the optimising compiler. With
`rack-loss --shape small --fault kill --log-mb 8 --observe 4s --seed 1`:

| options | from detection, s | bystander p99, ms | processor time in the blackout, s |
|---|---|---|---|
| none | 0.79 | 233 | 19.5 |
| heap, loop | 0.59 | 188 | 14.1 |
| heap, loop, only the quick compiler | 0.49 | 116 | 9.2 |

The last is not shipped. So short a fill leaves the compilers still at work when the fault comes, and the shape's real
one may not. That has to be compared at full length.

## At the full load, it has a price

With design C and the new write path, `rack-loss --shape twentieth --log-mb 32 --warm-up 8s --observe 4s --seed 1`
carried its 100,000 writes a second either way:

| | from detection, s | bystander p99, ms | p99 before; after, ms | batched fill, rows a second |
|---|---|---|---|---|
| the former options | 2.72 | 899 | 116; 876 | **220,092** |
| heap, two, loop | 1.60 | 841 | 165; 239 | **151,722** |

The fill goes to two servers only, which now have fewer threads. A crowded cluster gives up that much of one node's
peak. These options are for local clusters; `refloat run` on a machine of its own gets none but the leak detection.

## A large cluster gives way to its clients, and touches its heaps

These are settings of any local cluster of 24 nodes or more, and need no privileges. **They are not the store's own gain**:
they take away what one shared machine adds. The runs are in [the entry on bystanders](client-bystanders-and-backlog.md).

- **The nodes run under `nice -n 10`.** In a recovery hundreds of their threads are busy, and the drill, which stands for all the
  clients' machines, got one core of the three that it needs. Without, its requests left up to 199 ms late (p99), the blackout was
  2.04 s from detection and bystanders' p99 913 ms. With, 43 ms, 1.69 s and 457 ms; opening itself took longer, 1.23 s against 0.67.
- **First heaps are touched at the start**, if that is at most a quarter of the memory. Fresh pages were 4-8% of the nodes' samples.
  Without, there were up to five pauses of over 20 ms in each calm second; with, none in eight seconds of one
  run, and up to two a second in the next.
- **Four processors and two event loops, when it is also crowded.** This undoes "two" and "loop" above, which had helped a machine
  that was full. Once it was half idle, cores stood unused while busy heirs queued: 0.79 s twice before, 0.62 and 0.67 s after.
  Bystanders gained nothing.
- **Tried and dropped:** compiler threads at a lower priority than the rest (1.37 s against 0.99 s, though the host was also
  busier), and four event loops in the drill's JVM (no fewer cores).

## Regions, and touched heaps

Regions of 4 MB, and fixed heaps for a large cluster's servers, came from [a wholly unsplit log](recovery-unsplit.md).

## Cold code

The build's rehearsal now loses a server under load, so the start-up cache holds a recovery's classes. It holds no
compiled code, so a server also [reads some runs back](client-bystanders-and-backlog.md).

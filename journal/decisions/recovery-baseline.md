# The baseline

Commit `980cd63`, tagged `baseline`, recovers by the brief's own method (design A): fence, split by shard to storage, replay.
Later work is measured against it. [earlier-benchmarks.md](../runs/earlier-benchmarks.md) has the machine, seeds and phases.

| `./refloat drill ...` | figure | at commit |
|---|---|---|
| `rack-loss --shape small` | 6.25, 4.96, 4.35 s from detection | `2e1dfc9`, then `1f3347f` twice |
| the same, `--with-coordinator` | 5.72, 4.26 s | `2e1dfc9`, `1f3347f` |
| `rack-loss --shape twentieth` | 51.1, 45.8, 30.5 s | `2e1dfc9`, `1f3347f`, `1c417b9` |
| the same, `--with-coordinator` | 35.9 s | `2e1dfc9` |
| `steady` | 222,000 and 311,000 batched rows a second; 8,900 and 10,000 single ones | `2e1dfc9`, `1f3347f` |

The 30.5 s run has all of the baseline's product code but one status code. The others lack its last fixes, which changed how the client paces
its calls and how reads wait for the lease, so time the baseline again beside whatever is compared with it.

## Where the time goes

- **Splitting is most of it**: 4 to 5 s at `small`, and 17 to 43 s at `twentieth`. It reads every byte and writes it three
  times, on JVMs that have never run that code.
- **`twentieth` is overloaded before its fault.** It reaches 13,000 to 21,000 of its 100,000 writes a second; see
  [the first runs](../runs/recovery-first-twentieth.md). In one recovery, compilers took 10 of 32 cores and the threads that split logs about one.
- **Bystanders suffer** even at `small`: p99 goes from about 20 ms to about 1 s.
- Filling a memory table is bound by cache misses in its skip list (47% of a server's samples at 20 million edits).

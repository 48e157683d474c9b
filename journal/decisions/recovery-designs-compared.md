# Three designs of recovery, compared

**Problem.** The brief's design, A, splits a dead log into files. On paper B, which [sends the edits straight to their
heirs](recovery-heirs.md), saves three passes over the network, and C, which [splits ahead](recovery-splitting-ahead.md), need not
grow with the log. We built all three, and ran them on the same traffic.

`./refloat drill rack-loss --shape twentieth [--log-mb 256]`. C ships; B adds `--unsplit`; A adds that and
`--coordinator-option=--recovery=storage`, at `d0c163b`. A cell is the range over the runs, which
[earlier-benchmarks.md](../runs/earlier-benchmarks.md#at-twentieth) lists. Unless it says otherwise, each lost server had 2 GB of log.

| | A | B | C |
|---|---|---|---|
| runs | 1 | 3 | 3 |
| blackout from detection, s | 24.62 | 5.81-6.99 | 0.95-1.02 |
| the same with 256 MB, each run | 4.39, 4.34 | 2.02 | 1.18, 0.83, 0.85 |
| bystander p99, ms | 1521 | 904-1304 | 303-348 |
| first read p99, ms | 1286 | 216-445 | 245-354 |
| backlog absorbed, s from the fault | 26.7 | 7.7-8.8 | 2.9-3.0 |
| processor time in the blackout, live load included, s | 588 | 164-195 | 42-46 |
| bytes to disk in the blackout, GB | 19.5 | 1.4-1.6 | 0.5-0.6 |
| filling the log, thousands of rows a second | 506 | 548-761 | 550-678 |
| bytes to disk for each client byte meanwhile | 6.5 | 6.4-6.5 | 12.3-12.4 |

A and B have the same write path. [In `steady`](steady-disk-bytes.md), C costs about 8% while the disk keeps up, and 27 to 44% once it
does not.

## The choice

**C is the default, and B stays under it.** Only C's blackout hardly depends on the log. Its price is disk writes, which matter
only near the disk's limit; a Tidewell server writes 370 KB a second. B reads the tail that C leaves, so it runs in every recovery,
and `--split-ahead-kb=0` is for those who would rather have the throughput.

**A is removed**, in `c865652`; `d0c163b` is the last commit that has it. It was no better than B in any row, and four times slower with the whole log,
since it writes that log again on three copies. Removing it took out 1,700 lines, a stage of recovery,
a kind of file and a kind of reference in every shard. We removed it on the first, noisy comparison and made these runs afterwards.

## Wrong guesses

- That B's lead would show at once. At `small` its first run was 2.10 s against 2.57. The gap opened at `twentieth`, after
  [work on B's use of memory](recovery-unsplit.md); A had no such tuning of its own.
- That C's first reads, which touch up to a dozen runs, would be its weak point. They are no slower than B's.
- That with no replay left the blackout would be gone. It was still 2.6 s, [nearly all of it queueing](client-bystanders-and-backlog.md).
- That C would write each edit about twice more, and cost under 15%.

## Not measured

A network between the nodes, which should favour C further. A loss during a flood of writes, when C's tail may reach 64 MB. Orphans
that have ordinary files as well as a log: the drill holds flushes back.

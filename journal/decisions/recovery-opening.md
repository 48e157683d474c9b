# From the death to the last open

## The problem

With design C an heir replays almost nothing, yet `small --fault kill` took 2.15 s from detection, for a budget of
0.35 s. Of that budget about 0.25 s is for getting the last orphan open, and at `twentieth` about 0.55 s. Nobody had a
timeline. We made one with temporary prints of the clock in every node, and cut a profile of all nodes
(async-profiler) to the same window. Neither is in the tree.

## Every run

`./refloat drill rack-loss --observe 4s` (5s in the first three), with the options shown. Each is one run, none had a
violation, and builds kept four of the 32 cores busy throughout. Times are in ms from the first detection, until the
**last** server or shard got there. *Back* is the blackout, as a client sees it.

| | commit | options | fenced | tails gathered | open | back |
|---|---|---|---|---|---|---|
| 1 | `661d174`, profiled | `--fault kill` | 953 | 1,451 | 2,013 | 2,582 |
| 2 | `4a544b3`, profiled | `--fault kill --log-mb 32` | 74 | 132 | 439 | 592 |
| 3 | as `572508f` | the same, compilers at low priority | 69 | 110 | 275 | 384 |
| 4 | as `f8e357b` | `--fault kill --log-mb 32` | 88 | 160 | 271 | 442 |
| 5 | as `f8e357b` | the same, compilers at low priority | 84 | 177 | 308 | 452 |
| 6 | `95be642`, profiled | `--fault kill` | 65 | 270 | 351 | 605 |
| 7 | `11cf594`+ | `--fault kill --jvm-option=-XX:TieredStopAtLevel=1` | 64 | 136 | 245 | 356 |
| 8 | as `f8e357b`, profiled | `--shape twentieth --log-mb 32` | 102 | 390 | 482 | 1,692 |
| 9 | `95be642` | the same, `--with-coordinator` | 68 | 365 | 385 | 1,144 |
| 10 | `11cf594`+ | `--shape twentieth --log-mb 256` | 74 | 439 | 494 | 1,661 |
| 11 | `48404b2`+ | the same, `--coordinator-option=--short-tail-kb=256` | 89 | 528 | 618 | 1,093 |
| 12 | `beb7478` | `--fault kill`, the optimising compiler in servers only | 56 | 158 | 255 | 383 |
| 13 | `beb7478` | `--fault kill` | 54 | 154 | 309 | **378** |
| 14 | `beb7478` | the same, logging the JVMs' pauses | 60 | 136 | 240 | **343** |

"As" is that change before a rebase, and + has the favourite copies described below. Run 1 overlapped other work and
is not a fair baseline. Run 9 took 5.1 s from the fault: 1.8 s until the standby fenced its predecessor, and 4.0 s until
it declared the servers dead. **At `twentieth` the opening is within its budget** (runs 8 to 10; 2 GB was not run).
**At `small` it is on the line**: one of the two runs with the shipped settings, 13 and 14, met 0.35 s. Those two
also owe much to a cheaper live load and to [the JVMs' settings](localcluster-jvm-settings.md).

Run 7 step by step, for the first server to die:

| ms | |
|---|---|
| 4 | the death is durable |
| 18 | the catalog has marked the log |
| 36 | its five or six open segments are revoked |
| 56-61 | the seals are recorded |
| 72 | the bequests are durable, and the heirs have their commands |
| 84-119 | manifests read |
| 94-136 | tails gathered |
| 134 | the lease is over, and the first shard serves |
| 245 | the last one does |

## What the profile said

**The recovery's own work is small, and it queues.** In run 8 an heir spent about 25 ms of processor on its commands,
manifest, tail and 29 openings. But 15 to 27 cores were busy *before* every fault that we sampled, and during the
opening 90 to 180 threads were runnable. A recovery is about a dozen hops in a row, and each waits its turn. At `small`
the optimising compiler took 40 to 50% of all samples in the window (runs 1, 2 and 6).

**Two or three heirs set the time.** In runs 12 to 14 the quickest had finished about 140 ms after detection, while
the slowest stood still for 40 to 70 ms at some point. In run 14 one such stop was a collection of 40 ms. The others are
not explained.

## What we changed

- **A rack's silent servers are declared together** (`dbc13dc`). They had been found up to a heartbeat, 250 ms, apart.
  Once one has been silent for the limit, a neighbour that has been for four fifths of it goes too. A pause of 1 s is
  still forgiven. In runs 8 and 10 the two were last heard 101 and 152 ms apart, and declared within 2 ms.
  Killed servers were found 2 to 25 ms apart, except in run 1; nothing was done about that, because a process that is
  still being torn down cannot be told from one that is paused.
- **Small reads that wait for the same file node share a call** (`4a544b3`). Nearly all that a small read
  costs is the call. A lone read waits for nothing. This was not timed by itself.
- **No thread for a quiet orphan, nor for each of its runs** (`572508f`, `f8e357b`). A read is begun as soon as the
  manifest names it, and finished by whoever opens the shard. And each opening used to add up the memory of every shard
  on the server. Together these halved the heirs' processor time for opening 300 shards, from about 490 ms (run 2) to
  240 (run 6). The second of them **did not shorten the wait** at `small` (run 3 against 5): the runs now arrive during
  the gathering, and that takes longer.
- **The build's rehearsal recovers from runs** (`0d0d88e`). Heirs were linking that code in the blackout, presumably because
  the rehearsal was too quick for a round. All linking was 128 ms over 28 heirs in run 8.
- **Files that are opened at once are looked up in one call** (`95be642`). The drills' orphans have no files, but
  Tidewell's have some 64,000. With 64 threads opening one file 64,000 times, a warm catalog of three used 3.1 to 4.1 s of
  processor, against 4.9 to 6.2 s (a throwaway program; the last three of seven rounds, at a load average of 55). While it
  was cold there was no clear gain. Keeping locators in the coordinator's state was not built: some 150 MB more at
  Tidewell, and they go stale with every repair.

## What failed

- **Compiler threads at low priority** (`-XX:ThreadPriorityPolicy=1 -XX:CompilerThreadPriority=10`). Run 3 looked like a
  large gain over run 2, but the profiler and other changes lay between them. On one build, runs 4 and 5, there was none.
- **A favourite copy for each client**, so that 14 heirs do not read one tail from one file node. The tails took as long
  as before (runs 9 and 10, whose tails differ in length). Never merged.
- **The optimising compiler in servers only** (run 12 against 13 and 14): no gain.
- **Splitters for short tails too**, so that each tail is read once (run 11). The tails came later, if anything. That
  run's shorter blackout is all after the open, and comes of other changes.

## Not built

- Opening a throw-away shard now and then, to keep the code compiled. About half of an heir's 25 ms is interpreted, so it
  could save some 12 ms of work.
- Starting the lease at the last revoke, or revoking while the catalog marks the log: 15 to 20 ms each, in the one protocol
  that must not be wrong.
- Choosing heirs and fetching runs while a server is only suspect. It would help silent faults alone.
- Leaving out the optimising compiler at `small` (run 7). `steady` uses the same shape and needs it.

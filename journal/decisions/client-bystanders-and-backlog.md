# What clients waited for at `twentieth`: a machine that was already full

Over half of the blackout came after the last shard had opened, the probe took a second with no fault, and bystanders'
p99 was about a second. We expected a lock in the client, or cold reads. **The cause was the live load's own cost.** It took 23
cores before any fault, so a recovery of a few processor-seconds could only queue.

Every run is `./refloat drill rack-loss --shape twentieth --seed 1` with the options shown, once each, and none had a
violation. Builds had 4 of the 32 cores throughout. Cores are those of the drill and its nodes, from `/proc`.

| | options | cores before | p99 before, ms | from detection (after the last open), s | bystander p99; longest, ms |
|---|---|---|---|---|---|
| `661d174` | `--log-mb 32 --warm-up 15s`, profiled | 23 | 205 | 2.57 (1.50) | 1,292; 1,745 |
| paced by server at 20 ms, cheap polling (`f92a6c9`) | `--log-mb 32 --warm-up 36s`* | 18 | 53 | 2.04 (1.31) | 913; 1,505 |
| and nodes under `nice` | `--log-mb 32 --warm-up 15s`, profiled, 4 event loops in the drill | 20 | 39 | 1.69 (0.41) | 457; 782 |
| and 30 ms, fewer renewals of the lease (`e80390b`), runs read during the gathering | `--log-mb 32 --warm-up 20s --repair`, profiled | 16 | 39 | 1.35 (0.71) | 439; 810 |
| and fewer early moves, prefetching (`050165e`), 27 heirs for 15, heaps touched | `--log-mb 128 --warm-up 12s`, profiled | 16 | 39 | 0.99 (0.36) | 308; 645 |
| `e7e326d`, with compiler threads at a lower priority (dropped) | `--log-mb 128 --warm-up 12s --repair` | 17 | 70 | 1.37 (0.71) | 519; 827 |

\* With the switches of the next section, so the gap was 10 ms for part of the blackout.

Several things changed between rows, so a row does not credit any one of them. The probe with no fault fell from 1.05 s to
0.11-0.24 s. No healthy server was evicted. **The bystanders' p99 of 100 ms is missed.**

## Where the cores went

The profile is flat: gRPC, thread wake-ups and system calls, at several times their usual cost. One append cost a file node
roughly 0.8 ms. We think that each of 67 JVMs wakes to cold caches, but this machine has no counters to show it. So we looked for
fewer wake-ups, not cheaper code.

Timed runs were scarce, so a throwaway patch switched one thing at a time, every two seconds of one warm-up. At `f92a6c9`,
with the cores of the later, steadier slots:

| | cores | disk writes a second | p99, ms | |
|---|---|---|---|---|
| as built, a gap of 20 ms | 17.6-19.5 | 14,700 | 29-39 | |
| a gap of 10 ms | 22.9 | 24,000 | 78 | |
| a gap of 40 ms | 17.4 | 14,000 | 52 | see below |
| no shared streams | 20.6 | 14,700 | 32 | they stay |
| no `Preallocation` | 20.4 | 18,700 | 56 | it stays, for the disk; an earlier slot showed no cost in cores |
| each server and file node pinned to two cores | 16.1 | 14,600 | 33 | not shipped: it caps a node's bursts |

In a like run at `661d174`, no pace at all made no difference to the cores, since the machine was full either way; p99 was
333 ms against 174 and 288 beside it. `WireBytes` stays too. Parsing and verifying a reply of 2 MB, in a throwaway loop without
the optimising compiler, took 0.28 ms with it and 0.54 ms without.

- **Reads left alone.** Each lane had its own pace, and an idle lane sends at once. So 5,000 reads a second made more calls than
  100,000 writes. Now a `ServerBatcher` paces all lanes to a server together. A request that has already waited, as a backlog has, is not
  paced, and gathering stops after 5 ms with no arrival. The price: a client with over a thousand requests out, arriving without a
  break, has a median of about 22 ms.
- **Wrong guess:** that 40 ms would halve the appends again. It saved nothing. As we read it, reads found the lease half used, and
  renewed it with an append of their own just before the write's. They now renew at three quarters, and not while edits are queued.
  With that, 30 ms took 15-18 cores, where 20 ms took about 20 earlier in that run. The gap must stay well under the lease of 50 ms.
- **Looking at 400 shards** ten times a second was 13% of a server's samples, mostly adding up the sizes of runs. It is now under 6%.

## After the fault

- **The drill's JVM was starved**: it got one core and needs nearly three, and its requests left 200 ms late. The system shares
  processors out by thread, and the nodes have hundreds. See [the JVMs' settings](localcluster-jvm-settings.md).
- **Flushing bequests tipped the cluster over**, five seconds after it had recovered: p99 rose to 1.8 s. Each heir flushed up to
  twenty a second, and a file costs a commit in the catalog however small it is. Now it is one a second, and 2 MB a second; p99 in
  those seconds was 40-140 ms. A dead log is kept longer for it: a minute or more at Tidewell.
- **Leaving a slow copy early** (`Haste`) works at the fault: the five writers with a silent copy left within 47 ms. But the
  recovery's load then caused 14 to over 30 moves from healthy nodes, each of which needs new spares. For 5 s after any node is
  overdue, a writer now leaves early only a node that is known to be silent. The next recovery had one move.
- **A busy row is in every run**, and prefetching read them one after another while its whole batch waited. They are now read
  side by side. Not timed by itself.

## Cold code, and the scouts

In the run that took 0.99 s, a third of the recovery's extra processor time was the JIT compiler. A server that has only taken
writes has never read from storage, and its file nodes have never served a read. Now a server reads up to 400 of its own runs back
after each of its first eight rounds, as an heir would (`RecoveryWarmup`). In the next profile the compiler no longer stood out. We also
found by reading that each retry of a scout sent its whole link off early; a refused request now waits for the pace.

With `--log-mb 128 --warm-up 12s --observe 4s`, on a machine with fewer builds than before, and the scouts' change in all:

| | from detection, s | bystander p99; longest, ms |
|---|---|---|
| without reading back | 0.93 | 263; 542 |
| with it (`8481bc3`) | 0.79 (profiled); 0.79 | 260; 547 and 192; 393 |
| and [four processors for each node](localcluster-jvm-settings.md), as shipped | **0.62; 0.67** | 251; 434 and 235; 457 |

The last row was run with `--jvm-option`. The whole log of 2 GB has more runs, and was not among these.

## Under repair, and at 70% of the highest load

- **Repair.** In the first table's last run all 41 segments that lacked a copy had one again 7 s after the fault. Latency was normal
  from 5 s, but not for good: two later seconds had a p99 of 140 and 117 ms against a limit of 86. Repair had ended by then, and
  heirs were flushing. Repair of a whole log of 2 GB has not been run.
- **70%.** `./refloat drill capacity --shape twentieth --step 4s --seed 1` at `e7e326d` held 168,750 writes a second, and not
  179,296. At `48404b2`, `--log-mb 32 --observe 10s --writes-per-s 118125` did not tip over and failed no request. It took 1.23 s
  from detection, bystanders' p99 was 457 ms and the longest 816, and latency was normal for good 4 s after the fault.
- **Both, as shipped.** `--log-mb 128 --observe 12s --writes-per-s 118125 --repair` took 0.76 s, with a bystander p99 of 373 ms and a
  longest of 588. Latency was normal for good 3 s after the fault, while 39 segments were repaired. The capacity was not measured again.

## What is left

Until detection, bystanders' p99 is mostly 30-90 ms, so waiting for all three copies is not the problem, and acknowledging on two
(not built) would not help. Nearly all slow requests fall in the 0.5-0.7 s after detection, when every core is busy: a write passes
through a dozen threads, and waits for a core at each. In the run of 0.99 s the one survivor that inherited nothing still had a median
of 100 ms then, and heirs about 170 ms.
Survivors with machines of their own would not share that queue; we have not measured it.

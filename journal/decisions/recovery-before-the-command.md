# Tracing a recovery: edits before the command, and cores that stay warm

At [version 7](../runs/twentieth-at-version-7.md) the last shard was back after 1.2 to 1.6 s, and the drill's timeline gave only the first and the last of each step. So we put some twenty trace points into trial builds.
Unless it says otherwise, each comparison ran two commits alternately on a virtual machine with 32 otherwise idle cores, with fresh seeds:

    ./refloat drill rack-loss --shape twentieth --log-mb 192 --warm-up 15s --observe 4s

All eighteen runs passed their check of every write, and evicted no healthy server. Each comparison had another machine, and one build's runs differ by up to 0.7 s, so read across a table and not between tables.

## Who reads a short tail

We had suspected that one splitter for a tail of 1 or 2 MB only adds a hop on one machine. These runs had a warm-up of 20 s, and no trace points.

| `--short-tail-kb` | blackout, s | last heir has read the logs, s |
|---|---|---|
| **128**: one survivor splits it | 1.52, 0.93, 1.11 | 1.11, 0.51, 0.71 |
| 16384: every heir reads all of it | 1.01, 1.44, 1.71 | 0.68, 0.81, 0.90 |

Neither stands out, so the setting that sends a seventh of the bytes stays.

## A third of the servers' processor time went with moving between cores

The live load alone kept the machine nearly full, and threads waited for a core four to ten times as long as they ran. Each call cost far more than it does in a small cluster, which suggested cold caches.
So we kept each server and file node on one pair of cores.

| | free to move | **pinned** |
|---|---|---|
| servers' cores before the fault | 13.8, 13.9, 15.2 | 9.7, 9.3, 9.5 |
| file nodes' | 5.9, 5.6, 5.4 | 4.7, 4.7, 4.4 |
| p99 before the fault, ms | 142, 212, 139 | 54, 52, 52 |
| blackout, s | 1.68, 1.72, 1.44 | 1.37, 1.37, 1.05 |
| bystanders' p99, ms | 747, 702, 653 | 580, 462, 356 |

**This is not the store's own gain, and no deployed machine has it.** It takes away some of what one shared machine adds. `CpuAffinity` does it for local clusters of 24 servers or more, where there is a core for each server but not for each node.
We tried no other size of group, and did not count cache misses.

## The edits waited at the splitter

Heirs had a splitter read the tail on suspicion, but asked for their edits only after their command. The splitter is an heir too, and by then it was busy with its own opens and first reads.
So they now ask as soon as the tail is sealed (`PreparedEdits`). The command uses that answer only if it would ask the very same question. If the plan has changed, the splitter reads the stretch again.

A splitter is often no heir of the same log, and then began only once an heir had connected to it. The coordinator now tells it directly.

| ms after the fault, in pinned runs | before | after |
|---|---|---|
| the last split has ended | 490, 502 | 407, 385, 309 |
| the last heir has its edits | 708, 658 | 651, 515, 443 |
| between the two | 218, 156 | 244, 130, 134 |

**That shows no clear gain on one machine.** The columns come from two machines, and a third run before is left out because opens of other shards got into its trace. The change can help only where the split ends before the command, and here the slower of the two took 0.1 to 0.3 s and ended after it.
We kept it for the other case. In one unpinned run before it, both splits had ended at 253 ms, the last command came at 490, and the last heir had its edits at 992.
With it, in two runs of `eightieth` whose splits ended early, the last heir had its edits 1 and 113 ms after the last command. Neither change was timed alone by the blackout.
`PreparedEdits` [has since given way](opening-before-the-command.md) to loading the whole shard early.

## Tried and dropped

### Opens before first reads

Samples of the threads' states showed opens waiting for a carrier among hundreds of first reads. "Open all of a log's orphans before their held requests go on" held those requests for up to 100 ms more, and then ran each call's items together.

| | **each shard alone** | together |
|---|---|---|
| blackout, s | 0.97, 1.17, 1.36 | 2.09, 1.69, 1.46 |
| from the last heir's edits to the last open | 0.17, 0.23, 0.37 | 0.37, 0.14, 0.10 |
| from there until the last shard is back | 0.12, 0.40, 0.51 | 0.47, 0.34, 0.35 |
| the two in all | 0.29, 0.63, 0.88 | 0.84, 0.48, 0.45 |

The second column's runs had later fences and edits, which the change cannot touch, and the host kept this machine waiting for 62 to 538 s a run. So the trial is inconclusive: the part that it could shorten lies within the other's range.
It adds two timers, so "Let each shard's held requests go on as soon as it is open" removes it. It deserves another trial on a quiet host.

Its first form, which is the one that was timed, gave wrong answers. A reply that has all of a call's items carries no indexes, and it had put them in the order of their shards.
The drill's three runs found nothing, and `SimulatedRunTest` failed at 8 seeds. The committed form sorts them, and passes those.

### A low priority for the compilers under `machine up`

On [separate machines](../runs/separate-machines-with-quick-verdicts.md), compiling was a third of a recovery's added work. With the compilers at nice 15, blackouts on such a cluster were 1.25, 1.25 and 0.85 s, against 1.33 and 1.40.
But a compiler at that priority hardly runs while the cores are full. We ran `drill steady --shape tiny --only single --warm-up 20s --measure 8s` on four cores of a busy machine, with the optimising compiler on:

| compilers | puts a second, in turn | puts for each second of processor time |
|---|---|---|
| **nice 0** | 1,915, 1,585, 1,164 | 553, 441, 358 |
| nice 15 | 614, 985, 409 | 168, 263, 111 |

A machine that restarts under heavy load would stay slow for longer, and be short of processors for that very reason. That is worse than a tenth of a second, so deployed machines keep the usual priority.

### Wrong guesses

| guess | what we found |
|---|---|
| Opens take hundreds of milliseconds because they form convoys at locks | At `eightieth` they were waiting for a carrier in 1,568 samples, and for a monitor in about 200. Most of those were at the memory budget, which a quiet shard no longer asks. That was not timed. |
| The rehearsal has warmed the heirs | In these short runs the 30 servers had ended 48 to 96 of their 150 plays at the fault, since they seldom find an idle core. Some plays ran during the recovery. |
| The optimising compiler, the parallel collector or fewer threads would lighten the load | One run of each at `eightieth`: the servers took 3.5, 3.1 and 2.9 cores, against 2.9 to 3.3. Those cores were full either way, so this says little. |

## What is left

On one machine the recovery is bound by processors. The live load takes 16 to 20 cores, and the machine gives about 27. From the verdict on, servers, file nodes and the load's client want some 10 more, for most of a second.
About 2.7 s of processor time go to the heirs' virtual threads, or 100 ms each, in a flat profile. A first read waits 0.1 to 0.25 s for its blocks, nearly all of it in queues for cores.

On starved cores, opening shards takes three times as long with a backlog of requests as without. Opens still have no priority there.
In a profile of 19 nodes on five cores, handling requests was only 14% of the servers' time during slow opens, with 29% in the network's threads and 20% in compiling. So a priority inside the server's own queues would probably not be enough, and clients would have to be held back.

A wholly unsplit log was not worked on.

## Tests that had not been seen to fail

Five tests of the round before failed as they should, once we took their changes out: the wait for a drafted shard, the short scan's second block, the tail that is read before the verdict, the rehearsal's wait for an idle core, and its sandbox.

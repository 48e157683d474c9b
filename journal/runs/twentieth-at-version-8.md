# `twentieth` at version 8: 1.3 s against 1.6, and still over the limit

`e0d8141c` (old, version 7) and `1f0dc719` (new) ran alternately, on a fresh virtual machine with 32 otherwise idle cores:

    ./refloat drill rack-loss --shape twentieth --json

This is the whole shape with shipped settings: 800 orphaned shards, 4.5 GB of log, and 102,000 to 103,000 live writes a second. So it does not compare with [version 7's runs](twentieth-at-version-7.md), which had a quarter of the log.
Each commit ran its own drill. All six runs passed their check of 43.3 to 43.4 million acknowledged writes, and none evicted a healthy server. No run is left out.

| run | seed | from the fault, s | half; 90% back, s | longest wait, s | bystanders' p99; longest, ms | p99 before; after, ms | probe with no fault, ms | processor time in the blackout, s | waited for the host, s |
|---|---|---|---|---|---|---|---|---|---|
| old 1 | 2043542018 | 1.48 | 0.99; 1.24 | 1.54 | 813; 965 | 45; 52 | 73 | 36 | 17.2 |
| new 1 | 222610130 | **1.28** | 0.88; 1.01 | 1.32 | 476; 689 | 92; 80 | 216 | 32 | 2.5 |
| old 2 | 599241802 | 1.59 | 1.10; 1.29 | 1.53 | 850; 1,159 | 45; 55 | 118 | 39 | 4.5 |
| new 2 | 1267272574 | **1.18** | 0.90; 1.12 | 1.20 | 513; 738 | 54; 133 | 180 | 31 | 8.1 |
| old 3 | 647083085 | 1.89 | 0.95; 1.17 | 1.89 | 748; 1,131 | 64; 49 | 89 | 46 | 9.5 |
| new 3 | 1154126026 | **1.34** | 0.80; 1.12 | 1.22 | 557; 794 | 54; 74 | 128 | 32 | 4.7 |

- **Every run misses the target of 0.5 s, and the limit of 1 s.** The median fell by 19%, for all changes together.
- **Little of that may be the store's own gain.** The new drill pins its nodes to pairs of cores, and [that alone gave 19%](../decisions/recovery-before-the-command.md) in shorter runs. It gains only on one shared machine.
- **Bystanders' p99 misses its target** about fivefold, and some wait over 0.5 s in every run.
- **Three things got worse.** The two doomed servers took their fill at 312,000 to 338,000 writes a second, against 403,000 to 453,000. The probe with no fault, which is a burst on those two, took longer. So did p99 after the loss.
  Pinning is the likely cause of all three, since a busy server can no longer use more than two cores, but we did not time that alone.

## Where the rest goes

| seconds from the fault until the last | old 1, 2, 3 | new 1 | new 2 | new 3 | floor, as estimated before |
|---|---|---|---|---|---|
| server is declared dead | 0.18, 0.20, 0.19 | 0.19 | 0.19 | 0.20 | 0.20 |
| log is fenced | 0.28, 0.29, 0.32 | 0.26 | 0.30 | 0.26 | 0.21 |
| heir has its command | 0.31, 0.45, 0.38 | 0.32 | 0.36 | 0.29 | 0.22 |
| heir has read the logs | 0.49, 0.81, 0.78 | 0.69 | 0.59 | 0.46 | 0.22 |
| heir has opened its shards | 1.26, 0.99, 1.12 | 0.89 | 0.87 | 1.03 | 0.23 |
| shard is back | 1.48, 1.59, 1.89 | 1.28 | 1.18 | 1.34 | 0.25 |
| request of the backlog is answered | 1.60, 1.72, 1.96 | 1.40 | 1.32 | 1.41 | |

That floor counts only timers and round trips. With an heir's 100 ms of work it is 0.35 s, and we are 3.4 to 3.8 times above that. The first shard was back after 0.50 to 0.53 s.
These runs were not traced, so the causes come from [shorter ones that were](../decisions/recovery-before-the-command.md).

| step | took, s | why |
|---|---|---|
| from the verdict to the commands | 0.10 to 0.17 | A few syncs and calls, each of which waits for a core. |
| reading the logs | 0.17 to 0.38 | A splitter needs 0.1 to 0.3 s for 1 or 2 MB, though that is some 25 ms of work, and its answers then queue. |
| opening | 0.19 to 0.58 | An heir's last opens compete with the first reads of the shards that it has opened. |
| the clients' answers | 0.31 to 0.40 | A first read fetches a block of each run, and passes a dozen threads in three processes. With no fault and nothing to fetch, the probe takes 0.09 to 0.25 s on the survivors. |

Timers are not the cause. In the simulation, where processors cost nothing, a lost rack's clients waited 0.21 to 0.25 s at eleven seeds of twelve, though both leaders went with it. The twelfth took 0.40 s, by a gap in a client's questions to the standby, which has since been closed.

## `small`, beside HBase

On another such machine, the same two commits ran `./refloat drill rack-loss --shape small --fault kill`, in turn with tuned HBase 2.6.4. Each lost three of twelve servers, with 300 shards and over 800 MB of log.
Refloat had live traffic and lost those servers' file nodes too, and HBase had neither. A cluster of this size is not pinned. No run lost a write.

| | from detection, s | from the fault, s | bystanders' p99, ms | seeds |
|---|---|---|---|---|
| old | 0.34, 0.26, 0.27 | 0.44, 0.33, 0.36 | 163, 81, 131 | 522335915, 1858729102, 1004523994 |
| new | 0.33, 0.26, 0.33 | 0.46, 0.37, 0.41 | 159, 118, 156 | 360242415, 2076821550, 1442493275 |
| HBase | 7.42, 7.50, 7.17 | 9.60, 10.55, 9.91 | | |

**The new commit gains nothing here.** From the fault it was 18 to 54 ms slower in each pair, though the ranges overlap.

## Not run

`eca08f7b` was not timed again. Its drill has no limit on age and a dearer probe, so it cannot be given the same work.
Nor was `twentieth` run on this code with both leaders, one killed server, data at rest, hundreds of clients, 70% of capacity or an unsplit log.

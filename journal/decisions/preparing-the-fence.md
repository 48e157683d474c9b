# Sealing before the verdict, and storage's other waits

## The problem

At [`twentieth`](../runs/twentieth-with-quick-verdicts.md) the fence took 0.3 s after the verdict, against a floor of 0.01 s. It was two commands of the catalog with a round of calls between them.
We guessed that it waited for the lost rack, or behind the record of lengths. It waits for no timer: the simulation fences in under 10 ms. In a profile of real processes each hop was cold code on busy cores, and one command took 35 to 85 ms. So the cure is fewer hops after the verdict.

| option | verdict |
|---|---|
| Fence on suspicion | Not built. Every stall of 80 ms would be an eviction |
| Fence without the catalog | Not built. Only the catalog can stop a writer from adding a segment |
| Acknowledge or confirm with two copies of three | Not built. One witness could no longer seal, and writers already leave a silent copy after 25 to 100 ms |
| **Seal on suspicion, and mark on the verdict** | Chosen (`FencePreparer`). Repair has always sealed behind live writers, so it needs no new protocol. Heirs can also read the sealed tail ahead |

A false suspicion costs the writer a new segment. In the simulation a rack's stall of 130 ms kept its clients waiting for 139 ms. A log is prepared at most once in 10 s.

## What that gains by itself

One commit ran with and without the preparation, alternately, on 32 cores. The host took away 200 to 850 s of processor time in each run, and every answer was right. Times are in milliseconds.

| `rack-loss --log-mb 32 --observe 4s` | | from declared dead to fenced | last shard back | bystanders' p99 | their longest | p99 before |
|---|---|---|---|---|---|---|
| `--shape small` | without | 87, 71, 114 | 527, 496, 559 | 194, 193, 213 | 224, 214, 236 | 156, 117, 59 |
| | with | **26, 33, 38** | 384, 537, 489 | 175, 192, 137 | 198, 250, 177 | 156, 127, 72 |
| `--shape zones --with-leaders` | without | 184, 448, 154 | 1,539, 1,916, 1,377 | 507, 670, 416 | 662, 836, 577 | 120, 202, 263 |
| | with | **62, 107, 146** | 1,628, 1,391, 1,524 | 531, 441, 428 | 700, 510, 566 | 125, 193, 196 |

The fence is clearly quicker, and still six times its new floor of 4 ms or more. The gain in the whole blackout is within the runs' scatter. A zone meets its 2 s, and its surviving writers their 1 s.
Its bystanders miss the half second, and twice their earlier p99. Every log there must still claim a narrow spare from the catalog's next leader, which was elected after 216 to 249 ms.
We kept that claim, since without it [a spare can block a fence](../bugs/unused-spares-blocked-the-fence.md).

## Both leaders

One early election took 786 ms from standing to leading. As we read it, a voter whose own call to the leader was still young refused the trial vote, and the candidate then waited a whole timeout for the silent leader's.
A voter now holds such a request until its call has had its turn, and the silent leader is not asked. Three later elections took 93 to 127 ms on four starved cores, against a floor of 10. No test forces that race.

A takeover also makes its first segment while it fences, and does not look the old log up again if it has read all of it. These two were not timed by themselves. From the verdict to an active coordinator is still 0.2 to 0.4 s.

## Bystanders

With free processors (`BystandersTest`), every surviving rack had a request that waited 103 ms. Writes were not the cause. A read's confirmation waited a fixed 100 ms for the silent copy before it appended.

| option | longest wait in each of four surviving racks, ms |
|---|---|
| Before | 103, 103, 102, 104 |
| Append beside any confirmation that takes 25 ms | 47, 43, 64, 49. Dropped: it adds appends when all nodes are slow, and refused a read that `ReadLeaseTest` expects to be answered |
| **Give up on a copy that is 25 ms behind its peers** (`TokenChecks`) | 41, 64, 58, 46 |

A server that asks a witness in the lost rack for the time can still wait 100 ms. With both leaders lost, two seeds of eight once kept orphans away for 400 ms where the others took 230. That was [a gap between a client's questions](killed-server-and-both-leaders.md#changes).

Repair used to begin copying the sealed segments at once, since it yielded only to a node that had been dead for 2 s. It now yields from the first such seal, and a new leader's chores begin after a second. Neither was timed by itself.

## The record of lengths

An idle catalog was counted as writing 65 MB/s, and we blamed its 13 commands a second. But each sync counted as exactly 1 MB. Ratis preallocates that much in one write, and Linux then caches and counts it as one unit.
A bare file showed the same, with no difference in the time of a sync, so those bytes probably never reached the disk. Steps of 16 KB count a 64th, and add 0.3 ms to a sync that extends the file.

Nodes now report just before each command, where each used to rest for 75 ms by itself. So eight commands a second keep the same quarter of a second. Together that makes 0.65 MB/s.
We could see no gain in processor time: the idle catalog took 1.25 times the idle servers' before and 1.20 after, on a busy machine.

## What changed schedules found

| test | fault | cure |
|---|---|---|
| `FileServiceRunTest`, seed 0 at version 5 | A seal copied its segment to a hung disk, and waited 3 s | It asks a second node after 0.3 s |
| The same, seed 7 | A late repeat of a fence made a deleted log's name appear again, as an empty log | From version 7 a fence spends its id even if the name is taken |
| `ChaosTest`, seed 0 | A new process waited 1.5 s more for a rival that had died before it began | It notes at its start which logs exist |

Each has a test of its own that fails without the cure. Then 54 fresh seeds passed, 18 from each of 7713000, 7713100 and 7713200.

## False alarms and slow cases

These are single runs on four cores of a machine with a load near 100.

| case | result |
|---|---|
| `leaders-cut` | 0.90 s, where it was 2.26. Within its target |
| `cluster-pause` | 3.58 s, 7 ms over its target. The simulation takes 3.05 |
| `flapping-rack`, `loss-after-false-alarm` | 1.48 and 2.20 s, against about 1.04. Still missed |
| `full-collections`, seed 492626515 | **A healthy server was evicted.** Both nodes of its rack collected for 199 ms together. An earlier silence of 266 ms had taught the detector nothing, apparently since its pauses only overlapped. Those now lengthen the limit. A first such collection would still evict |
| A stalled disk (`drill failover`) | 3.4, 3.6 and 3.0 s for the catalog's leader, a file node and a rack. Version 5 took 3.4, 4.5 and 2.8. We could not reproduce the regression |
| A rack falls silent just after every coordinator has restarted | 2.4 to 5.3 s in the simulation, so the 13 s were probably limits that starvation had stretched. A new coordinator began to probe only after a second, and now does at once. A rack that it has never heard keeps the slow limit, since that looks like a paused server beside a dead file node |

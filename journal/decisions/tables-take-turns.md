# Tables take turns in the admission of operations

## The problem

With a flood of 10,000 operations, those on untouched tables took 25 s at p99. [Admission](coordinator-admission.md) lets few splits, merges and moves run on a server at once, and its queue was in order of age.
So a newcomer waited for the whole flood: in `AdmissionTest.aFloodOfOperationsOnOneTableDoesNotStarveAnother`, for 399 splits of 400.

`drill stuck-lock` could not show that. It timed other tables only while the flood waited for its lock, and so was in no such queue. It now times them again once the lock is free.
Our first suspect was the procedure engine's queue, which is also in order of arrival. The test passes with that unchanged.

## Options

| option | verdict |
|---|---|
| A ring of tables on each server | Not built. A flood over 400 tables has only two or three operations of each on one server, so one turn of the ring is a third of the flood |
| The table with the least backlog first | Not built. A stream of small tables would starve a busy one |
| **Fair queueing: an operation's round is the server's present one, plus its table's backlog in the whole cluster** | Taken (`AdmissionQueue`). A quiet table waits for the rest of one round at most, and every round comes |

Separately, each `table create` added up the keys of every shard in the cluster, three times, on the core's thread. Each table now keeps that sum. That was found by reading, and not timed by itself.

## With real processes

These are all the runs of `drill stuck-lock` after the change. Each had three cores of a machine whose load average was over 130. The old code was not run beside them.

| shape and flood | seed | result |
|---|---|---|
| `small`, 3,000 | 1114705366 | **Failed** while the flood was still being queued. With 29 nodes on those cores the procedure log went unanswered for 10 s, and servers were evicted. We take that for overload, but did not show it |
| `tiny`, 1,500 | 1114705366 | Stopped by us after 130 s, with no verdict |
| `tiny`, 300 | 1473539957 | Passed. The flood took 38 s. Other tables' operations took 1.4 s at p99 amid it, and 1.0 s before it |

## A flood over hundreds of tables

`--flooded-tables 400` adds that case to the drill. With `tiny` and 2,000 operations on three full cores (seed 652434562) it passed, but other tables' operations took **2.7 s** at p99 amid the flood, which lasted 12 s, and 0.8 s before it.
The held table's own 2,000 then took 392 s under its load, with 2.9 s for other tables at their start.

A flooded table of four shards has at most four waiting for a server. The rest of its operations wait for locks, so it looked as quiet as any other. Its backlog now counts those too.
In `AdmissionTest.norDoesOneThatIsSpreadOverManyTables` a split ends after 26 of the flood's 480, where it ended after 128.

## Merges still starved

The first run of `drill stuck-lock --flooded-tables 400` with all 10,000 operations had five full cores (seed 804989043). Other tables' splits and moves took 1 to 3 s, but their first four merges took **31 to 44 s**.

A merge of shards on two servers was let in only when both had room at one instant. Under a flood, room is given away in the turn in which it appears. So the merge went from one queue to the other until the flood ended.
Both earlier tests had one server, and timed a split. In `AdmissionTest.aMergeAcrossTwoServersGetsItsTurnWhileAFloodKeepsBothFull` the merge ended after all 800 of the flood's splits.

| option | verdict |
|---|---|
| Keep the room on the first server while the merge waits for the second | Not built. Two servers could each keep all their room for the other, and an order among servers would still leave room idle for a whole queue's length |
| Let a merge in at its first turn, on either server | Not built. Merges with an idle neighbour would pass a busy server's queue for ever |
| **At its turn on the second server, let it exceed the limit on the first** | Taken. It has then waited in both queues, and no server gets more than one merge beyond the highest limit. The merge ends after 36 of the 800 |

With that, other tables took **1.82 s** at p99 amid all 10,000 operations (seed 1189256122). That run had the shape `tiny` on three cores, so it is no like-for-like comparison.

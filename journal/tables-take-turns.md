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

The case of 400 tables and 10,000 operations has not been run again.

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

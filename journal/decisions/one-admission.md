# One admission, for a caller

## The problem

A server shared itself out by table, and charged a whole batch to its first item's table. Two teams on one table were one party, a scan that examined a million cells took one turn as a get did, and a batch of thousands kept its processor to the end.
Limits for tenants could not be built on that. Refusals for overload were the clients' guess, which [shedding](shedding.md) replaces.

## What we chose

A call is admitted once (`Admission`), with its caller, its priority, its items' deadlines and its memory. Each item belongs to a *flow*, which is one caller's work on one table. The memory for requests, the turns for the memory of reads, the processors and the slots for storage are all shared among flows.

| question | options | choice |
|---|---|---|
| Who is the party? | The caller alone would give up the promise that a busy table spares a quiet one, since most programs give no name. The table alone is what we had | Both. A flow's usage counts once for each flow of its caller that is waiting, so ten tables divide one share |
| What is a cost? | Time in a slot is exact on an idle machine. On a starved one it charges whoever was preempted, and in the simulation it is zero | Counts: 32 for an item, 1 for a cell examined, 1 for 64 bytes. They were set by reasoning, and not fitted |
| Who goes next? | Start-time fair queueing needs a virtual clock for each queue, and a flow is in two. Usage that fades needs none, but a rank taken earlier cannot be compared with one taken now | The logarithm of the faded usage, plus the half-lives since the start. That does not change as time passes, so waiting flows stay in one sorted set, and none starves |
| A batch of several tables? | Splitting it into a run for each table would send small mixed calls through the queue once for each | Each item is charged to its own flow. A batch gives its processor up after a few milliseconds if others wait, and queues again under the next item's flow |

In `SheddingTest`, which has the real door and queue before a modelled processor, a caller with ten busy tables gets between 40% and 60% beside a caller with one. A caller of low priority beside two others gets between 2.5% and 10%. A caller at a fifth of the capacity beside a flood of five times waits under 50 ms, and loses no request.

## Cost for each call

A call no longer sets and cancels a real alarm: all have one delay, so they share one (`EqualAlarms`). Its credit is read without a lock. It takes four more uncontended locks, for its flow's usage and its watch. The balance was not timed by itself.

## Order of work

A recovery never queues, and leaves requests a quarter of their slots. Backups drop to an eighth of their rate while requests queue or shards are being recovered. A compaction that can wait does, but one begins every 30 s whatever the backlog. Repair already took a share of its disk's idle time, with a least rate, and was left alone. The two new rules have no measurement.

## What was not replaced

The review counted five schemes. The one by table is gone, in all of its queues. `HeldBytes` and [the queue of bulky writes](../bugs/large-writes-had-no-queue.md) guard the bytes of requests that have not arrived whole, on every kind of port, and without TLS no caller is known then. `WaitingCallers` judges a connection that does not read its replies, which is a fault of that link and not of the caller's other machines. The gateway's `CallMemory` is its own too, and goes by certificate and machine.
A second reading agreed: each guards memory that is held before or after a call's time at the door, so removing one would remove a guard, and not a duplicate.

The chunks of a bulk load now pass the door too (`LoadTurn`). A reply no longer says that its server is short of processors, which only clients' guesses read.

We had hoped that one admission would close T1, N52, FO1 and BS3. Their tests show otherwise: T1 is the cost of cold JVMs and a credit that is too small for a slow heir, N52 the work of each operation, FO1 a limit of the failure detector, and BS3 a flush with no room.

## The rules in brief

Work in progress takes its memory from [one budget](server-memory-budget.md), which is a fifth of a small heap and a tenth of a large one. That covers requests, replies, replay, flushes and compactions, which wait for it in order of priority.
A request is measured before it is parsed, and a large value lies in chunks outside its block. What could never fit, such as a selection of 400,000 columns on a small heap, is refused with a clear error.

A call is admitted once, with its caller, its priority, and each item's deadline. Each item is charged to a *flow*, which is one caller's work on one table, by the cells that it examines and the bytes that it writes or copies.
A flow takes no more of the memory, the processors or the slots for storage than it leaves free. A freed slot goes to the flow that has cost least in about the last second, and a caller's waiting flows divide one share.
There are fewer slots for storage while reads queue for a processor. A recovery never queues, and leaves requests fewer slots. Backups and compactions give way to requests, but never stop.
Heavy bulk work has [a window](pacing-bulk-work.md), which shrinks while other flows' small calls are slow. Like gets in one call share a read.
An item that needs storage waits alone, with no lock held, while the rest of its call is answered. A read that passes 100,000 cells goes on in short slices.
A change that cannot read its row quickly locks only that row, and not the shard.

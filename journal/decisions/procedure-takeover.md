# The procedure log: taking over

## The log comes before the counter

The starting design raises the generation, fences the old log, and creates a new one. Working through a taker that
pauses between those steps showed two holes (by reasoning; that order was not built):

- It wakes after its successors have dropped old logs. Fencing a free name makes an empty log, and its own name is free
  again, so it becomes active with a stale state.
- A taker that died before creating its log looks just like a log that has been lost.

So the order is: create the next log, raise the counter, fence and read the earlier logs. Every generation that the
counter has reached then had a log, and a missing one always means "load a snapshot, or stop". A process that cannot
write to storage also deposes nobody. Entries are numbered across generations, so an empty log under a reused name shows
as a gap. The price is that a taker which dies between the first two steps costs the next one 150 ms.

## Deciding that the active process is gone

Heartbeats are appended by the core's thread every 150 ms, and a standby waits for 1.5 s of silence. One look at the log
counts for at most a quarter of that, so a standby that was paused must look again. Time in which storage does not
answer counts for nothing; time in which only the log cannot be read counts a third. Each generation that was claimed
and never written to adds 1.5 s, so that slow takers do not depose each other for ever.

Nobody waits when a process resigns (it fences its own log), when one restarts and finds its own name on the log, or
when the application knows of a death.

## Do the tests notice?

Mistakes were planted one at a time, and the module's tests run.

| mistake | caught by |
|---|---|
| no fence | `ChaosTest` (every seed), `TakeoverTest`, `SnapshotsTest` |
| a query answered without confirming the generation | `ChaosTest`, 2 of 61 |
| the log cut at the newest snapshot | `SnapshotsTest` |
| a standby's own pause counted as silence | `TakeoverTest` |
| locks not restored; no lock implied on the whole | `RandomTreesTest`, `LockingTest` and others |
| unfair queues; locks not asked for again | `LockingTest` |
| a waiting step's acts not logged | `StepsTest` |
| waiting for children left out of snapshots | `ChildrenTest`, `RandomTreesTest` |
| no check of entry numbers; no check before fencing that a log exists | nothing at first; two tests were added |
| a lost compare-and-set ignored | **nothing**: in the cases tested, a later check stops the taker too |
| patience that does not grow | **nothing**: two slow takers settle without it, and more were not tried |
| replies released before their records are durable | unknown: the run timed out on a busy machine |

`ChaosTest` passes with `-Dseeds=1000`.

## A failure that was the simulation's

On a very busy machine, one Maven run failed every simulated test from some point on, and then hung; the same classes
and seeds passed outside Maven. No stack was captured, so the cause is inferred: the test runner's own thread locks
standard output now and then, a simulated thread that met it there was set aside while it held the logger's lock, and
its run ended first. The simulation now passes output on from its scheduler's thread (`HeldOutput`). No test was changed.

## The rules in brief

A coordinator that gives way or stops first reads its state back from storage, and saves a snapshot from memory if it cannot.
If a log is missing, a standby loads the snapshot again, and never takes that for the end.

While clients and servers look for the active coordinator, each standby holds their question, and answers it on taking over.

A new coordinator assigns no shard until every living server has told it its highest epoch, or for 10 s. This *roll call* shows whether old disks have undone the log's last records.
Servers also repeat their last opens, closes and reports to it, from which it [makes up for lost moves, splits, merges and purges](../bugs/undone-move-left-its-shard-offline.md).
Ten seconds later it asks each server whether it has every shard that is open there. If one lacks such a shard, the loss is listed and the server is evicted: at once if it discarded the shard, and otherwise when the loss has been given up.

# A few costly filters kept a gateway from running any other call

Id: GT4, CI1. Status: fixed.

Found by: CI. In `HostileCallerTest`, sixteen scans run a pattern that would take hours, and a plain write beside them ended with `DEADLINE_EXCEEDED`. The test had passed for a long time. Nothing was lost.

## Cause

We first suspected the new admission, the fair shares and the pace of bulk work. None of them is on this path.

A costly filter gave its processor up every few milliseconds by a sleep of no length. [That had replaced `Thread.yield`](../decisions/gateway-bounds.md#regular-expressions), and we took it for a cure.
But the JDK's scheduler has several queues, and a carrier keeps to one for as long as it is not empty. Every sleeper is woken by the one thread of alarms, and so lands in that thread's queue. With more costly calls than carriers that queue is never empty.
A new call is started by a network thread, and lands in another. It ran only by luck: when two threads shared a queue, or when the carriers got in each other's way.

## Fix

`ComputeTurns` wakes such calls one at a time, in order, with a pause of 0.1 ms before each. The others wait in no queue of the scheduler's, so a carrier soon finds its own empty and looks at the rest.

Sixteen virtual threads that compute in turns of a few milliseconds, and the time until a thread that is started from outside first runs:

| carriers | a sleep of no length: median, longest | one at a time |
|---|---|---|
| 1 | never in 3 s | 2 ms, 20 ms |
| 2 | 130 ms, never in 3 s | 4 ms, 52 ms |
| 4 | 357 ms, 1,970 ms | 1 ms, 16 ms |

The failing case in loops, on cores that had other work. Up to a second of each run is a deadline of its own.

| cores | before: runs, and the longest | after |
|---|---|---|
| 8 | 58, 23.6 s | 25, 2.0 s |
| 2 | 30, 15.8 s | 30, 1.5 s, and 5.5 s for the first, on a cold cluster |

The write has 60 s, and no loop reached that. So we reproduced the starvation and its long tail, and not the failure itself.

Not built: as many permits as there are carriers, less one. A permit must be given back wherever a call waits, and one that is forgotten stops every costly filter. With one carrier it does not help at all.

An independent test at `4aec7cd4` staged it on real processes with one processor, where no put was answered in 20 s. With the fix its case had 297 puts answered, the slowest after 88 ms.

## The same mistake in the server

`RequestScheduler.giveWayIfStarved` had the same sleep of no length, for reads that find all their blocks cached. It now uses `ComputeTurns` too. That was found by reading, and no starvation was staged there.
`RequestSchedulerTest.aReadThatGivesWayOnAStarvedServerLeavesAGapForOtherQueues` was seen to fail without it, but shows only the pause, since the simulation has no carriers.

`MemoryMeter.pause` still sleeps side by side, for 20 µs after each millisecond of a long read. It runs on servers that are not starved too, where one turn at a time would cap all long reads at a few processors. It was neither staged nor changed.

**Tests.** `ComputeTurnsTest`, and `HostileCallerTest`, which is unchanged.

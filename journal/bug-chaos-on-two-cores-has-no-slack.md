# On two cores, a cold start of the whole cluster can take over 60 s

Id: T1, K9. Status: open.

## What a user sees

If all the nodes of a cluster share two cores and lose power together, requests can wait for more than the promised 60 s after the power is back. Nothing is lost, and no answer is wrong.
Give the nodes more processors, or give clients a longer timeout.

## How it shows, and why

`REFLOAT_JAVA_OPTS=-Xmx1g taskset -c 0-1 ./refloat drill chaos --minutes 8` [failed three runs of thirteen](starved-restart.md#where-it-ended) on time. The hunt's profile puts two thirds of a return into
warming sixteen JVMs, which no order of the work avoids. Enough slack would take about a third less work, such as by a lighter transport between nodes.

## What was fixed

In one of those runs the client refused a request as overloaded. A cold server that is catching up answers less than it is offered for a while, which is also what overload looks like.

The client now notes when requests that have waited for a shard are sent to its server. For one timeout after that, it refuses only a request that would miss its deadline, and not one that would wait for half of it.
`OverloadTest.theBacklogOfAnOutageIsNotTakenForOverloadWhileEveryRequestCanBeInTime` failed without that. We did not run chaos on two cores again.
The cost: a true overload just after an outage builds a longer queue, in which some requests may time out instead of being refused.

## What is left to try

The client starts a backlog slowly, with 64 KB in flight. When a call takes a second, that is less than arrives meanwhile, and it adds some seconds to the longest wait.
`NewOwnerTest.theBacklogOfAShardThatOpensJustInTimeIsAnsweredWithinAMinute` shows that in virtual time, and is expected to fail. It passes with a first window that is larger than any credit.
It shows only this part of the bug, since virtual time has no cold JVMs.

The hunt tried removing the slow start, together with making a server's upkeep wait while its log is slow. That gained 1 to 8 s in four comparisons. We did not apply it:
the slow start was itself added after measurements, its removal was never measured alone, and our machine was too busy to do so.

# Overload on real processes

[Shedding](shedding.md) met its targets in a model in which a refusal costs nothing. This page has what real processes showed, and what was changed for it.

## The rig

One server has one core, with a heap of 512 MB and only the quick compiler. Three file nodes, a coordinator and the catalog share a second core, and the load has three more. The load is open and uneven, with 40% gets and 5% increments, and checks every answer. None was wrong.
A run offers half of the capacity, then five times for 12 s, and then half again. The capacity is what 2,000 requests in flight get done, before and after.

**The limit** is that capacity: a server that parses only what it serves loses nothing. **The machine was very busy, and the two readings of the capacity often differ by a factor of two.** The ratios below use their mean, and cannot tell 0.8 from 1.1. Counts and waits say more.
Racks could not be given shares of a core, as in the earlier study, since control groups were out of reach.

## The causes

| seen at version 13 | cause | change |
|---|---|---|
| The server itself refused 310,000 and 354,000 requests in a spell. Most requests failed for a second after the end, and up to 29% for another | Advice came only with refusals. So a fifth of all that was parsed had to be refused, advice lapsed into a flood, and nothing could lift it | Every reply carries it (`Advice`). It is steered so that work waits for half of what is allowed |
| With a timeout of 2 s, up to 120,000 requests timed out | The backlog from before the spell had to travel to the server to be refused | A client refuses, unsent, what has waited twice as long as is allowed |
| With 1,000 clients, 5,000 answers a second fell to 1,000 before anything was shed | The flow's memory was full, and each refused call came back after 20 ms to be parsed again | It stays away for a quarter of the queue's length, up to 1 s |
| With a timeout of 70 s, shedding began after 4 to 10 s. Calls were lost by then, and their retries cannot be shed | A lane that has no credit makes no call, and so tells nothing of its load | A load that the server has never carried, and that fills the memory, is shed when it is 1 s behind |
| A client that heard nothing for a second sent everything again | Advice lapsed just when the server was too busy to renew it | It holds while a call is unanswered, for up to 5 s |
| An heir's new shards waited out its old backlog | Lines went by deadline alone, in the client and in the server, and the backlog had the flow's memory | See below |

## In turn with version 13

| clients, timeout | | answered, over the capacity | timeouts | failed in the first and second second afterwards |
|---|---|---|---|---|
| 8, 2 s | before | 0.63; 0.81; 0.59 | 8,330; 120,239; 47,780 | 67%, 0; 90%, 1%; 41%, 0 and more later |
| | after | 0.84; 0.66; 0.68 | 2,192; 7,130; 0 | 24%, 0; 43%, 1%; 42%, 15% and more later |
| 100, 70 s | before | 0.83 | 0 | 83%, 29% |
| | after | 1.04 | 0 | 23%, 0 |
| 8, 70 s | before | 0.95, and it was shedding already | 0 | 69%, 4% |
| | after | 1.16 | 0 | 27%, 0 |
| 1, 2 s | before | 0.85 | 0 | 79%, 5% |
| | after | 0.87 | 0 | 12%, 0 |
| 100, 2 s | before | 1.00, at only three times | 0 | 50%, under 1% |
| | after | 0.96 | 0 | 27%, under 1% |

The first two rows, and three more pairs with 100 clients and 70 s, had a fault of the rig. It warmed the server up on more cores, and its first capacity was too high, so "half" was nearly all and "five times" was six or seven.
Those other pairs gave 1.25 and 0.87, 1.31 and 0.84, and 1.44 and 1.84. In three of the six runs, one of them with the change, nothing was shed and the p99 was 14 to 27 s. We think that the load then passed for one that the server had lately managed, which gets 15 s.

**So the gain in throughput is not shown.** What is shown is fewer timeouts, a quicker end, and 48,000 to 199,000 refusals by the server in a spell. With 100 clients and 70 s the median answer took 0.1 s, against 0.9.

Before the last tuning, with 100 clients, a timeout of 3 s and costly reads at three times the capacity, 15,361 of 20,327 were refused and 264 timed out. 0.69 of the capacity was answered, on two cores that the clients shared. The recorded check with 128 clients, floods and faults held all of its 69 promises.

The changes were not timed one by one, since the noise was larger than any of them. Each has a test in `SheddingTest`, `ReadBacklogTest` or the client's `OverloadTest`. In the model, the server makes 1 to 3 refusals for each 100 answers, where the old margin meant 25.

## A recovery goes first

A call that has waited for an inherited shard goes ahead in its flow's lines, for the shard's first 5 s. It may take the flow's share of the memory from half to two thirds. In the client it gets a lane of its own, if the usual one is backed up with other work.

Two servers had a core each. 100 clients kept 50,000 requests in flight to one, and the other was killed. Its shards were open after 0.3 to 0.6 s.

| until every orphan had answered, s | an idle client | the busy clients too |
|---|---|---|
| before | 8.7; 8.2, which is when the load ended | the same |
| after | 0.58; 0.70 | 1.9; 1.5 |

The idle client had the longer timeout, which is why it waited so long: see the last section. Requests that are made after the shard has opened wait as all others do at that heir.
Our first form asked the shard's bequests whether it was inherited. They are dropped when it has loaded, so the head start ended just as it was needed. Only the test with a real server showed that.

## What failed

- **A fixed short wait.** Throughput depends on the queue, since a longer one makes larger batches. One server did 14,000 a second at a wait of 50 ms, and 24,000 at 2 s. So the allowance doubles while throughput is under nine tenths of its peak.
- **Steering by what clients say they have offered, from the first moment.** A backlog tells of its offers seconds late. The share fell to 1%, and the server then stood idle for half a second. It now stays put while items from before the spell arrive.
- **Raising the share at full step when the queue is empty.** With 50 clients the model's server made 9 refusals for each 100 answers, against 3.
- **A window in the client, of as many requests as were answered within the allowed wait.** Not built. By arithmetic, a client whose way is a little slower than another's would get almost nothing.
- **Serving the new before a stale backlog,** until that has waited 5 s. After a server's loss the worst second's p99 was 3.0 and 14.4 s, against 2.2 and 1.8. In some of those runs the survivor was simply overloaded. It was not kept: see the brownout below.

## Cost

Clients of versions 12 and 13 hear advice only in refusals, which are now rarer. In the model they get 74 to 89% of the capacity from an overloaded server, where they got over 95%. That was measured before the last tuning, and not on real processes.
A call that finds no room may stay away for up to 1 s. A burst that takes over a second to make, and that fills the server's memory, is now shed. A reply has one more field during a spell, which older clients ignore.

## What stands in the way

- **A brownout of 2 s is missed.** One of two servers was killed at 40% of their capacity. For three seconds the cold heir answered 6,000 to 7,500 a second of the 8,400 offered, and latency was normal after 7 s. Its work waited 3,100 s in all for storage, and 1,200 for a processor. No order of a queue helps while less is served than is offered.
- **1,000 clients on one core.** 0.57 to 0.73 of the capacity was answered, the p99 was 10 to 14 s with a timeout of 70 s, and it was not normal after 6 s in one run of two. With a timeout of 2 s, 18% of the failures were timeouts. Those runs came before the last tuning, and the load's three cores were nearly full too. Each call is parsed on one of two loops, which took half of the server, so gets lay unread until their calls were lost.
- **Blocking scans wait an overload out, so an open load of them is never reduced.** With 2% of scans at version 13, five times the load left the others 0.32 to 0.44 of the capacity, and at 70 s the queue still grew 20 s afterwards. That was not changed.
- **Within a flow the nearest deadline goes first.** So behind a standing queue, a client with a timeout of 100 s waits for as long as others with 70 s keep it full, up to 30 s. We saw 12 s. Going by age would put short timeouts behind a backfill.
- **A load that the server has lately managed is suffered for 15 s,** as the promise about pauses asks. Waits reached 8 s after a loss.
- **The share rises by about 7% a second** when the server gets faster. With one client the queue was nearly empty for the last four seconds.
- **`drill overload` on three cores is no test.** Its search found 468 writes a second, by latency, and five times that was nearly all answered. It failed for a quiet table's p99 of 3.05 times the usual, against 3.
- [The long wait of bulky writes beside slow uploads](../bugs/slow-links-held-the-queue.md) was not run again. By reading, a small one waits for a whole round of the large ones, each of which holds the room for at least 250 ms.

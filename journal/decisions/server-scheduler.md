# Overload that outlasted its cause, and the scheduler that replaced the gates

## The problem

Chaos on two processors missed the limit of 60 s in three runs of three, after several rounds of patches. An independent review found why,
in virtual time. One server runs under chaos's load. If a read of storage always takes 100 ms, it keeps up. If storage takes 500 ms for two
minutes and then 100 ms again, it never catches up. The system had two stable states, and a passing fault moved it into the bad one.

Our own patches held it there. After one second a server refused the rest of a batch. The client answered that by narrowing to two calls. Changes
that read their row went one by one, under the shard's lock. So the slower storage was, the fewer reads were in flight, which is
the opposite of what slow storage needs. Meanwhile flushes added files faster than compaction could merge them, and each read had more files to ask.
The root was that a server never learned how long its caller would wait, and guessed.

## What we chose

- **Every item carries its deadline, and a call is admitted once**, against the [memory budget](server-memory-budget.md). Nothing is refused for being slow.
- **An item that needs storage waits alone.** It is first tried from memory. If a block is missing, it queues for one of 512 slots and is made again
  on its own thread. An increment pins the blocks that it fetched, and reads again under the lock, where it may not wait.
- **An item is dropped only if its turn comes too late**, which means with less time left than twice what such items have taken of late.
- **Replies grant credit**, which is a share of the memory still free. The rest of a backlog waits in the client, in a lane for each table and kind.
- **A table takes no more than it leaves free**, of memory for requests, of processors and of slots for storage. So a table that comes later finds room
  at once. The last eighth of the memtables and of the log is likewise kept for the tables that did not fill them.
- **Recovery comes first for storage**: it never queues, and requests get a quarter of their slots meanwhile. Compaction that is behind never queues either. Other
  compaction does not begin while requests are queueing. A shard that is behind is not flushed merely for age.

### Answering items singly, on a network that loses messages

A call that may last 70 s cannot have a timeout of 5 s. But with a timeout of 70 s, one lost message costs 70 s.

| option | why not, or why |
|---|---|
| Separate lanes for puts and increments, and a long timeout (the review's experiment) | A lost message costs the whole timeout, and a get still waits for the slowest of its batch. |
| A stream of answers, with heartbeats | It needs a second kind of call in every `Network`, and numbering to notice a lost answer. |
| Refuse what needs storage, and let the client send it alone | The server keeps no state, but a long wait still needs a long timeout. |
| **Reply in parts, each with a ticket for the next** | Plain calls. A part comes within 2 s even if it is empty, so 5 s of silence means a lost message and nothing else. A ticket that is not redeemed tells the server that the caller has gone. |

Only the last was built. A call whose items are all in memory is one round trip, as before.

### Who refuses the excess

With credits, the backlog of a lasting overload is in the client, so that is where it must be refused. But a backlog alone is no sign of overload. An
outage leaves one too, and refusing then would turn waits into errors, and would also hide long waits from the check of the 60 s. So a lane refuses only after a quarter of the
timeout in which its server answered all along, and answered less than it was offered. It then refuses what would wait over half the timeout.

## What it shows

`SlowStorageTest` is the review's case, after an outage of 35 s. It takes 15 s to run.

| longest wait of requests made | before | after |
|---|---|---|
| in the first 20 s of slow storage: puts; increments | 64 s; half fail at 70 s | 9.5 s; 13 s |
| in the rest of it | most puts and increments wait 65 s or fail | 0.6 s; 3.1 s |
| 20 to 40 s after storage has healed | puts 67 s; over a quarter of increments fail | 0.6 s; 0.8 s |

Chaos on two processors (`REFLOAT_JAVA_OPTS=-Xmx1g taskset -c 0-1 ./refloat drill chaos --minutes 8`) had failed with the seeds 361161, 11627574 and 1084549.
At `21b7a56`, which has the scheduler, all three passed, with longest waits of 45, 40 and 45 s. At `269c6e6`, which has much else besides, all three failed again.

`./refloat drill overload` **does not meet all its targets at once.** These runs were on eight cores, four of them for the cluster. In each, nobody was evicted, every answer
was right, 97% or more of the excess was refused at once with a hint, and latency was normal within 8 s.

| design | capacity, writes a second | goodput (target 0.8) | quiet table's p99, usual and overloaded (target 3 times) |
|---|---|---|---|
| a credit of 4 MB, backlog on virtual threads | 38,812 | 1.14 | 68 and 1,057 ms |
| while tables share a server, each gets half the processors and about 512 KB of credit | 53,156 | 0.66 | 73 and 176 ms |
| the same, and a table's lanes are shed alike when the server is short of processors (kept) | 75,937 | 0.70 | 122 and 225 ms |

A shared server's credit [was later fixed at 768 KB](starved-backlog.md), and the next two runs met every target: goodput 0.90 and 0.95, with the quiet p99 at 2.43 and 1.45 times its usual, at capacities of 40,500 and 60,750.

The capacity that the search finds differs by a factor of two from run to run, which moves the ratio more than these designs do. It is found in steps of 10 s, so it
may be more than the cluster can keep up once it flushes and compacts. A small credit also makes the busy client's own pauses cost throughput. We have not told these apart.

Against the commit before the scheduler, `drill rack-loss --shape small` on 32 cores had the same blackout from detection (0.31 to 0.41 s before, 0.31 to 0.38 after).
`drill steady --shape tiny --only batched` on eight cores lost about a tenth: 211, 236 and 240 thousand writes a second before, and 225, 181 and 205 after. A larger
credit did not bring it back, and a profile puts only a few percent in the new code.

## Wrong guesses

- **We held a call's first part for up to 2 s, like the others.** A client allows only 64 scans of which it has heard nothing, so slow storage limited scans to 32 a
  second: slowness lowered concurrency again, in new clothes. The first part now comes within 20 ms.
- **A fair queue for processors was not enough.** The quiet table's p99 was 1,057 ms against a usual 68. Virtual threads are not preempted, and we believe that a
  carrier which keeps starting the next queued call never looks at threads woken from outside. A backlog is now worked off by threads that the system schedules, and the p99 fell to 432 ms.
- **Most of the rest was the drill's own.** Its JVM holds the busy client's backlog, and stopped for 100 to 276 ms every second to collect, with the quiet client inside it.
  A collector that should not pause (ZGC) made it far worse. The quiet client is now a process of its own.
- **Neither a smaller credit nor fewer processors bought latency alone.** In short runs the quiet p99 was 432 ms with neither, 329 with a credit of 512 KB, 445 with half
  the processors, and 193 with both.
- **Two requests behind a lost message looked like overload**, and the simulation's last scan was refused. An estimate now needs 32 requests, and a window with no stall in it.

## What it cost

It removed the limit of one second, cold lanes, the narrowing of lanes, slices, the two kinds of turns, small reads and the cache's list of arrivals: 1,190 lines, and two fixed
durations. It added 2,800 lines, so the code has grown, and one fixed duration, the deadline of a caller that gives none. Three more are fractions of the timeout of a call.

## When an item is dropped

If a flow's queue keeps growing, the server sheds its items that have waited 100 ms. Otherwise an item is dropped only if it cannot end by its deadline.

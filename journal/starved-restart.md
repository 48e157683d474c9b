# Chaos on two cores, second attempt: count the calls, and start a backlog slowly

## The problem

After [the first attempt](starved-backlog.md), `REFLOAT_JAVA_OPTS=-Xmx1g taskset -c 0-1 ./refloat drill chaos --minutes 8` had no slack against the limit of 60 s. Run three at a time on eight-core machines,
five of six seeds failed at `39ee70d`. The worst case was always the same: every node loses power, and sixteen cold JVMs must start and work off a minute of requests on two cores.

This time we measured before guessing. Seed 317658881 loses the whole cluster in its first half minute, so one try takes two minutes. We profiled every process, counted every call by its method,
and recorded each reply as the client saw it.

## What the measurements showed

- **Requests were about 4% of the work.** The whole cluster made only 1,000 calls a second, at about 2 ms of processor time each. While nodes start, 38% of their time goes to the compiler and 28% to the interpreter.
  So what matters is the *number* of calls, and about half of them were housekeeping: polls, pings and new log segments.
- **The client attacked the nodes that it was waiting for.** Each waiting request was sent again about once a second, to servers that were dead or had no shards yet. That was more calls than all nodes made together.
- **Log writers changed segments every other second.** With forty threads waiting for two cores, one copy of three is always 100 ms late. Each change costs some twenty calls and two entries in the catalog.
- **A server that had just opened a shard was given a minute of backlog at once.** It then answered nothing for up to 10 s, while its other shards were still opening. The oldest requests ended together with the newest.
- **Limits that suit a healthy machine evicted healthy servers and deposed healthy coordinators.** A collection that needs 60 ms of processor took 1.5 s.

## What we changed

| change | where | what we saw |
|---|---|---|
| A shard that refuses as absent, or whose server cannot be reached, gets one *scout*. The other requests wait in the client until the scout is taken. Shards that are opening already worked so | `Route` | In 10 s, 1,000 waiting writes are sent at most 1,050 times (`NewOwnerTest`) |
| The backlog of an outage of over 5 s starts with 64 KB in flight, and doubles with each round of answers, as TCP's slow start does | `Lane` | See the last two rows of the next table |
| A table's queues on the server go by deadline, not by arrival | `FairQueue` | Nothing, by itself. We kept it, since without it the oldest request has no claim to go first |
| The grace for a slow copy grows with the scatter between the *first two* copies, up to 1 s. The third is left out, or a node that slowed down gradually would raise its own limit | `PeerHealth` | Changes of segment in one restart fell from 44-53 to 21-24 |
| The limits on servers, and on opening a shard, stretch up to threefold while the coordinator or the median server keeps waiting for its log or a processor | `FailureDetector` | No eviction in the 21 runs of the last row below |
| A standby waits three times the longest silence that the log has lately survived, up to 4.5 s. Pings wait twice as long as answers have lately taken | `Standby`, `PeerPath` | Needless takeovers still happen when the first stall is the long one |
| Fewer polls, shared streams for the calls that never cease, and no metrics in Ratis | the catalog | With the changes above, 970 calls a second during the backlog became 705 |
| Compactions and flushes for age wait while requests queue | `Upkeep` | Not measured alone |

The grace, the limits, the patience and the pings stretch only where there is lateness, so a healthy cluster keeps its limits. None adds a duration of its own.

Two settings of a *local* cluster changed too. **They are not the store's gain**, and a deployed node does not get them. With five or more nodes to a core, heaps of up to 512 MB use the serial collector, because G1's threads wait for
each other and each also waits for a core. And the code cache keeps its usual size without the optimising compiler. At a fifth of that size, every node made a full collection of about a second just as its backlog arrived.

These are the seconds until the last shard served, after the loss of the cluster in seed 317658881. The machines differ by up to a half, so each row ran on the same four.

| | runs at once on eight cores | seconds |
|---|---|---|
| `39ee70d` | 4 | 45, 52, 54, 59, 60, 66, 71 |
| scouts and the longer grace | 4 | 59, 63, 66 |
| and stretched limits, queues by deadline | 4 | 49, 66, 67, 73, 84, 88 |
| the same with the serial collector | 4 | 52, 62, 67, 70, 70, 72 |
| and slow start, fewer polls, a larger code cache, upkeep that yields | 3 | 37 to 52 in seventeen runs; 61, 61, 66 and 70 in four |

The client gives up at 70 s, so that figure means "70 or more" in most runs. The last row had one run fewer beside it, and several changes at once, so we cannot say how much each gave.
**The changes of the second and third rows cut real waste, and did not shorten the wait.** Whatever they freed was taken by calls that grow to fill the processors, such as small appends.

## Tried and dropped

| | result |
|---|---|
| `SCHED_BATCH`, for longer turns at a core | 44, 54, 61, 71 s against 45, 66, 60, 71 |
| No replay of the start-up cache's profiles (`-XX:-AOTReplayTraining`). It nearly halves the processor time of one start | Worse in four runs of four: 61 to 71 s. What is not compiled early is interpreted under the backlog |
| Less inlining in the quick compiler | Better in four pairs of six, so we adopted it. Twelve restarts each in `drill power-loss --like-chaos` then gave means of 40.3 s with it and 38.8 s without |
| A young generation of 24 MB, and no huge pages | 39.1 s in the same twelve |
| Higher and lower thresholds for compiling | Nothing that we could tell from noise |

## A step backwards on the way

One combination failed twelve runs of twelve, which was worse than where we began. It had the lesser inlining, and the new screening of requests, which loads protobuf's descriptors at the first large request. The start-up cache
had never seen one. So each file node and server loaded some seventy classes on its network thread just as the flood arrived, and the catalog found them silent. The rehearsal that makes the cache now writes a large value.

## What is left

A restart costs about 70 s of processor time, over half of it for compiling and interpreting, which two cores cannot do in under 35 s. A backlog is worked off at about 3,000 requests a second against 1,000 that arrive.
So the slack is about a quarter on two ordinary cores, and a machine that is a third slower again still fails. The profile is flat, with gRPC's headers at a fifth. The next gain has to come from a cheaper call.

# Chaos on two cores, second attempt: count the calls, and start a backlog slowly

The slow start that this page arrives at [has since been removed](../bugs/chaos-on-two-cores-has-no-slack.md#the-backlog-no-longer-starts-slowly).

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
| The backlog of an outage of over 5 s starts with 64 KB in flight, and doubles. At first it doubled with each round of answers, as TCP's slow start does; see [below](#the-long-runs) | `SendQueue` | See the last two rows of the next table |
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

## The long runs

The first storm now passed, so we ran the whole eight minutes. With two runs on each machine, two of six passed, and with three, four of twelve. The rest failed in late storms, when each server had more data than its cache.
`drill power-loss --like-chaos --data-mb 30 --outage 35s` repeats that in four minutes. It showed four more faults, and the first was one that we had just made.

1. **Slow start had two stable states.** After a long outage the oldest requests are about to run out of time. They filled the small window, were refused as too late, and were sent again 20 ms later. None was answered,
   so the window never grew, and the next oldest became too late in their turn. What was too late is now not sent again for 5 s, and the window also doubles every 5 s whatever the answers.
   In eight runs of the first storm each, that took a median of 54 s, and doubling each second with no regard to answers took 67 s (though always on the two cores that also take the interrupts).
   Without [a server's second set of network threads](requests-before-parsing.md) it was 50 s, so a server with two processors does without them. These differences are within the noise.
2. **Cold reads blocked each other for memory.** Up to 256 began at once. Each took a part of what it needed and waited for the rest, so they ended one at a time, and a server answered no read for 10 s.
   The number that may begin is now the budget divided by what such reads have lately needed. In one pair of runs each, the time from the last open to the end of the backlog fell from 33 s to 15 and 23 s.
3. **A short scan waited out the backlog once for each shard that it crossed**, since each page was a new request. A page that follows a short one now goes first.
4. **Planned work competed with the backlog.** Splits took a shard offline for 10 to 17 s with its backlog behind it, and finding the middle of shards for automatic splits took a tenth of the servers' time.
   While the limits are stretched twofold or more, the balancer now waits, and so do operators' splits, merges and moves for up to 30 s after a recovery.

A standby that found a rival's new log also stepped over it after a fixed 1.5 s, which cost 3 s in most restarts. It now waits longer where its own calls are slow.

**The drill had changed under us too.** When the balancer was built, chaos was given thresholds so low that its table grew to 110 shards, twice as many as before. All the long runs above had those.
The target was chaos with its load unchanged, so they are now the option `--eager-balancer`, which the project's tests use. With it, and with the first, second and half of the fourth cure, three runs of eight had failed when we stopped them after about seven minutes.
With all four cures, three of four failed. **So the eager form still fails on two cores**, and passes on eight.

## Where it ended

**It is better, and it is not cured.** These are all the whole runs with the load unchanged.

| commit | on | passed | longest waits, s |
|---|---|---|---|
| `52d83d06`, before the last change to the window | eight-core machines, one or two runs on each | 4 of 7 | 14, 16, 51 and 55 passed; 60.4, 65 and 70 failed |
| `4f99bc03`, [the independent check](../runs/promise-check-balancing.md), five fresh seeds | a four-core machine each | 5 of 5 | 35, 40, 47, 48, 54 |
| the same product, with the three seeds that first showed the fault | an eight-core machine each | 1 of 3 | 361161: 10. **1084549: 68.** **11627574: 48, and then the client refused a probe as overloaded** |

In the failure at 70 s that we read through, every shard was open after 38 s. The storm before it had left 70 s of requests, and the servers then answered hardly faster than new ones came. Meanwhile a standby took over, and the catalog
changed its leader twice, both only because of pauses. No run lost a write or gave a wrong answer.

## What is left

A restart costs about 70 s of processor time, over half of it for compiling and interpreting, which two cores cannot do in under 35 s. A backlog is worked off at about 3,000 requests a second against 1,000 that arrive.
Machines that look alike differ by a half, and a storm without a loss of the whole cluster costs only 10 to 20 s. So the slack is thin, and a slow or busy machine can still fail.
The profile is flat, with gRPC's headers at a fifth. The next gain has to come from a cheaper call, and from takeovers and elections that bear a pause of two seconds when everything is slow.

## The count of fixed durations

None of the changes here adds a duration that is not derived from `Timeouts` or from the timeout of a call. This command counts the named durations and back-offs in the product. It gives 186 at `8b81dd5`, 137 at `39ee70d`, and 142 at `4f99bc03`,
which also has the console, the gateway, the balancer and the new repair. (An independent review had counted 174 at `8b81dd5`, in another way.)

    git grep -E 'static final.*(Duration\.of|Backoff\()' COMMIT -- '*.java' | grep -vcE '/test/|drill/|simulation/|localcluster/|fuzz'

# On two cores, a cold start of the whole cluster can take over 60 s

Id: T1, K9. Status: open.

Found by: the independent hunt at `0c425d1a`.

## What a user sees

If all the nodes of a cluster share two cores and lose power together, requests can wait for more than the promised 60 s after the power is back. Nothing is lost, and no answer is wrong.
Give the nodes more processors, or give clients a longer timeout. In [the closing runs](../runs/closing-runs.md) a wait was 73 s on two cores, and 67 s on three busy ones that also ran two gateways.

## How it shows, and why

`REFLOAT_JAVA_OPTS=-Xmx1g taskset -c 0-1 ./refloat drill chaos --minutes 8` [failed three runs of thirteen](../decisions/starved-restart.md#where-it-ended) on time. The hunt's profile puts two thirds of a return into
warming sixteen JVMs, which no order of the work avoids. Enough slack would take about a third less work, such as by a lighter transport between nodes.

## What was fixed

In one of those runs the client refused a request as overloaded. A cold server that is catching up answers less than it is offered for a while, which is also what overload looks like.

The client now notes when requests that have waited for a shard are sent to its server. For one timeout after that, it refuses only a request that would miss its deadline, and not one that would wait for half of it.
`OverloadTest.theBacklogOfAnOutageIsNotTakenForOverloadWhileEveryRequestCanBeInTime` failed without that.
The cost: a true overload just after an outage builds a longer queue, in which some requests may time out instead of being refused.

## The backlog no longer starts slowly

The client [began a backlog](../decisions/starved-restart.md) with 64 KB in flight. When a call takes a second, that is less than arrives meanwhile. Now the server's credit alone bounds it, and the oldest still go first.
The backlog waits in the clients, so a server sees it only as a slow log: one append after another takes over 62 ms. While that is so, splitting ahead waits, for at most 60 intervals or 8 MB.
In the minute after a recovery, compactions then wait too, unless their shard is behind, and flushes for age and of bequests wait six times as long, as they now do under any backlog.

This is the hunt's patch, with one change. It let compactions wait whenever the log was slow, so on storage that is always slow they did not begin until files piled up.
`UpkeepTest.aLogThatIsAlwaysSlowDoesNotPutCompactionsOffForEver` fails without the limit of a minute.

These failed without the patch: `NewOwnerTest.theBacklogOfAShardThatOpensJustInTimeIsAnsweredWithinAMinute`, `UpkeepTest.anHeirPutsOffTheFlushOfItsBequestWhileItsLogIsSlow` and `SplitAheadTest.roundsWaitWhileTheLogIsSlowButNotWithALongTail`.
The cost: a server that dies while its log is slow leaves a longer tail, dead logs are released up to 25 s later, and a cold server gets more at once. We did not measure `drill overload` or `drill rack-loss` again.

## The runs

All were on two cores with `-Xmx1g`, one after another. Nothing else was meant to use those two, but the rest of the machine was very busy, with a load of 80 to 160 on 32 cores.

| `drill chaos --minutes 8` | acknowledged writes | faults | longest wait | |
|---|---|---|---|---|
| seed 993923699, before flushes and compactions waited as they should | 370,525 | 99 | 51.9 s | **failed**: 24 probes were refused. Nothing lost, and no wrong answer |
| seed 1084549 | 407,854 | 75 | 54.8 s | passed, with three waits of over 52 s |

There was no time for seeds 1476067351, 11627574 and 317658881, for fresh ones, or for `--eager-balancer`.

The slow start once collapsed under `drill power-loss --like-chaos --data-mb 30 --outage 35s`, so we ran that too, with one loss and seed 1. All passed. The gain is a few seconds, which is also how much two like runs differ.

| in the order of running | shards open, s | probes answered, s | backlog gone, s |
|---|---|---|---|
| with the patch | 27.5 | 40.0 | 41.9 |
| without | 28.4 | 41.8 | 45.1 |
| without | 30.0 | 48.3 | 52.2 |
| with | 30.4 | 42.3 | 45.0 |
| with | 24.0 | 37.8 | 40.0 |

## A slow spell is no longer taken for overload

In the run above that failed, every disk had been 1.7 s slow for 16 s, and the client refused probes within 0.2 s of the end of that. It went by the rate of answers in its last window of 17.5 s, and a server that falls behind looks the same whether the load has grown or its disks are slow.

The client now remembers the most requests of each kind that a table has answered it in one window (`PeakThroughput`). While it offers no more than one and a half times that, it takes slowness for a fault, and refuses nothing until that has lasted for a whole timeout, or a request has timed out.
`OverloadTest.aSlowSpellUnderTheUsualLoadIsWaitedOutWithNoRefusal` fails without that. `drill overload` passed once with it (seed 1192240443).
The cost: when capacity falls for good, or *other* clients bring the overload, a steady client's requests may time out for one or two timeouts before it refuses them at once.

These runs were on two cores with `-Xmx1g`, while the rest of the machine was busy. None of the violations that we read was a refusal, but neither was there one in the run without the fix, so only the test shows the cure.

| `drill chaos --minutes 8` | acknowledged writes | faults | longest wait | |
|---|---|---|---|---|
| seed 993923699, without the fix | 353,945 | 89 | 54.3 s | passed |
| seed 993923699 | 132,453 | 31 | 60.3 s | **failed** after a power cut: a coordinator was active after 36 s, and all shards were open after 50 s |
| seed 11627574 | 106,276 | 19 | 62.7 s | **failed** likewise: 36 s and 60 s |

## A coordinator no longer resigns for a brief starvation

In [the check of version 8](../runs/promise-check-version-8.md), a coordinator on two cores resigned twice, half a minute into the recovery from a power cut. Its servers were too busy opening shards to answer for 2 s.
That limit now stretches with the others, up to threefold, and `SlowCoordinatorTest` failed without that. A standby also counted the time before a generation began against it, when it judged whether servers could find it. That fix has no test.
Standbys still take over when starved file nodes hold the procedure log up for seconds. **The same seed still broke the 60 s afterwards,** with 102 and 95 s where it had taken 107 and 101, and one coordinator still resigned.

## Backlogs leave the opens alone

An independent trace at `67bf8071` found that opening the shards is about 1 s of the work. Clients' backlogs, needless resignations and the calls that slowness sets off take much of the rest.

- **An opening shard gets only a scout again.** `cae8c171` had sent it the whole backlog, and eased `NewOwnerTest` to match; that case is back as it was. "Still at work" no longer counts as serving while an heir may just be holding the scout. The cost is one round trip after a quick recovery, unless the map's news comes first.
- **A server that is slow to answer gets fewer and larger calls** (`CallPacer`). In `NewOwnerTest.aServerThatIsSlowToAnswerGetsFewerAndLargerCalls` it got 29 without that, where 14 are allowed. While it is slow, a request may wait up to 1 s more in the client.
- **Late answers count.** The coordinator's call to a server had 1 s, so a server that always took longer could not be reached: the coordinator resigned, or evicted it. Now a call with 3 s stays open beside those that fail.
  The test, `FailureDetectionTest.serversThatAnswerLateAreNotTakenForUnreachable`, showed another bug: a server 400 ms away was evicted for losing large packets, since padded calls were also held for 400 ms and the small ones after them were not. Padded calls are no longer held.
- **Small stretches of a log are read side by side,** and not three at a time. A writer on slow storage leaves many. `RecoveryTest.manySmallStretchesAreAllReadAtOnce` fails without that.
- **Slowness sets off fewer calls.** A standby asked twenty copies whenever the log was quiet for 250 ms. That wait now grows with how long answers have lately taken (`UsualDelay`), and in `SlowFollowerTest` 421 calls become 270.
  The same for a server's questions about clocks was taken out again. With it, `AnchoredClocksTest.briefSuspensionsOfEitherOfTwoMachinesDoNotAddUp` found a timestamp about a second behind, on 1 seed of 30, and without it on none. That is too few to prove it the cause, and a sweep of 500 seeds ran out of time. But it had shown no gain.

To let a new scout inherit the last one's backoff would spare more calls, but failed `NewOwnerTest.aScoutThatTimesOutStrandsNobody`.

## The runs with those changes

These are all the runs of the independent check's scenario `starved`, unchanged: 19 nodes on two cores, and the clients on those and a third. **Every one broke the 60 s,** and no other promise.
The machine's load was 70 to 180 on 32 cores, and just after the third run its host was seen to take 30% of each core. So the runs show no gain, and could have hidden one.

| build | seed | longest outage |
|---|---|---|
| before | 415526007 | 124 s |
| scouts and spaced calls | 415526007 | 111 s |
| the same under a profiler | 415526007 | 109 s, and the last scans failed |
| all of the above, and reconnections that back off, which were not kept | 415526007 | 123 s |
| all of the above | 807313371 | 117 s |
| all of the above | 871064391 | 116 s, and the last scans failed |

A coordinator was active only 30 to 48 s after the start, and opens then took another 20 to 35 s. The profile is flat. Until a coordinator is active, compilers take 37%, network threads 27% and the main threads 17%. Afterwards network threads take 40%, about half of it inside gRPC and Netty, and compilers 19%.
Not tried: a server that gives no credit while it has shards to open, and putting picocli, which is loaded from its jar at each start, into the start-up cache.

## Nodes know when they are starved

[A third attempt](../decisions/cpu-pressure.md) found that most of the work after a cold start was what lateness itself set off. Each process now measures its waits for a processor, and does less of that meanwhile. That page has each change's gain and cost.

`StarvedStoreTest` counts a simulated cluster's calls while every message is up to 400 ms late: about 170 a second (145 when it was written), against 220 when nodes are not told of the slowdown, as before. Its first draft had 200 ms, where the gain is only a tenth, and too unsteady to assert.
Both cases of `RequestSchedulerTest` fail with the old scheduler.

These are all the whole runs of `starved` before and after. Each had three cores of its own, on a machine whose other cores were full. **Four of the six runs afterwards still broke the 60 s.** None of the six broke another promise, or failed its last scans.

| seed | longest outage before | afterwards | longest wait in each power cut |
|---|---|---|---|
| 415526007 | 99 and 75 s | **84 s** | 32, 84 s |
| 807313371 | 72 s | **66 s** | 37, 58, 69 s |
| 871064391 | stopped at over 72 s | **64 s** | 35, 53, 67 s |
| 453514929 | | **70 s** | 36, 74 s |
| 766677068 | | 49 s | 52, 52 s |
| 273419634 | | 53 s | 55, 56 s |

Only the last two compared clocks as often as ever, and all six still stretched replays' waits for memory. The last column counts from the first start of a process, some seconds sooner than the check does.
A later cut is the worse one: its opens take 10 to 28 s, where a first cut's took about 4 in the two runs that we read. We did not find out why. It inherits longer tails, more runs and operations under way.

## One more run

Seed 415526007 at `aa20d2d4`, on three cores of a machine with a load of about 150, had outages of up to 55 s under load. **Its last scans failed** after 70 s. Nothing was changed for it, but its logs show three things.

- **A later cut is slow even with no backlog.** The last one has no load at all. From the time's cold start to the last open it took 24 s, where the first cut took 7 s under load. So the cause lies in what the shards inherit, or in the machine's speed, and not in the clients. Each inherited run is opened by a read of its own, and those have not been counted.
- **A starved coordinator's limit on silence is stretched twice.** After a rack's loss, a new coordinator evicted the silent server after 24 s, which its detector counted as 6.8 s. The limit is tripled, and besides that a tick counts for at most 0.2 s however late it is. We left that, since there was no time to show that a shorter wait evicts no healthy server.
- Servers went on marking the time in the catalog beside an active coordinator, about once a second each, and single marks took up to 12 s.

## At version 13

Seed 186203552 held every promise, with a longest outage of 54.4 s, where the aim is 30. Both long outages were power cuts, and the lost racks took about 15 s. So it is still the cold start, and not admission.

## Less warm-up

[A fourth attempt](../decisions/warm-up-work.md) found that nine tenths of a restart's work, without load, is each JVM's warm-up, and took a fifth off it. On six fresh seeds the longest outages were then 43 to 55 s.
**Two of the six still broke the promise,** with two writes and three long scans that took over 60 s.

## What is left

**There is still no slack.** Only less work in a cold start would give it. `NewOwnerTest.soIsOneOfLargerValues` is expected to fail: with values of 4 KB, more arrives during a slow call than the credit lets be in flight.
It shows only that part of the bug, since virtual time has no cold JVMs.

# Thirty servers at the close

## The question

Does a rack come back sooner than it did at `421a3865`, with a hundred clients, data at rest and cold caches?

One machine cannot say. [That load fills its 32 cores](twentieth-with-many-clients.md) under either build, so the blackout there shows who had the processors.
[The earlier runs on separate machines](where-the-time-goes.md) cannot say either, since each build had other machines, which differ twofold in speed.
So both builds were to take turns on the same machines, three times each. Thirty servers in 15 racks are the fewest that give each heir the user's share.

**It was not answered, because the old build never reached its fault.** Its drill needs over five minutes to put the data at rest, where today's needs 70 to 100 s, and our limits of 300 and 260 s stopped it.
We had tried the script only with 2 MB, and blamed the first stop on a wrong word in our wait without reading the log. That cost 22 of the 82 core-hours, and the rest did not allow three such runs.

## The runs

The machines were as [before](where-the-time-goes.md#thirty-servers), and the build was `d33a84ed`. Every run had a new cluster, and lost one rack once. Shards had seven files, and page caches were dropped 30 to 50 s before the fault.

    refloat drill rack-loss --fault outside --lose-rack lost --shape full --servers 30 --clients 25 --log-mb 256 --data-mb 100 --warm-up 70s --observe 10s ...

**The hosts were busy.** In each run they stole about a tenth of the median machine's processors, and half of the worst one's. The p99 was over 100 ms before every fault, so every second counts as brownout.
None of 103 million writes was lost or wrong, and no request failed or was refused during a loss.

| seed | what was lost | blackout, s | p99 before, ms | bystanders' p99, ms |
|---|---|---|---|---|
| 9201 | a rack, after only 40 s of warm-up, and with caches dropped 3 s before | 1.60 | 525 | 444 |
| 9202 | a rack | **0.84** | 151 | 266 |
| 9203 | a rack | **0.96** | 204 | 557 |
| 9204 | a rack | **0.80** | 179 | 264 |
| 9205 | a rack, and two more that each had only one leader's machine | 4.06 | 347 | 345 |
| 9207 | a rack with both leaders | **3.19** | 199 | 1,422 |

We lengthened the warm-up after seeing the first run, in which a server still took 0.9 cores. We stopped 9206 as it began, to put the leaders into the lost rack.
9205 reported a failure, since the lost servers had flushed some of their logs before the fault. The others passed.

## Where the time goes

[The limit](where-the-time-goes.md#the-limit) is 0.2 s. These are the seconds from the fault until half of the heirs, nine tenths and the last had finished.

| | 9202 | 9203 | 9204 | 9207, with both leaders |
|---|---|---|---|---|
| *the verdict* | 0.19 | 0.18 | 0.25 | 0.17, and a coordinator at 0.83 |
| has its command | 0.28, 0.33, 0.38 | 0.22, 0.43, 0.60 | 0.34, 0.35, 0.43 | 1.25, 1.27, 1.53 |
| has opened its shards | 0.30, 0.39, 0.45 | 0.29, 0.53, 0.69 | 0.42, 0.49, 0.59 | 1.27, 1.29, 1.55 |
| each shard has answered | 0.57, 0.77, 0.84 | 0.65, 0.83, 0.96 | 0.59, 0.70, 0.80 | 1.66, 2.38, 3.19 |
| the long tail | 0.07 | 0.13 | 0.10 | 0.81 |
| times the limit | 4.2 | 4.8 | 4.0 | 16 |
| heirs, of 28 | 26 | 25 | 23 | 26 |
| requests to orphans: median, p99, in ms | 199, 543 | 176, 748 | 265, 678 | 518, 2,535 |
| the first nine tenths' machines after the opens: computing, kernel, disk, stolen, idle, in percent | 39, 28, 1, 11, 21 | 39, 28, 1, 11, 21 | 37, 26, 1, 8, 28 | 45, 29, 1, 10, 16 |
| such an heir's threads: running, queued for a processor, in s | 0.56, 1.48 | 0.59, 1.51 | 0.54, 0.94 | 0.60, 2.37 |

The last heirs had 31 to 37 shards, about as many as the rest. Those of 9202 and 9207 were on machines that were robbed of a quarter or more. One other machine, which was computing for half of the time, had one of the last two in each plain run.
[Slow servers no longer shrink the set of heirs](../decisions/heirs-on-a-noisy-cluster.md): 23 to 26 inherited, against 16 and 19 in earlier runs on robbed hosts. Each plain loss had a quick verdict.

## What stands in the way

| | the measurement that says so |
|---|---|
| Heirs queue for processors. A request must [cost less](twentieth-profiled.md), or machines need more room | Their threads queued two to three times as long as they ran |
| A takeover is slow on a robbed machine | In 9207 the standby had its verdict at 0.17 s and gave its commands at 1.25, against 0.42 and 0.53 in [an earlier run](where-the-time-goes.md#thirty-servers-after-the-changes). It had been started under a minute before, and nodes elsewhere then took its own rack for lost. One run cannot tell the hosts from the build |
| A coordinator that is alone in its rack got no quick takeover | In 9205 the standby began at about 2 s, the usual timeout, and was active at 2.9 |
| A shard that is closing as its coordinator is cut off can stay closed for seconds | In 9207 one server refused a close until 7 s after the fault, because it had yet to repeat its reports to the successor. We infer that its call to the lost coordinator had to time out first. The backlog was answered at 8.3 s, against 1.0 to 1.2 |
| Robbed machines are emptied and filled all the time | The coordinators made 1,200 to 2,100 moves off slow servers in each of the three plain runs, and prepared 42 to 72 fences, of which two were needed |

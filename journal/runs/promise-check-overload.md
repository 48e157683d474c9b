# The promises, checked again after the work on overload

A reviewer who wrote none of the product read the documents afresh, brought [the list of promises](../promises.md) up to date, and repeated
[the check that had failed](promise-check-scale.md#the-check). There was time for two rehearsals and one check, and for reading the changes to chaos and its checker, but hardly any to the product.

**The check failed, at `9515bbb`, on the limit of 60 s.** Chaos on two cores failed one run of five, and the other four came within 8 s of the limit. That is not cured.
All other runs that reached a verdict passed, and none of the reviewer's showed a lost write or a wrong answer.

## What was run

| run | command | where |
|---|---|---|
| starved chaos | `REFLOAT_JAVA_OPTS=-Xmx1g taskset -c 0-1 ./refloat drill chaos --minutes 8 --seed N` | each on two cores of its own: three on an eight-core machine, two on a six-core one |
| chaos | the same without `taskset`, once with `--tls` | each alone on an eight-core machine |
| simulation | `./refloat drill simulation --seed N --seeds M`, which has a plain and a wide run for each seed; also with `--file-service` | eight processes on an eight-core machine |
| zombie | `./refloat drill zombie --seed N`, with the pause of 90 s | two cores, but eight for the check's second start |
| separate machines | `./refloat drill witness --for 500s --seed N`, on [a fifth timetable](#the-fifth-timetable) | six three-core machines |

Every seed in the tables was drawn at random just before, and no run that had put load on a cluster was repeated. In chaos the *longest wait* is that of the canaries after a storm. Other requests can wait longer, and fail the run by themselves.

## The check

All of these ran side by side at `9515bbb`, the last commit that changed the product.

| run | seed | faults | acknowledged writes | longest wait | result |
|---|---|---|---|---|---|
| starved chaos | 317658881 | 66 | 266,048 | 67.3 s | **failed** at 461 s: one range of rows had no answer for 72 s, and some 4,500 requests waited over 60 s |
| | 534624267 | 78 | 305,801 | 59.2 s | passed |
| | 676194461 | 74 | 320,309 | 53.5 s | passed |
| | 1178756121 | 76 | 317,384 | 52.9 s | passed |
| | 838821920 | 66 | 284,645 | 52.5 s | passed |
| chaos | 952216674 | 257 | 310,485 | 6.2 s | passed |
| chaos with TLS | 1939497471 | 208 | 315,253 | 10.8 s | passed |
| simulation | 60 each from 1986250250 + 100,000 k, for k from 0 to 5 | 8,973 | 1,845,687 | | all 360 passed |
| its file service | 100 each from 1986850250 and 1986950250 | 1,789 | 987,252 | | all 200 passed |
| zombie | 1397255597 | | 245,935 | | passed, at its second start |
| zombie with `--pause 0s` | 1558202952 | | 120,255 | | passed |
| separate machines | 1618176230 | | 1,640,360 | 35.3 s | passed, with 2,416 operations completed and 893 rolled back. `refloat check` then found nothing |

The simulation's machine was lost before its last two minutes had been read, so the seeds that followed these have no verdict.
The zombie drill first **failed to start**, on a machine that it shared with other work: something else had a file node's port. It had sent nothing, and was started once more with the same seed on an idle machine.
On separate machines the figure is the longest outage of a shard, and we did not work out which fault gave it.

The simulation was [made stricter](review-of-changed-checks.md) just afterwards, so it was also run at `b1892ca`, which has the same product. From 406075886 + 100,000 k, it passed 100 seeds
(20 for each k from 0 to 5, but 10 for 3 and 5) and 40 of the file service (20 each for 6 and 7).

### The failure

Seed 317658881 had just cut the power of every node, and no fault was left. Its whole history was checked, and every violation is about time. Times are from the return of the power.

| at | |
|---|---|
| 10 to 12 s | the processes have started |
| 21 s | the catalog has a leader |
| 27 s | a coordinator is active |
| 34 s | all four servers' shards have been recovered |
| 37 to 44 s | each server in turn says that it has no memory for more requests |
| 46 s | a server that no fault had touched is evicted, because it could not write its log for 8 s |
| 54 s | its shards have been recovered again |
| 68 s | the last canary is answered |

So half of the time went on starting, and half on the backlog and on an eviction in the middle of it. [Another entry](../decisions/starved-backlog.md) has what is known of the causes.
One failure in five after four in five is too few runs to show that the last fixes helped: the best run's longest wait only went from 54.5 to 52.5 s.

## The rehearsals

The first was at `61dd40b`, half an hour before the last fixes. **Starved chaos failed four runs of five**, on time alone.

| run | seed | faults | acknowledged writes | longest wait | result |
|---|---|---|---|---|---|
| starved chaos | 253841962 | 22 | 170,365 | over 70 s | **failed** at 270 s: five canaries' scans were never answered, and some 6,700 requests waited over 60 s |
| | 1945975824 | 54 | 291,624 | 65.0 s | **failed** at 523 s: some 4,800 did |
| | 1321064305 | 74 | 300,783 | 55.9 s | **failed**: one range of rows had no answer for 61.8 s |
| | 225091194 | 73 | 298,815 | 56.5 s | **failed**: two requests waited over 60 s |
| | 979160566 | 79 | 317,953 | 54.5 s | passed |
| chaos | 1998688546 | 240 | 314,123 | 8.4 s | passed |
| chaos with TLS | 1975991566 | 202 | 314,870 | 12.1 s | passed |
| simulation | 100 each from 1458585693 + 100,000 k, for k from 0 to 5 | 14,673 | 3,042,287 | | all 600 passed |
| its file service | 300 each from 1459185693 and 1459285693 | 5,351 | 2,897,041 | | all 600 passed |
| zombie | 931534532 | | 272,498 | | passed |
| separate machines | 659387518 | | 1,637,507 | 28.7 s | passed |

Each of the four failures came at the end of a storm that had cut the power of every node. We followed one, 253841962. From the end of its storm the processes needed 8 to 14 s to start, the
catalog had a leader at 26 s, a coordinator was active at 33 s, and the recoveries had ended at 41 s. The rest was backlog: a server had no memory for more requests from 46 s, and
the oldest puts were answered at 61 s. The hosts took only about 4 and 7% of the time in which the two machines wanted to run.

The second, at `b5b2c68`, was of the simulation alone. All 480 seeds passed, and all 260 of the file service. Each process began at a base plus 100,000 k, and those of the file service had k of 6 and 7.

| base | seeds for each k from 0 to 5 | for 6 and 7 |
|---|---|---|
| 1750905893 | 30 | 50, 50 |
| 1200522810 | 20 | 40, 30 |
| 1312769843 | 30 | 50, 40 |

**Those passes hid a wrong answer.** Other people's runs of the wide simulation found one in that same half hour: [a hidden put came back during an alteration](../decisions/raising-limits.md#a-wrong-guess),
with seed 1330273196 at `181c672` and seed 84 at `a2e88c3`. It was cured in `9515bbb`, where we ran both seeds and both pass. Our 1,080 seeds before the cure had not met it,
so the few hundred after it say little about a fault that is as rare.

## The fifth timetable

The machines and their load are those of [the fourth](promise-separate-machines.md#a-fourth-timetable-with-second-deaths), but each rack was started with `refloat machine up --insecure`.
Racks 0 and 2 split ahead as shipped, 1 and 3 very often, and 4 not at all. The first two partitions outlast the limit of 60 s, and are there to try [the relay](../decisions/relay.md).

| at | fault |
|---|---|
| 25 s | the client is cut off from 0, 1 and 2, and so from every coordinator, for 75 s; the servers of 3 are killed 10 s later |
| 100 s | 0 and 1 against 3 and 4, with 2 reaching all, for 70 s; the clock of 1 ahead 27 h, and that of 3 back 40 h, for good |
| 180 s | 2 paused for 90 s; the servers of 4 killed 3 s later; from 215 s no other rack hears 1 for 25 s |
| 280 s | 8% loss, reordering and doubling, and 30 to 60 ms of delay, on 0 for 25 s, in which the servers of 1 are killed |
| 315 s | all lose power, with their unsynced writes, and are started again 6 s later |
| 365 s | 4 goes silent and loses power, and returns with an empty disk at 436 s; the servers of 0 killed 4 s after it went |
| 464 s | all lose power, 4 s after 3 did, and are started again 6 s later |

## Is chaos as strict as it was?

Its rate of writes, its storms, its excuses and its limit of 60 s are unchanged since the last check. It has gained the model's table and a last spell of full disks. Its own calls to inspect a server are now repeated
when they are lost, within the same limit.

One thing has changed under it. A client now refuses a request at once when it believes its server to be overloaded, and the checker has always allowed that answer. Such a request has not waited,
so it cannot break the limit, and chaos does not say how many there were. The canaries must still be answered, so a shard that refused everything would fail the run.

## What was not checked

- Chaos for 24 minutes, or five runs side by side on a host that takes a third of their time, which is how the last check failed. These runs are a third as long, and the simulation had far fewer seeds.
- HDFS, TLS between separate machines, and anything at the brief's size.
- `drill failover`, `overload`, `hostile`, `split-burst`, `stuck-lock`, `coordinator-restart`, `rack-loss` and `storage`, the fuzzer, the planted bugs and the tests. The promises that rest on them rest on their authors' runs.
- Timestamps and expiry on separate machines, since `drill witness` has no model table. Its wrong clocks show only that no write is lost or reordered.

# The promises, checked again after the work on balancing and repair

A reviewer who wrote none of the product read the documents afresh, brought [the list of promises](../promises.md) up to date, and repeated
[the check that had failed](promise-check-overload.md). There was one rehearsal, one check, and a repeat of some runs after the last fixes.

**The check failed, and so did its repeat.** The check, at `4f99bc03`, failed in five places, all about time. Chaos on two cores passed all of its five runs there, but in the repeat it failed two of five,
and **one of those gave wrong answers**. No run lost a write in a table that has no limit on age.

| failure | where it stands at `26a3f8d2`, the last commit that we ran |
|---|---|
| [Wrong timestamps, and cells that expired early](#wrong-answers-after-a-cold-start), after a cold start on one machine | **open** |
| [Chaos on two cores](#the-repeats) breaks the limit of 60 s | **open**: four of thirteen runs failed, counting the one above |
| 1. Coordinators kept resigning | cured, and shown so on separate machines |
| 2. A table with a limit on age waits for the clocks | **open as a limit**. The simulation now mends the clocks, and `status` gives the reason |
| 3. Chaos through a gateway | **open**: after a change it failed two runs of two |
| 4. `drill overload` | **open**: it failed two runs of two |
| 5. A slow append in the file service | cured: the seed passes |

[A second reviewer](review-of-changed-checks.md#a-second-review-after-the-balancer-repair-and-the-cold-start) judged the changes to the drills that followed 2 and 3.

## The failures

These are the first check's. [The repeats](#the-repeats) have the later ones.

**1. Every table was offline for 83 s after a power cut, because coordinators kept resigning.** After the run on separate machines, two of the five clocks were still wrong. We destroyed a machine whose clock was right,
cut the power of the other four, and started them again. Two right clocks of five are no majority, so by [the design](../decisions/cluster-time.md#a-majority-of-whom) a table with a limit on age must wait, and the others should serve after 10 s.
They did not. For those 10 s the new servers were kept as *joining*, so the only live servers that the coordinator knew were the two on the lost machine. After the same 10 s it resigned, since it "cannot hear most of the servers",
and the next coordinator began the wait afresh. Six did so in a row. The circle was broken only by luck, when a heartbeat arrived in the 75 ms between the two limits.

**2. In the simulation, a table with a limit on age never came back** (seed 1767654323, `--only wide`). All four machines' clocks had jumped to different times, and every node had restarted. Here the product did what its design says, and
[the design falls short of the brief](#two-narrower-promises).

**3. Chaos through a gateway failed** (seed 927198385). Just after a loss of the whole cluster that had lasted 22 s, 84 calls of the canaries ended as *unknown* within milliseconds. The record does not keep an error's text.
From reading, the backlog had filled the two gateways' 128 MB, at 8 KB or more for each call, and they refused more in words that did not say that nothing had been done.

**4. `drill overload` missed two of its targets** (seed 1150434420). The quiet table's p99 rose from 116 to 359 ms, which is 3.1 times against a limit of 3. Latency was normal 15 s after the end, against a limit of 10.
Goodput was 102% of the 43,031 writes a second of capacity, the excess was refused early, and nobody was evicted. The host took 8% of the time in which that machine wanted to run. The rehearsal failed too, with 3.2 times.

**5. In the file service's simulation, an append took 1.04 s under a fault that should be masked** (seed 1057063470), against a limit of 1 s. Of four file nodes one had just retired, one had a slow disk,
and the disk of a third had been failing until a second before that. We did not trace it further.

## The check

These ran side by side, on a tree that differs from `4f99bc03` only in two unit tests. Every seed was drawn at random just before, and nothing was run twice, except to read the logs of the two simulated failures.

| run | command, after `./refloat drill` | where |
|---|---|---|
| starved chaos | `chaos --minutes 8`, under `REFLOAT_JAVA_OPTS=-Xmx1g taskset -c 0-1` | each alone on a four-core machine |
| chaos | the same with neither, and with the options shown | each alone on an eight-core machine |
| separate machines | `witness --for 530s`, on [a sixth timetable](#the-sixth-timetable) | six three-core machines |
| failover | `failover --parts 4 --part N` | four eight-core machines |
| the others | as shown | alone on an eight-core machine |

In chaos the *longest wait* is that of the canaries after a storm. On separate machines it is the longest outage of a shard.

| run | seed | faults | acknowledged writes | longest wait | result |
|---|---|---|---|---|---|
| chaos `--gateway` | 927198385 | 195 | 299,156 | 12.9 s | **failed** (3) |
| `overload` | 1150434420 | | 9,364,542 | | **failed** (4) |
| `simulation` | [780 seeds](#the-simulations-seeds) | 18,881 | 3,911,001 | | **one failed** (2) |
| `simulation --file-service` | 500 seeds | 5,860 | 3,360,857 | | **one failed** (5) |
| starved chaos | 1284336465 | 145 | 330,061 | 54.2 s | passed |
| | 430692492 | 99 | 303,467 | 48.0 s | passed |
| | 725066242 | 109 | 300,537 | 46.5 s | passed |
| | 1071681154 | 100 | 316,215 | 39.5 s | passed |
| | 1707120396 | 107 | 310,838 | 35.0 s | passed |
| chaos | 1957929756 | 213 | 313,374 | 10.7 s | passed |
| chaos `--eager-balancer` | 1300025585 | 219 | 314,593 | 12.9 s | passed |
| chaos `--tls --eager-balancer` | 704262683 | 207 | 310,587 | 9.6 s | passed |
| separate machines | 1213006221 | | 1,730,007 | 31.9 s | passed, with 1,764 operations completed and 659 rolled back. `refloat check` then found nothing |
| failover | 559707001, 1811722712, 477064847, 179118374 | 79 cases | 1,040,895 | 6.2 s | all passed, and no healthy server was evicted |
| `zombie` | 1057314406 | | 246,505 | | passed |
| `zombie --pause 0s` | 1252250517 | | 70,317 | | passed |
| `split-burst` | 409321103 | | 161,089 | 0.38 s | passed: 4,000 splits in 52 s, and nobody evicted |
| `hostile --each 5s` | 1498487430 | | 24,255 | | passed |
| `hostile --each 0s --attackers 12` | the next three | | 17,349 | | all passed |

An earlier review left eight programs that each showed a way to lose a write or the cluster: a clock that jumps, limits that are raised, large reads, a log that kills its heirs, full disks, a stranger's catalog, wide rows and a torn row.
All eight printed their good outcome.

### The simulation's seeds

Each process began at a base plus 100,000 k. Those of the store had k from 0 to 5, and those of the file service 6 and 7. The last three bases were added when machines fell idle, after the first failure was known.

| base | seeds for each k from 0 to 5 | for 6 and 7 |
|---|---|---|
| 1767154304 | 50 | 100, 100 |
| 1056363444 | 40 | 80, 60 |
| 1707048498 | 20 | 40, 40 |
| 1115348120 | 20 | 40, 40 |

### The sixth timetable

The machines and their load are those of [the fifth](promise-check-overload.md#the-fifth-timetable). The coordinators also had `--balance-round-ms=1000 --split-shard-kb=512 --merge-idle-s=20`,
and submitted 558 moves, 348 splits and 3 merges by themselves.

| at | fault |
|---|---|
| 35 s | a server of 3 is drained; 2 s later 0 goes silent and loses power, for 22 s |
| 72 s | the file node of 4 begins to retire; 5 s later 3 and 4 are cut off for 18 s. It had retired by 177 s, and was put back in service |
| 100 s | the clock of 1 ahead 27 h, and that of 3 back 40 h, for good |
| 105 s | 0 and 3 against 1 and 4, with 2 reaching all, for 70 s, in which the servers of 2 are killed |
| 185 s | 1 paused for 90 s; the servers of 4 killed 3 s later; from 225 s no other rack hears 0 for 25 s |
| 283 s | 8% loss, reordering and doubling, and 30 to 60 ms of delay, on 2 for 22 s, in which the servers of 0 are killed |
| 320 s | every rack is cut off from every other, but not from the client; 5 s later all lose power, and are started again after 5 s |
| 385 s | 4 goes silent and loses power, and returns with an empty disk at 409 s; the servers of 0 killed 4 s after it went |
| 454 s | all lose power, 4 s after 3 did, and are started again 6 s later |
| 510 s | 1 goes silent and loses power, until the end |
| 525 s | `refloat auto off split`, for [a reason](#the-rehearsal) |

Beside the drill, `refloat put` wrote a row every few seconds to a table whose cells live for an hour. All 71 were there at the end, with timestamps within 5 s of the true time.
They still were after the first failure above: that table came back by itself, within 4 s of one clock being put right.

## The repeats

`d8cf7274` changed how a full gateway refuses a call, what `status` says, and the simulation's clocks. `26a3f8d2` then cured failures 1 and 5. The seeds of the earlier failures were run again on purpose, and all others were new.

| commit | run | seed | faults | acknowledged writes | longest wait | result |
|---|---|---|---|---|---|---|
| `d8cf7274` | starved chaos | 993923699 | 97 | 269,370 | 31.4 s | **failed, with [wrong answers](#wrong-answers-after-a-cold-start)** |
| | | 1476067351 | 73 | 286,685 | 59.2 s | **failed**: some 9,500 requests waited over 60 s |
| | | 856272451 | 70 | 295,362 | 45.9 s | passed |
| | | 26110459 | 118 | 319,856 | 42.9 s | passed |
| | | 1190501908 | 80 | 310,581 | 41.7 s | passed |
| | chaos `--gateway` | 927198385 | 223 | 311,575 | 9.0 s | **failed**: one call of a canary ended as unknown |
| | | 280174317 | 217 | 309,082 | 9.0 s | **failed**: eight did |
| | `simulation` | 1767654323, and 210 from the base 1861719538 | 5,186 | 1,015,257 | | passed |
| | its file service | 1057063470, and 120 from that base | 1,400 | 804,469 | | the old seed **failed** as before, and the others passed |
| `26a3f8d2` | `simulation` | 1767654323, and 150 from the base 275964350 | 3,487 | 769,239 | | passed |
| | its file service | 1057063470, and 80 from that base | 932 | 499,576 | | passed |
| | failure 1 again, by hand | | | | 30 s | passed: no coordinator resigned. The table with a limit on age waited, and `status` said why |
| | chaos, on eight cores | 1447675052 | 241 | 316,691 | 10.1 s | passed |
| | `hostile`, as in the check | 1813298041 and the next three | | 46,662 | | all passed |

The simulation also ran at `d8cf7274` from the base 179642816, but that machine was lost before we had read it, so those seeds have no verdict.

The gateway's calls now failed after 3 to 4 s, as the shards came back, and not at once. We do not know why, since the record has no error's text. From reading, a gateway also answers `UNAVAILABLE` when its own client
is refused for overload, and when a call that has begun finds no memory.

The product's authors ran starved chaos with the three seeds that had first shown the problem, at `b555d656`, whose product is that of `4f99bc03`. By their report 361161 passed, 1084549 **failed** with a wait of 68 s,
and 11627574 **failed** because a canary was refused as overloaded. So our first five passes were partly luck.

### Wrong answers after a cold start

In seed 993923699 every node lost power. While they started again, the clocks of one rack of four were put 143 s ahead, for 8 s. That rack had the coordinator that took over, and the first server that it heard.
The cluster took its time from those two, and **ran 143 s ahead for over a minute**, although the other three servers had right clocks and joined within seconds.
Servers picked wrong timestamps, and reads did not show acknowledged cells whose age seemed to be past the limit. The model reported 50 violations: 32 of `TRUE_TIME`, 14 of `ATOMIC_ROW` and 4 of `LATEST_WRITE`.
We read only some of them, and did not find out whether the cells were deleted or only hidden.

From reading `ClusterClock`, all of chaos's nodes have one address, so they count as one machine with one vote. Whichever of its processes are heard first cast that vote, and the later ones add no backer, so the correction waits its whole minute.
Separate machines should be safe from this, since most of the recorded number must agree, and our runs on them were. A cluster on one machine is not, and chaos does not excuse it.

## The rehearsal

It was at `bf0687fd`, when the eager balancer was still chaos's default.

| run | seed | result |
|---|---|---|
| separate machines | 1841250293 | **failed** as `DECIDED`, with 1,724,152 writes and no other violation. The longest outage was **57.3 s** |
| `overload` | 1192240443 | **failed**: the quiet table's p99 was 3.2 times its usual. Goodput was 166%, so the search had found far too low a capacity |
| chaos `--gateway` | 93284289 | passed, with a longest wait of 6.7 s |
| `hostile`, as above | 1146865609 and the next three | passed |
| `split-burst` | 256587654 | passed, with 0.46 s |
| `zombie`, and with `--pause 0s` | 1496476254, 256587655 | passed |

The checker could not decide because the drill stops listing the cluster's own operations during its last scan. Four seconds of splits then overlapped the last look at the map, and it gave up after four minutes of trying their orders.
So for the check we switched automatic splits off 13 s before the load ends, and left the faults as they were. A second reviewer accepted that for this run, and held that the checker is what needs mending.

From the logs, the 57 s most likely followed the last power cut. One machine was about half as fast as the others. A coordinator was active after 21 s, but took 47 shards from a server that crept on that machine only 26 s later.
In both runs a few innocent shards were quarantined after a power cut.

## Two narrower promises

**A majority of the machines must agree on the time.** This does fall short of the brief, which allows neither over 60 s nor a human. A power cut, one lost rack and two wrong clocks among five machines are enough.
We still think it the right choice, since the only other is to let wrong clocks erase acknowledged writes. But its journal says that most tables do not depend on the time, and for a store of metrics that is unlikely.
The list of promises had it among the *conditions* of the limit. We moved it to the limits that the brief does not allow for.

**With three racks or more, nothing is acknowledged from one.** We accept this. It makes the brief's first promise stronger, and the loss of one rack, which is the brief's fault, never stops a write.
It costs time only while the file nodes of all racks but one are away or full.

**Is chaos as strict as it was?** For about an hour its balancer had tiny thresholds, it failed on two cores, and those thresholds then became the option `--eager-balancer`. Plain chaos again has the load of the last check, so the two can be compared.
But the eager runs' [failure on two cores](../decisions/starved-restart.md#the-long-runs) is not cured, and we did not repeat it.

## What the check does not show

- That two cores do better than at the last check. Our machines were otherwise idle this time, and their hosts took at most 3% of their time.
- That the last commit passes what the first did. Two cores, the gateway, the failover table, overload and the recorded run on separate machines were not run at `26a3f8d2`.
- That rare faults are gone. Each simulated failure was one seed in several hundred, the wrong answers came in one run of ten, and the resigning coordinators were met by no drill, only by trying one case by hand.
- That memory outside the heap stays small. Before `26a3f8d2`, chaos and the hostile drill allowed 4 GB of it.
- HDFS, TLS between separate machines, a gateway that fails, or anything at the brief's size or with much data at rest.
- Abandoning lost files, the console, the evenness of disks, `drill lifetime`, `rolling-restart`, `stuck-lock`, `coordinator-restart`, `rack-loss` and `storage`, the fuzzer, the planted bugs and the tests. Those promises rest on other people's runs.

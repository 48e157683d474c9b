# The promises, checked again at version 7

The reviewer wrote none of the code that was checked. [An earlier check](promise-check-after-the-losses.md) describes the method: five racks of real processes, about 1,200 requests a second,
and a record of what clients sent and got back, held against each promise by a judge that shares no code with the drills.

## What failed

- **Each of the four new cures had a neighbouring case** that lost a cell or gave a wrong timestamp. All four [are cured](#the-cures-and-what-is-left).
- **Four narrower cases have a known cure that is not built:** two of C4, one of C48, and one of K34, whose cure is partial.
- **Four of the first five runs broke the 60 s,** on starved cores. The new rehearsal of recoveries [was one cause](#the-outages). All eight runs that ended after its fix held, one with only a second to spare.

No recorded run lost a write or gave a wrong answer.

## Every run

An outage may last 65 s, with detection. "Shared" means that the whole test suite, or the reviewer's own tests, ran on the same cores. Expiry was late only within the time for which the whole cluster had been off.
The first attempts, at `b8780fba`, ran nothing, because that commit does not compile.

| build | scenario | seed | cores | acknowledged writes | faults | longest outage | verdict |
|---|---|---|---|---|---|---|---|
| `dff93c1e` | `racks` | 503493990 | 4, shared at first | 72,599 | 22 | 85.8 s | **Broke** "back within 60 s", with it "recovery waits for no lock", and "serving needs no coordinator" |
| `cb799b0c` | `power` | 652421535 | 4, shared | 29,379 | 4 | 79.2 s | **Broke** the 60 s, after two cold starts |
| `cb799b0c` | `storms` | 883092164 | 4, shared | 96,164 | 102 | 42.0 s | held |
| `c448caac` | `clocks` | 750195010 | 4, shared | 29,323 | 28 | 265.8 s | **Broke** the 60 s. The catalog had no leader for minutes, and the last scan timed out |
| `c448caac` | `one-host` | 59696176 | 3, one shared | 14,053 | 9 | 166.3 s | **Broke** the 60 s. The last scan timed out |
| `fbc15dc3` | `power` | 652421535 | 3 | 65,651 | 4 | 63.9 s | held |
| `fbc15dc3` | `gateway` | 808101845 | 4 | 90,573 | 16 | 43.0 s | held |
| `fbc15dc3` | `one-host` | 480888947 | 3 | 150,922 | 14 | 35.6 s | held |
| `fbc15dc3` | `heirs` | 628311922 | 3 | 103,461 | 10 | 31.3 s | held |
| `fbc15dc3` | `pairs` | 467849556 | 4 | 125,505 | 31 | 7.3 s | held |
| `fbc15dc3` | `storms` | 530602175 | 3 | 87,353 | 115 | 29.9 s | held |
| `fbc15dc3` | `power` | 418197849 | 3 | 89,162 | 5 | 53.7 s | held |
| `fbc15dc3` | `racks` | 964278577 | 4 | 116,891 | 27 | 23.5 s | held. This seed took 113.4 s at version 6, and 79.9 s in a developer's run at `c448caac` |

Where the last scan timed out, a loss in the last power cut would not have been seen. After `fbc15dc3` the nodes changed only in how a map's reply counts long keys, and no run has that.
Runs of `clocks`, `disks` and `mixed` at `fbc15dc3` were stopped after two minutes to free their cores, and have no verdict. So **`clocks` has not yet held at version 7.**
`full`, `partitions`, `big`, `few-clocks` and `starved` were not run, and of the four seeds that failed here only that of `power` was repeated.

### The outages

Each server and coordinator began its [rehearsal](../decisions/recovery-rehearsal.md) 10 s after its start, whatever else it was doing. In `power` all eight ran for 65 to 82 s, right through an outage.
In `racks` one server rehearsed for 131 s while it was refusing requests for lack of time. We then timed one start of the 19 nodes for each row below, up to the first load. The cores were shared, and unevenly, so the figures are rough.

| build | start | the nodes' processor time |
|---|---|---|
| `5cc1e4c3`, version 6 | 20 s | 54 s |
| `c448caac`, with no rehearsal | 39 s | 101 s |
| `c448caac` | 74 s | 207 s |

Since `9a9793af` a rehearsal waits for an idle core. Local clusters that are small or starved turn it off, which is why the project's own fault drills had not shown this.

The test suite left our cores just as that fix came in, so the runs do not say how much each gained. The seed 652421535 of `power` then ran at version 6 and at `fbc15dc3` side by side, on three cores each.
They started in 26.5 and 28.6 s, and their longest outages were 62.3 and 63.9 s. So that pair shows no regression, and no slack either, which is [T1](../bugs/chaos-on-two-cores-has-no-slack.md).

## What is newly promised, and what no check exercises

[guarantees.md](../../docs/using/guarantees.md) and [data-model.md](../../docs/using/data-model.md) restate the older promises. We narrowed six statements:
clocks that jump can give wrong timestamps; a restored cell can expire early; a scan in pieces reads no row at one instant; the 60 s need processors; a new client needs a coordinator; and a range delete is atomic across rows too.

The record's load passes through the new paths for requests and recovery: frames, packed rows, the clock's round before a write, handovers, early commands and seals before the verdict. It has none of the new kinds of request.
[The gaps at version 6](promise-check-version-6.md#what-no-check-exercises) remain, but that the drills' model now draws `getAll`, and chaos can have zones.

| promise | checked by | not exercised |
|---|---|---|
| A bulk load shows whole, at one instant, or not at all | `FileTrial` in the simulation, and a crash at each record | Real processes under faults: the one run of chaos with it ended undecided |
| A restored backup has every earlier write | The same | A restore into a cluster whose time is ahead. By reading, nothing refuses it, and its cells expire early |
| Filters in the servers change no answer | `ModelTest`, `PushdownTest`, the drills' model | A gateway's filters while nodes fail. Another tester found a wrong answer that 60,000 random chains had missed |
| A move, split or merge hands over its last edits | The simulation, and this record | |
| Lengths are kept while the catalog is down | `UnrecordedLengthsTest` | Real Raft and real disks |
| Timestamps are true after a host's stop. A lone machine ages cells at its clients' rate | Tests in virtual time | Real processes |
| A client that is behind is refused its own timestamps | `RunningTimeTest`, `CallersClockTest` | Real processes |
| A rehearsal harms nobody | `RehearsalTest`, and this record | Chaos, and every other drill on a small cluster |
| Version 6 upgrades rack by rack under load | `UpgradeTest`, the fixtures | CI runs no older build |

## Changed checks

[The table](../changed-checks.md) has a verdict for each, and eleven rows for changes that it had not listed. One was weaker in a way that matters, and is restored: a gateway's dot must miss a newline.
Two developers report that `BystandersTest.mostRacks` and `SchedulingTest`'s case of a large read pass only at their own seeds. Neither test was changed.
Ten planted patches changed. By reading, each plants the same bug under the same check, but we did not run them.

## The cures, and what is left

Each case below failed as a test at `dff93c1e`. That test landed with its cure.

| bug | the case that broke the cure | its cure |
|---|---|---|
| C44 | A host wakes with its client, and has its network back 10 s later. A put was acknowledged with a timestamp 35 s before it was sent. The argument said that it had to go on, but it waits for another rack's disk anyway | Nothing is stamped until a clock has confirmed the time |
| K34 | The only keeper was a live member with a delay of 200 ms. The fence gave it 100 ms, and sealed an acknowledged entry away | It gets 3 s |
| C48 | Four clients on the faulty host kept all four places. A sound client was connected, and lost its cell before two thirds of its age | Every client is compared |
| C4 | A put was acknowledged while a new limit waited for its lock, and was gone 20 s later | No limit is lowered while the cluster is ahead of the operator |

| what is left of | verdict |
|---|---|
| C4, a writer whose clock is wrong alike or not shown | **Stands.** Another client's right clock may be in sight, but it looks like a slow bystander beside a load of old data |
| C4, a first limit | **Refuted,** as its page agrees. The shard can store how far behind its writers were. That is not built |
| C4, a restore | **Refuted,** by reading. The operator's right clock is at hand, so a restore or clone with a limit on age could be refused as an alteration is. The backup itself stays whole |
| C44 | **Stands** for its three numbered cases. The remark on one rack is a choice: a server could ask every machine |
| C48 | **Stands** while nobody is connected, and for timestamps. **Refuted for a client of an earlier release that keeps writing,** since those of versions 5 and 6 send their clocks. They could be compared as new ones are |
| K34 | **Stands among the nodes.** It is not true of "every machine in reach": a client that survives knows of its write. Replies could carry the log's length for clients to report, as a standby does. That would cover the last quarter of a second only while such a client is heard before the seal |
| K18 | **Stands.** In each of its three pairs the gateway gets the same bytes at the same times |

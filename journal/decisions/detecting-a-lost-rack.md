# Finding a lost rack in 0.2 s

**Problem.** For the first 1.8 s of a silent rack's loss nothing happened. If the rack held the active coordinator, a standby waited 1.5 s, and then counted 2 s from zero. The aim is to have the shards back in half a second.
The limit on one server cannot simply be lowered: in an earlier trial, one of 400 ms evicted a server that paused for 0.8 s.

What tells a loss from a pause is that *several processes* fall silent *together*.

## Options

| option | what we knew or found | |
|---|---|---|
| Call each rack's servers every 20 ms | In that trial it evicted healthy racks three times, around full collections and under a flood of writes | no |
| Call its file nodes too | No false verdict in three short runs. But a call waits behind requests on an event loop, and one lost packet stalls a connection for 200 ms, which is the whole limit. Watching 600 machines that way would about double the coordinator's calls | no |
| Ask the kernel, by a bare connection | It tells a collection from a lost machine for certain. But a frozen machine's processes, and a drill's SIGSTOP, would look healthy | only for [cuts](stall-cost-of-a-cut.md) |
| **Datagrams, echoed by a thread that does nothing else** | Losses are independent, there is no backoff, and only a safepoint or the scheduler delays an echo | chosen |

For the second observer we considered the other coordinators. But with two, of which one is in the lost rack, there is no other. File nodes are in every rack, have small heaps, and are connected to every coordinator already.
They are asked by a call and not by a datagram, since a datagram that names a target would let anybody aim them.

## The rules (`DomainDetector`)

It counts rounds of 33 ms, and has no clock. Each round probes an eighth of each rack. Once a node misses a probe, all of its machine are probed; once a rack does, all of the rack.
That, and two of the rules below, [were later changed](a-half-deaf-coordinator.md) for a coordinator whose own link is full.

| rule | without it |
|---|---|
| A round counts only if most racks answered in it | A paused or cut-off coordinator blames everybody |
| After five blind rounds or more, nothing counts for as long again | The last racks to wake from a pause of everything are evicted |
| A file node and another node, or else eight nodes, fell silent within three rounds | While a file node is down, one pause of the server beside it passes for a lost machine |
| A file node elsewhere hears the coordinator, and not the rack | One bad link evicts a rack |
| No call to the rack is answered, and a node that never echoed is never blamed | A firewall that drops UDP evicts a rack |
| The limit is three times the recent silences that ended before it | An overloaded host's next, longer stall is a verdict |
| A rack that came back from a stall of 0.2 to 2 s must outlast that by the limit, for ten minutes | A flapping rack is evicted each time. One verdict in ten minutes, which we first planned, would make a real loss after a false alarm take 2 s |

Standbys run the same detector, with a list of nodes from the active coordinator. So a verdict is theirs already when they take over, and goes into their first record. They take turns half a second apart, in the order of their addresses.

## What it gains

These are single runs of `drill rack-loss --shape tiny --log-mb 4 --writes-per-s 300`, in seconds from the fault. Its processes nearly saturate the four cores that they had, on a machine with a load of 40 to 240.
Other work on recovery went on meanwhile, so only a pair on one build shows this change alone. "Off" is `--only-count-verdicts`, which also withholds the hints from storage and heirs.

| build | fault | coordinator active | declared dead | last shard back |
|---|---|---|---|---|
| Before, off | rack; cut | | 2.00; 2.03 | 3.51; 3.09 |
| | with both leaders; cut | 3.15; 3.67, 3.47 | 5.26; 5.87, 5.66 | 5.75; 6.57, 6.33 |
| The detector and its takeover alone | with both leaders | 3.18 | 3.12 | 4.32 |
| Storage takes the hint too | with both leaders; cut | 0.85; 2.33 | 0.79; 2.21 | 1.86; 4.47 |
| A standby does not look for the dead writer once more | rack; cut | | 0.21; 0.28 | 1.00; 1.55 |
| | with both leaders; cut | 0.62; 1.39 | 0.55; 1.22 | 1.40; 3.01 |
| The last build, off and then on | rack | | 1.98, **0.20** | 2.75, **0.61** |
| | with both leaders | 3.11, **0.76** | 5.25, **0.65** | 5.76, **1.52** |
| The last build, on | with both leaders, cut | 0.49 | 0.45 | 0.98 |

A verdict's floor is the 167 to 200 ms that we chose. With both leaders lost, the simulation evicts after 242 ms. The real takeover adds 0.25 to 0.45 s to the verdict, for an election, a new log, a fence and a first turn, all in cold code.

**A wrong guess:** we expected the verdict alone to make the takeover quick. It saved only the second count. The standby sat for 0.9 s in reads of the old log, and its new log then waited 0.4 s for the silent file node with each of its spares.
That wait is also why [a takeover after a cut](stall-cost-of-a-cut.md#with-a-takeover) was so slow, and a takeover without a verdict still has it.

`--shape zones` does not fit four cores: its coordinators deposed each other for starvation before the fault. Its zone was found after 0.28 s and evicted after 0.52 s, and the shards took 14.9 s.

## False alarms

One run of each case of `drill false-alarms`, beside [the earlier ones](stall-cost-of-a-cut.md). Only racks that had stalled as a whole were evicted, and the flapping one once. Bold is over the target of the stall and half a second.

| case | before, s | now, s |
|---|---|---|
| `server-pause`, `coordinator-pause` | 1.57, 0.30 | 1.54, 0.09 |
| `cluster-pause`, of 3 s | **4.17** | **3.94** |
| `lossy-link`, `full-collections`, `heavy-load` | 1.02, 0.37, 1.35 | 0.94, 0.32, 1.18 |
| `rack-pause`, `rack-cut` | 1.84, **2.43** | 0.50, 0.67 |
| `leaders-pause`, `leaders-cut` | **2.09**, **2.27** | 0.92, **2.26**; and **3.13** on a busier machine |
| `flapping-rack` | 0.95 | **1.04**, by 6 ms |
| `loss-after-false-alarm` | **2.54** | **1.13** |

In `leaders-cut` we suspected a thread that spins. There is none: the nodes used 3.4 s of processor time in 1.1 s, spread over network threads, virtual threads and compilers.

## What it costs

With 8 servers, 8 file nodes, 7 catalog members and 2 coordinators idle on four cores, the probes' threads and rounds took 3.8% of one core. The whole cluster took 87%, against 80% before, in one run each.

## Gaps of healthy racks

These are from `drill false-alarms --shape tiny`, whose rack has only a server and a file node, with verdicts only counted. The machine was busy, and the cluster had four cores.

| provocation | longest gap of the rack |
|---|---|
| 119 full collections of both nodes at once | 66 ms, three times |
| Those collections in one cluster and a flood of writes in another, on the same cores, so that requests waited 6 and 11 s | One of 366 ms, with no verdict. We did not find which rule withheld it |
| A tenth of a server's packets lost, with a second cluster on the same cores | Under 66 ms |

A safepoint stops the echoing thread too. So if all of a small rack's processes collect at the same moment for 0.2 s, it is evicted. Java alone offers no way to answer during one.

In two runs of the independent check on starved cores there was a verdict only for racks that it had stopped. That is minutes, so it gives no rate of false verdicts. Nothing was measured on a real network, or with 600 machines.

A coordinator blames no node that it has never heard. So one that starts after a rack has fallen silent uses the slow limit.

## A rack that keeps being suspected

[On separate machines](../runs/separate-machines-with-quick-verdicts.md) a healthy machine was evicted at its fourth brief silence in 40 s. The limit had forgotten each within seconds. [Repeated full collections](preparing-the-fence.md#false-alarms-and-slow-cases) did the same once.

| option | verdict |
|---|---|
| Remember every rack's silences for longer, for all | Not built. Among many racks one has always stalled lately, so every real loss would take 0.5 s to find |
| A longer limit for any domain of two or three processes | Not built. That is every machine, and machines fail far more often than racks |
| **Each suspicion in the last minute, but for the longest, adds its length to that domain's own limit** | Chosen. One stall changes nothing, three of 0.1 s double the limit, and it never passes 0.5 s |

`DomainWatchTest` has that machine's history, and failed before. The price is that an unsteady machine's real loss is found up to 0.33 s later.
A *first* stall of all of a rack's processes for 0.2 s still evicts it. Nothing in that time tells it from a loss.

## Asking twice

[With 600 servers](../runs/where-the-time-goes.md#600-servers-two-losses-without-clients) a cut rack was suspected after 0.2 s by the active coordinator, and got a verdict from none of the three. Its heirs were ready, and waited 1.6 s for the usual limit.
We have no proof of the cause. No stretched limit reaches 1.9 s unless the whole rack has stalled before, and it had not. That leaves an observer which the cut had not yet reached: one answer dismissed a suspicion for good, and silently.

| option | |
|---|---|
| Let a majority of the observers decide | A rack that only some can reach would be evicted, which is what the rule prevents |
| Ask later in the first place | Every loss would pay for it |
| Keep asking | A rack that one coordinator cannot reach would stay suspected, and be passed over, for seconds |
| **Ask once more, five rounds later** | Chosen. A false suspicion lasts 166 ms longer |

By its rounds, such a cut gets its verdict after about 0.37 s in place of 2 s. `DomainWatchTest` has the case, which failed before. It was not timed on real machines.
[A larger simulation](false-suspicions.md#three-ways-to-miss-a-verdict) then found three more ways to miss the verdict.

## The exact rules

Coordinators probe every node by UDP. A rack or machine whose nodes all fall silent together is given up after a tenth of `--silence-ms`, once a file node elsewhere finds it silent too. That is called a *quick verdict*.
A standby takes over at that moment if the active coordinator was there. A machine in a large rack may take twice as long, since machines are probed in turn.

| case | what happens |
|---|---|
| A machine without a file node, or a rack with none and under eight nodes; HDFS; half of the racks or more | Each server gets the whole of `--silence-ms` |
| A rack falls silent before any running coordinator has heard it, as when all have just restarted | The same, after `--takeover-ms` if the active coordinator was there |
| A firewall drops UDP | The same. Nobody is evicted for it |
| A rack or machine stalls for 0.1 to 0.2 s | Its logs go on in new segments. `refloat_fences_prepared_total` counts those |
| A rack stalls for 0.2 to 2 s, as behind a switch | Its servers are evicted, and join again. For ten minutes it must then be silent for 0.2 s longer than that stall |
| Whole racks often stall for under 0.2 s, as on an overloaded host | The limit grows to three times those stalls, and shrinks again within seconds |
| One rack or machine keeps stalling for under 0.2 s | Its own limit grows, up to 0.5 s, for a minute |

`refloat_rack_longest_gap_seconds` shows each rack's longest recent silence, and `refloat_quick_verdicts_total` counts the verdicts. Coordinators that are given `--only-count-verdicts` do nothing else about them.
Probes carry no data and have no TLS. An echo can only clear a rack, and counts only if it repeats the probe's random token.

While most of the cluster is slow, the limits on silence, takeover and stalls stretch up to threefold, and `--lag-ms` up to half of the silence. Closing a shard gets twice the sum of `--stall-ms` and `--silence-ms`.

A node that is short of processors also polls, retries and turns to other peers later, by up to the factor in its metric `refloat_cpu_slowdown`. It may then take 0.8 s to notice a lost rack, 2 s to replace the catalog's leader, and 5 s to find a way around a broken link.

## The rounds in brief

Every coordinator sends each rack a round of UDP probes every 33 ms, and each node echoes them from a thread that does nothing else. A round counts only if most racks answer in it, so a coordinator that is cut off blames nobody.

1. After two silent rounds the rack is *suspected*. Servers and storage are told to pass it over, and file nodes elsewhere are asked to probe it.
2. After five it is *lost*, if one of those file nodes agrees and none hears it. All of its servers are *evicted*, that is declared dead, in one record.
3. If one does hear it, they are asked once more five rounds later, since a cut does not reach everybody at once. A second answer leaves each server to its own limit on silence.

If machines of three racks or more are silent at once, the observer is the likelier cause, and their limits are three times as long. If they outnumber the racks, [none gets a quick verdict](false-suspicions.md).

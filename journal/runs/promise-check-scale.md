# The promises, checked again after the work on scale

A reviewer who wrote none of the product read what had changed since [the last check](promise-check-fast-recovery.md#the-closing-check),
at `4bc3a9f`, added what is now promised to [the list](../promises.md), and repeated the check. The reading was one quick pass over the
changes, not over the whole tree.

**The check failed twice, on the limit of 60 s, and the second failure is not cured.** No run showed a lost write or a wrong answer.

## Can the drill on many machines be believed?

Reading found no way for it to miss a lost or doubled write that one process would have seen, but for the error between clocks.

- Every key is scanned by one member, and every partition of the joined history is checked by one. A partition with too few calls fails the run.
- Writes and scans have numbers that no other member uses. A bulk row counts as acknowledged unless its writer says otherwise,
  and the members' counts must add up to the fill. So a mistake there would show a loss that never was, and hide none.
- Calls are widened by the clock's error, and over 5 ms fails the run. The new allowance in `RegisterCheck.canDecide` only sends more rows to
  the stricter method. With one member it is zero, and that member's rows and rates are drawn as before.
- The fault is put at the earliest *sending* of a last answered call, and the end at the last canary's answer. Both lengthen the blackout.

Two cautions. Evictions, bystanders' waits and the targets of 2 and 5 s are only figures: a run that misses them is still `ok`.
And detection is the first that was *recorded*, so if a coordinator dies before recording one, only the time from the fault is safe to quote.

## The product's changes

The log's beat, the map's feed, inquiries and progress, held `Locate` calls, the table of nodes, the probe of storage and the screening of requests were read.
So were the late changes: commands sent off the core, the detector's tick, and waiting for splitters. No losing interleaving was found. Two things were:

- **A new way past 60 s, from reading.** `Patience` leaves an open with its server for as long as that reports any progress and over a third of the servers have
  opens. That saves a recovery that is slow everywhere. But if one of two remaining racks has a very slow link, its heirs now keep shards that they would have lost
  after 30 s. Splitters that all creep are likewise waited for without a limit. It is listed among [the limits](../../docs/using/fault-model.md), and was not tried.
- **No random fault met the beat, or a map in pages.** Chaos and the simulation have one busy client and a small map.

## Fault tests that were changed

No file of chaos or of `drill witness` changed, and no limit or excuse of any drill.

| change | verdict |
|---|---|
| `bdde79e`, the simulation aims faults at an inquiry | As strict: an inquiry stands for the open that used to be repeated, and the time in which an order counts as held grows with the hold. It aims faults and checks nothing |
| three planted patches | The same bugs, in new context. Every patch still applies; they were not run again |
| the coordinator's stand-in server answers inquiries | As strict: it fails one for an epoch that it lacks or has closed |
| `RefusedConnectionTest`, a backlog of 5,000 too | Stricter |
| the coordinator's tests run it on a core that can be slowed | As strict: only `BusyCoreTest` slows it |
| `LoadTest` leaves out one flaw | As strict: that flaw is new, needs two members, and is in `TeamLoadTest` |
| `OperationsTest`, `FollowerAppenderTest`, `RowCheckTest`, `AftermathTest` | The same assertions, through new types |
| `WalSplitPlannerTest`, `SilentNodesTest`'s greetings, `ServerBatcherTest` | No fault tests. They follow changes of design that were meant |

## The check

As before: five runs of `REFLOAT_JAVA_OPTS=-Xmx1g ./refloat drill chaos --minutes 24 --json --seed N` side by side on 32 cores, three odd seeds and two even, with
10,000 seeds of `./refloat drill simulation` beside them. Seeds were fresh, but for the two marked "again".

### The first try failed, on time

At `c3319a7` the mean load average was 194, as at the last check. But the host now took away 35% of the processors' time (`vmstat`'s steal), which was not noted then.

| seed | faults | acknowledged writes | longest wait | result |
|---|---|---|---|---|
| 1580721398 | 43 | 199,976 | 70 s | **failed** at 346 s: some 1,700 requests waited over 60 s |
| 64866145 | 51 | 332,705 | over 70 s | **failed** at 541 s: shards were away for over 64 s |
| 1297347493, 1399441805, 317791888 | | | 56.6 s | stopped after 12 minutes |

The two histories were checked in full, and showed no lost write and no wrong answer. The simulation (from seed 1136376899) and a run on separate machines
(seeds 323347413 and 764502784) were stopped too. A stopped run has no verdict.

**1580721398: a batch of writes that gets one change done.** Three of four servers had died, so one presumably had most of the shards. With no fault left, it said for 130 s that
its batches were taking too long, and puts waited 61 to 70 s. A batch's second began *before* it fetched the rows of its increments and conditions. If that took the whole
second, only the first change was applied, and plain puts were refused with the rest. In virtual time, with 490 puts, 10 increments and reads of 1.1 s, 1 of 500 was applied.
That this is what befell the run is inferred, since no thread dump of it was taken. That part of the code was the same at `4bc3a9f`.

**64866145: many slow steps under heavy loss.** Half of what two racks sent was lost, and they held the active coordinator, two of five file nodes and the only server that had not
just died. The takeover took 14 s, that server's eviction 7 s more, and its fence 12 s. Its heirs then needed 17 and 30 s before they first refused a batch as too slow.
We did not establish why. From reading, the new cap on hedged reads (`cf59a41`) is a suspect: with two lossy nodes of five, far more than a tenth of reads need a second copy.

### The second try failed too

`e9b0331` has [a cure for the batch of writes](../decisions/server-small-reads.md#the-same-cliff-for-writes), which was read and keeps the order within a row, and no cap on hedged reads.
The two seeds that had failed were run once more, beside three fresh ones. A seed of chaos does not fix its schedule, so that is no replay.

For nine minutes steal was under 3%, and no wait was over 27 s. Then it rose to 35% again, and three runs failed within six minutes, at a load average of over 200.

| seed | faults | operations completed, rolled back | acknowledged writes | longest wait | result |
|---|---|---|---|---|---|
| 960907389 | 154 | 688, 278 | 449,733 | over 70 s | **failed** at 744 s: some 1,980 requests waited over 60 s, and those printed were gets |
| 279576280 | 178 | 807, 341 | 463,188 | 65.3 s | **failed** at 773 s: some 20 did, and those printed were conditional puts and an increment |
| 249729183 | 213 | 890, 294 | 515,571 | 62.2 s | **failed** at 866 s: some 30 did, and those printed were increments and conditional puts |
| 1580721398, again | 332 | 1,904, 710 | 883,798 | 50.0 s | passed |
| 64866145, again | 376 | 1,887, 687 | 887,843 | 49.3 s | passed |

The three failed histories were checked, and the only violations printed are about time. The other two runs had a much lighter machine once these had ended.

The simulation **passed 5,000 seeds**, from 51848312, with 121,437 faults and 23 million acknowledged writes. The other 5,000 had not ended when chaos had, and were stopped with no verdict.

[Separate machines](promise-separate-machines.md#a-fourth-timetable-with-second-deaths) **passed**, on the fourth timetable. The five machines had three cores where they had had four, and
a second witness wrote to a table of its own, so that servers had two busy clients. Whether they kept a beat was not counted. With the stopped run this cost 7.2 core-hours.

| seed | writes a second | acknowledged writes | operations completed, rolled back | longest outage | violations |
|---|---|---|---|---|---|
| 997179939 | 3,000 | 2,056,268 | 4,059, 1,311 | 26.2 s | none |
| 1167916048 | 1,500 | 1,130,511 | 4,048, 1,315 | 25.4 s | none |

### What is known of the three failures

**They are not cured.** Each came after all four servers had been killed, so that every cache and every JVM was cold. Times are from the end of the storm.

| seed | a coordinator is active | servers first refuse a batch | catalog leaders until then | the last shard answers |
|---|---|---|---|---|
| 960907389 | 23 s, and deposed at 41 | 33 s | 4 | not by 70 s |
| 279576280 | 29 s | 39 s | 6 | 65 s |
| 249729183 | 9 s | 18 s | 2, and 3 just before | 62 s |

So up to 39 s went on starting, with a catalog that kept electing new leaders, and the rest on a backlog of requests that must read storage. In the
other two runs, four servers that had just refused a batch used 0.4 to 0.75 of a core. Their thread dumps came too late to show a queue, and each paused its server for a moment.

We do not know whether the work on scale made this worse. `4bc3a9f` passed with waits of up to 34 s, but its steal was not noted, and it was not run on the starved host.
That comparison should come first. From reading, and untried: a batch now gets through only 32 changes that read their rows once a fetch takes a second,
and the canaries wait in the client behind the whole backlog.

### The beat and the pages, under faults

Outside the check, 600 seeds of the simulation (from 1154303303, at `c3319a7`) ran on a copy that was changed to reach them: four clients, a gap of 5 ms for each outstanding
request from the first, pages of 100 bytes, four rounds of news kept, and one route to a turn. **All passed**, with 14,140 faults and 2.9 million acknowledged writes.
That the paths were reached follows from those settings, and was not counted. The simulation should draw them itself.

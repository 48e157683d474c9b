# The promises, checked again after the work on scale

A reviewer who wrote none of the product read what had changed since [the last check](promise-check-fast-recovery.md#the-closing-check),
at `4bc3a9f`, added what is now promised to [the list](../docs/promises.md), and repeated the check. The reading was one quick pass over the
changes, not over the whole tree.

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
  after 30 s. Splitters that all creep are likewise waited for without a limit. It is listed among [the limits](../docs/promises.md#the-fault-model), and was not tried.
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
| `OperationsTest`, `ReplicatorTest`, `RowCheckTest`, `AftermathTest` | The same assertions, through new types |
| `TailPlansTest`, `SilentNodesTest`'s greetings, `LinkTest` | No fault tests. They follow changes of design that were meant |

## The check

As before: five runs of `REFLOAT_JAVA_OPTS=-Xmx1g ./refloat drill chaos --minutes 24 --json --seed N` side by side on 32 cores, three odd seeds and two even, with
10,000 seeds of `./refloat drill simulation` beside them. Every seed was fresh.

### The first try failed, on time

At `c3319a7` the mean load average was 194, as at the last check. But the host now took away 35% of the processors' time (`vmstat`'s steal), which was not noted then.

| seed | faults | acknowledged writes | longest wait | result |
|---|---|---|---|---|
| 1580721398 | 43 | 199,976 | 70 s | **failed** at 346 s: some 1,700 requests waited over 60 s |
| 64866145 | 51 | 332,705 | over 70 s | **failed** at 541 s: shards were away for over 64 s |
| 1297347493, 1399441805, 317791888 | | | 56.6 s | stopped after 12 minutes |

The two histories were checked in full, and showed no lost write and no wrong answer. The simulation (from seed 1136376899) and a run on separate machines
(seeds 323347413 and 764502784) were stopped too. A stopped run has no verdict.

**1580721398: a batch of writes that gets one change done.** Three of four servers had died, so one had most of the shards. With no fault left, it said for 130 s that
its batches were taking too long, and puts waited 61 to 70 s. A batch's second began *before* it fetched the rows of its increments and conditions. If that took the whole
second, only the first change was applied, and plain puts were refused with the rest. In virtual time, with 490 puts, 10 increments and reads of 1.1 s, 1 of 500 was applied.
That this is what befell the run is inferred, since no thread dump of it was taken. The code was the same at `4bc3a9f`.

**64866145: many slow steps under heavy loss.** Half of what two racks sent was lost, and they held the active coordinator, two of five file nodes and the only server that had not
just died. The takeover took 14 s, that server's eviction 7 s more, and its fence 12 s. Its heirs then needed 17 and 30 s before they first refused a batch as too slow.
We did not establish why. From reading, the new cap on hedged reads (`cf59a41`) is a suspect: with two lossy nodes of five, far more than a tenth of reads need a second copy.

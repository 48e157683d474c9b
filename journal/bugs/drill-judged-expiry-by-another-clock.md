# The drill dated cells by one clock, and judged them by another

Id: GX1. Status: fixed. The checker was wrong, and the store was not.

Found by: an independent study of `421a3865`. Three runs in a row of `drill rack-loss --shape twentieth`, on two builds, ended with `LATEST_WRITE: no order of these calls explains the last one`.
One had a single client. Their first calls lay at 71, 56 and 144 s, and nothing else was kept. Two of them took 480 s by an outside clock without reaching a limit of 420 s. The same seeds passed on another machine.

## Narrowing it down

Only `OrderSearch` says those words, and it is used only for rows that are deleted or expire. Nine writes in ten go to other rows, where a lost or stale write would have been reported in other words.

The order of calls rests on no clock: `Recorder.now` is one atomic counter that follows the monotonic clock upwards. So readings that are equal, coarse, backward or different between processors cannot reorder two calls. The order of a row's edits in the store rests on none either.

That left expiry. The drill dates a cell by its **wall** clock, nearly a week back, and demands that it go within 5 s of a time on its **monotonic** clock. The store ages it by **the running time**, which counts the kernel's sleep and no step of a wall clock. The three agree only on a steady machine.

## Staging it

Each run is `drill rack-loss --shape tiny` on four cores, with 45 to 50 s of traffic. The drill and all of its nodes loaded the fault shim's clock, with one control file. The mishap came 3 s into the traffic.

| mishap | cells expire | verdict of `421a3865` |
|---|---|---|
| The kernel sleeps for 20 s | yes | **GX1's words**, for 7 rows |
| The same | no | passes |
| The wall clock steps forward by 20 s | yes | **GX1's words**, for 530 rows |
| The same | no | passes |
| The wall clock gains 15% on the monotonic one and the uptime | yes | **GX1's words**, for 13 rows. Those that we read were put at 50 s |
| The wall clock steps back by 8 s | yes | **GX1's words**, for 110 rows |
| The monotonic clock stands still for 10 s, while all processes run | yes | **GX1's words**, for one row |
| The monotonic clock loses 15% on the wall clock and the uptime | yes | passes |
| Both clocks stand still for 20 s | yes | passes |
| The monotonic clock ticks every 10 ms | yes | passes |
| Every process is stopped for 20 s | yes | passes |
| The same for 70 s | yes | `BACK_IN_TIME`, which is true, and nothing else |
| 100 clients send 20,000 writes a second, and the p99 is 50 s | yes | passes, with 750,000 writes |
| They send 40,000, and it is 80 s | yes | passes, with 1.4 million |
| The disk of all nodes is left 120 MB for 30 s | yes | passes |
| It is left 20 MB | yes | writes are refused as `STORAGE_FULL`, and the drill breaks off. Its record is sound |

Every `LATEST_WRITE` that we looked at was about an expiring cell, and in each the store had done what [the manual](../../docs/using/guarantees.md#expiry) says.

- **The kernel sleeps.** Cells really are 20 s older afterwards, and go. The history's clock stood still, so they seem to go early.
- **A hypervisor hides the stop, or the monotonic clock is slow,** and the wall clock is then put right. From inside, that is a step of all wall clocks, which makes no cell older. So every later cell is late by the step.
- **The wall clock is set back.** The drill then dates its own cells too early.

The slow clock fits GX1 best. It needs no event in each run, it fails every run on that machine, and it fails only once the loss has added up to 5 s. At the 12.5% or more that the two time limits suggest, that is within about 40 s of the cluster's start.
This is an inference: the three runs' evidence is gone, so we cannot show that they had no second cause.

**Wrong guesses.** We expected a stopped monotonic clock to make cells late, and they were early. The shim does not touch `/proc/uptime`, so the nodes rightly took it for the kernel's sleep. For the same reason, our first slow clock passed.
We also suspected that a write which had queued for 10 s would pass for a slow writer's, and hold up expiry. Only a family with no limit notes such a lag, and the overloaded runs passed.

## Fix

`DrillClock` watches the three clocks from before the cluster starts. The time within which a cell must expire moves only by what it has seen.

- A cell may go earlier by as long as the kernel slept, or the wall clock moved forward, after it was dated. So its expiry is recorded once its earliest time has come, and not with its put.
- A cell may go later by as far as the wall clock has moved since the start.
- Cells are dated by a wall clock that is never set back.

Each look reads the monotonic clock on both sides of the wall clock, and takes in only what is certain. Moves of up to 0.1 s are ignored. So on a steady machine, however busy, the check is just what it was.

| option | why not |
|---|---|
| Time the history by the uptime | Every sleep would be an outage of all shards |
| Date cells by the monotonic clock | Exact under a limit of a week. But under a short one the cluster forgets a step after three minutes, and the cells would then go early |
| Ask the store how late it is, as on a cluster that has been off | A store that is late by its own fault would excuse itself |
| Let a step back excuse early expiry | Built first. Cells live for 10 s, so after a step of 8 s a limit that was 8 s short went unseen |

A failed drill now keeps its history beside its logs, and `drill history` prints a row of it. Every result has `own_clock`, and the line of a failure says so if that was not steady.

**What is left.** If a hypervisor stops only the drill's machine, beside a cluster that runs on, cells can seem early until that machine's wall clock has been set. `own_clock` then shows the move.
The data model's load in `drill chaos` still takes its own monotonic clock for the true time. On such a machine it can fail too, and its verdict then says how the clock fared.

## Tests

`ExpiringLoadTest.whatBefallsTheDrillsOwnMachineIsNoViolation` has the three mishaps, and each failed without the fix. `andItExcusesNoMoreThanItExplains` makes the limit 8 s too short or too long beyond what each explains, and all six are caught.

On real processes, the sleep, the gain of 15% and both steps now pass, and `own_clock` gives 20.0, 8.2, 20.0 and 8.0 s for them.
The planted `expiry-by-wall-clock`, `hide-by-wall-clock`, `time-by-wall-clock` and `horizons-forgotten-in-files` are still caught, by the simulation.

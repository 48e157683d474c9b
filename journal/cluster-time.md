# A time that no single machine decides

## The problem

A family of columns can have a maximum age. Until now each server judged age by its own wall clock, both when it read and
when it rewrote files. An independent review set one server's clock two hours ahead for eight seconds, in a family with a
maximum age of one hour. In that time the server sealed its memory table, found every cell in it "expired", and dropped them.
A hundred acknowledged rows were gone for good, and a counter went from 20 back to 10.

A clock that is *behind* destroys data too, which we had not thought of at first. The server stamps new cells two hours in the past,
and they expire the moment that anybody with a right clock looks at them. So it is not enough to make deletion careful. Every use of
the time needs a better source.

## Options

| option | why not |
|---|---|
| Use the coordinator's clock | It is a single machine too, and its mistake would reach every server. |
| Stop a server whose clock differs from its peers', as CockroachDB does | It turns a wrong clock into a recovery, and a rack with a bad time server into a rack loss. There is also a gap before it is noticed. |
| Delete only in full compactions, or long after expiry | A jump of 400 days beats any margin, and reads and timestamps are still wrong. |
| Run the time on monotonic clocks, and let wall clocks steer it by majority | Our first design. Whenever the vote went wrong, [cells were lost](bug-wrong-clocks-erased-cells.md), and it went wrong in six ways. |
| **Let the vote decide only timestamps, and measure age by running time** | Chosen. |

## How it works

The cluster's time has two parts. The *running time* is carried on by monotonic clocks, and stands still while the whole cluster is off. The *shift* is added to it, so that the sum is what most wall clocks show.
A change of the shift is a *step*, and the time under one shift is a *line*.

**Age.** A limit on age goes by the lowest line that the cluster has followed within that age, or within three minutes if that is longer (`TimeSteps`). Reads, conditions, increments, rewrites of files and raised limits all use that one function.
Take a cell that a server stamped less than the limit ago. Its timestamp came from one of those lines, and that line has advanced by less than the limit since. So the cell has not expired. No wall clock appears in this argument, but for slewing: the running time follows small differences by a millisecond a second.

The argument needs four things:
- A step is durable before any server is told of it. A server swaps the time and the steps as one value (`ServerClock`).
- A line counts as followed until every live server has reported the step, and every dead server's log is fenced. A server that does not hear of a step goes on stamping by the old line.
- A server that knows of fewer steps than the coordinator opens no shard. If it has missed a cold start, no coordinator takes the running time from it.
- A raised limit records the lowest timestamp that it kept, so no later step changes what it hid. The time does not step back until every server knows that timestamp.

**Running time.** The answer to a heartbeat carries the time. The server knows that it was read somewhere between sending and receiving, and moves its own copy only as far as it must to fit that interval. Without a coordinator, the copy just runs on.
A new coordinator takes the time over from the servers. If none remembers it, that is a *cold start*, and the time goes on from the record.
A coordinator that finds every server far ahead of it has been suspended, and catches up.

What has expired must not come back then, so the record has to keep up. The coordinator records the running time every second (`TimeRecord`). A server that has a table with a limit on age, and has gone 2 s past the record, marks the time in shared storage itself, under `time/` (`TimeMarks`).
A cold start goes on from the latest of these, and gives out no time for 3 s, by when it has passed whatever went unrecorded, [unless the marks failed](bug-unrecorded-time-brings-cells-back.md).

**Deleting** cannot be undone, so it goes by a second time, which lags by one to two minutes: one on which most machines agreed, and still agreed a minute later. Reads hide expired cells at once; only the bytes stay a little longer.

## A majority of whom?

Servers, coordinators and file nodes all show their wall clocks to the active coordinator (`Timekeeping`). Each machine has one vote, however many nodes it runs. A machine is a host *and* a rack, so that the racks of a local cluster outvote each other as real ones do.
Members of the catalog have no vote, since they name no rack, and nor have the nodes of HDFS.

A majority is one of the machines that were recorded, not of those that happen to be heard, or [the first two to start would be a majority of fifty](independent-hunt-answers.md). That number rises at once. It falls only after a day, and only while those that are left agree with the time.

| when | the time steps (`ClusterClock`) |
|---|---|
| At a cold start | forwards, at once, when a majority agrees. After 10 s without one every table serves on the recorded line, `status` says that the time is in doubt, and the step is made as soon as there is one |
| Otherwise | either way, when a majority has kept to another time for a minute. So even one machine rides out a short jump |
| Before the cluster's first table | also when more machines back another time than ever backed this one |

If most machines are gone for good, the operator starts new ones, or vouches for the rest with `--trust-clocks`. A server whose wall clock is over 2 s off says so in its log, and in `refloat_clock_skew_seconds`.

## What it cannot do

A cluster that was off for two hours sees just what one sees that was off for a second and has clocks two hours ahead. To expire a cell in the first is to expire it early in the second. So one of late and early must be allowed, and late loses nothing.
**After the whole cluster was off, or its time has stepped forwards, cells expire late by that much.** That lasts until the limit on age, or three minutes, has passed since the step, so it does not add up over the years.
The record keeps 32 lines. Beyond that the two that were left closest together become one, which can only make expiry later. Two stay apart if a limit on age has just moved from one to the other.
The lateness also lasts for as long as some dead server's log cannot be fenced. And all of this [trusts monotonic clocks](bug-stopped-clocks-expire-cells-early.md).

For the same reason [timestamps can be wrong](bug-timestamps-without-right-clocks.md) when no majority of right clocks is up.

## Wrong guesses

- The first design compared each server's wall clock with the coordinator's clock on arrival. Every report is late by its time in the network, so the median
  would have pulled the whole cluster about a millisecond behind, and a client would have seen timestamps from before it sent its write. A server now
  reports both of its clocks at one moment, and their difference does not depend on the delay.
- The minute of patience was at first unconditional. At a cold start that would let the first machine to come up, with its coordinator and its server agreeing
  on a dead battery's date, hold the whole cluster there for a minute. So a time was replaced at once by one that more machines backed than ever backed it. But then one machine that joined during a jump of all was enough. The shortcut is now only for a cluster that has never had a table.
- Without a majority, tables with a limit on age at first stayed offline, and the simulation mended the clocks to get them back. That broke the promise of 60 s, even with every clock right.
- A new coordinator at first took the time from each server's *first* report. In `drill failover`, with the coordinator stopped nine tenths of the time, all of those reports had waited
  4 s in a queue, and the whole cluster went back by that much. It now takes the latest time that it hears during its first minute.

`RunningTimeTest`, `WrongClockTest` and `ColdStartRun` run the whole store in virtual time with wrong clocks, and `ClusterClockTest` checks the voting.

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
| Record the time in the procedure log | We later did this as well, but alone it is not enough. It works across a cold start, but says only that the time is *at least* something. It cannot tell a clock that is ahead from a cluster that was off for a week. |
| **Run the time on monotonic clocks, and let wall clocks steer it by majority** | Chosen. |

## How it works

- Each heartbeat carries the server's wall clock. The active coordinator (`ClusterClock`) takes the median, with **one vote for each
  machine**, so that a machine with ten nodes cannot outvote two with one.
- The cluster's time itself is an offset from the monotonic clock. It follows small differences slowly, by a millisecond a second.
  It follows a large one only after most machines have kept to it for a minute. So even a cluster on one machine, where all clocks jump together, rides out a short jump.
- The answer to a heartbeat carries that time. The server (`ServerClock`) knows that it was read somewhere between sending and receiving, and moves its own
  copy only as far as it must to fit that interval. A slow answer or a paused process therefore needs no special case. Without a coordinator, the copy just runs on.
- A new coordinator takes the time over from the servers, and ignores its own wall clock.
- Deleting cannot be undone, so it goes by a second time, which lags by one to two minutes. It is a time on which most machines (and at least two, if there are two) agreed,
  and still agreed a minute later. Reads hide expired cells at once; only the bytes stay a little longer.
- A server whose wall clock is over 2 s off says so in its log, and in `refloat_clock_skew_seconds`.

## A majority of whom?

At first "most machines" meant most of those that the coordinator could hear. [A review](independent-hunt-answers.md) showed what is wrong with that. After a restart the first two machines to be heard were a majority,
even of fifty. And if no two agreed for 10 s, each server went by its own clock. Either way a clock that was two hours ahead reset counters, in tests that now pass.

The coordinator now records how many machines vote, with the time, in the procedure log (`TimeRecord`). It does so once a minute, and at once when there are more. A time that comes from wall clocks needs more than half of *that* number.
The number falls only while those that are left agree with the cluster's time, so wrong clocks cannot become a majority by waiting. It is a count and not a list, so any new machine can take the place of a lost one.

That leaves the question of what to do while there is no such majority, and no server that remembers the time. Nothing can then tell a cluster that was off for two hours from a clock that is two hours ahead.

| option | verdict |
|---|---|
| Believe the machines that are there, after a wait | The fault above |
| Go on from the recorded time | It is never ahead. But after a week without power, new cells would be stamped a week ago, and would expire the moment that the time was put right |
| Believe a minority whose clocks are within minutes of the record | It helps only after a short outage, and a clock that is wrong by a minute still destroys cells that live for a minute |
| Serve nothing | Safe, but most tables do not depend on the time at all |
| **Serve every table that has no limit on age, and let the others wait** | Chosen |

After 10 s the coordinator gives out a *provisional* time, which is the earliest clock that it hears and that is not before the record. Servers pick timestamps by it, but do not pass it on, and take no schema that has a limit on age.
So such a table stays offline, and an alteration that sets such a limit waits, until enough machines are up. If most are gone for good, the operator starts new ones, or vouches for the rest with `--trust-clocks`. The coordinator's log and `refloat status` say so.

The independent check then found a seed of the simulation (1767654323, `--only wide`) that ended there for good. Every node had restarted, and all four machines' clocks had jumped to different times, which the simulation never put right.
It demanded service within 60 s, and also expiry within 5 s of the true time, which nobody in that cluster could know. No store could pass both. So when the cluster says that the time is in doubt, *and* no majority of clocks really agrees,
the simulation now sets them right as an operator or NTP would, within the same 60 s. **In that case the brief's 60 s holds only once the clocks are mended.** We prefer that to erasing cells.

On separate machines the same check found a livelock. With a rack destroyed and no majority of clocks, the restarted servers waited 10 s for the time, and until then counted for nothing. The only servers that did count were the dead rack's.
So after those same 10 s the coordinator took itself for cut off and resigned, and the next began the wait again. Every table was offline for 83 s. A heartbeat from a server that is still joining now shows the coordinator that it can be reached.

## Open: a cold start with all nodes on one host

The independent check found wrong answers in chaos on 2 cores (seed 993923699, at d8cf7274). No server that knew the time was left when a coordinator took over. Its rack's clocks were 143 s ahead for 8 s, and that rack's server was heard first.
The drill gives each node a clock of its own, but all of them the address 127.0.0.1, so they count as one machine with one vote. Those two nodes were therefore enough. The three right servers added no vote, and the correction waited its full minute.
For 65 s, acknowledged cells were hidden as expired. By reading, the recorded count prevents this on separate machines, and a real cluster of one machine that starts with a wrong clock has the same fault.

| option | what speaks against it |
|---|---|
| On one host, give each node a vote, and record that count | It cures the drill, but real nodes on one host share a clock. A local cluster that starts again with fewer servers would keep its age-limited tables offline |
| Give each rack of a local cluster its own loopback address | The drill would then test what separate machines do. It changes a failed test, so it needs an independent check, and does nothing for a real cluster of one machine |
| After a cold start on one machine, let age-limited tables wait until its clock has held for a minute, if it is far from the record | It covers a short jump on a real machine, but makes most such starts a minute longer for those tables |

None has been built yet.

## What it cannot do

If every coordinator and every server starts afresh while most wall clocks are wrong alike, there is nothing left to say so. A provisional timestamp can be off, though it is never before the record and never below the shard's last one.

## Wrong guesses

- The first design compared each server's wall clock with the coordinator's clock on arrival. Every report is late by its time in the network, so the median
  would have pulled the whole cluster about a millisecond behind, and a client would have seen timestamps from before it sent its write. A server now
  reports both of its clocks at one moment, and their difference does not depend on the delay.
- The minute of patience was at first unconditional. At a cold start that would let the first machine to come up, with its coordinator and its server agreeing
  on a dead battery's date, hold the whole cluster there for a minute. A time is now replaced at once by one that more machines back than ever backed it.
- A new coordinator at first took the time from each server's *first* report. In `drill failover`, with the coordinator stopped nine tenths of the time, all of those reports had waited
  4 s in a queue, and the whole cluster went back by that much. It now takes the latest time that it hears during its first minute.

`WrongClockTest` runs the whole store in virtual time with jumps in both directions, and `ClusterClockTest` checks the voting.

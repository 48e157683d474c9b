# A coordinator whose clock ran at several times its rate expired cells early

Id: C60. Status: fixed.

Found by: the developer, in virtual time. It is the part of [C48](very-fast-clock-is-believed.md) that could be cured.

## How it showed

The monotonic clock of the active coordinator's machine ran at six times its rate for 20 s. Cells with a limit on age expired 30 to 60 s early on every server, and timestamps were as far ahead. At ten times it was over two minutes.

## Cause

A lead of over 2 s is believed on one machine's word, so a fast clock must be outvoted before its lead is that large. A server asks its witnesses at the pace of its own clock, and so is outvoted in time.
A coordinator waited for heartbeats, which come at the pace of the sound clocks.

## Fix

To a fast coordinator, servers seem silent. So while any is, it asks two servers on two other machines for their time, once in each heartbeat of its own clock (`Timekeeping.askWitnesses`). If both are behind by more than a heartbeat and at most 2 s, it goes back.
It does so only if servers are on three machines. At first it did so with two, and then [brief suspensions of both added up](third-machine-did-not-outvote-a-fast-clock.md), which they had not before.
A server that has just been given the time is not asked until it has shown it, for a slow answer may have set it behind.

**Tests.** In `RunningTimeTest`, `aClockThatRunsSmoothlyAtManyTimesItsRateExpiresNothingEarly`, which was marked as a known bug, and `norDoesOneWhoseTimersRunAsFast`. Two tests in `ClusterClockTest` check whose word counts.
In virtual time, with three and five machines, rates of 2 to 10 cost at most 0.1 s. With real processes, rates of 6 to 10 cost up to 1.1 s on idle processors. On busy ones, 8 and 10 were [still believed](very-fast-clock-is-believed.md).

## What it cost

Up to eight calls a second from the coordinator, while some server is silent and not yet evicted. The call is not new, and no format has changed.

**Limit.** [Still faster clocks](very-fast-clock-is-believed.md) are believed (C48).

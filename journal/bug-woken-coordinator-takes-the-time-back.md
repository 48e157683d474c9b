# A suspended coordinator can still take the time back when it wakes

Id: C20. Status: open.

## What a user sees

If the only coordinator's machine is suspended, cells that expire meanwhile show again within about ten seconds of its waking, provided that one server was restarted or [died](bug-catching-up-expired-a-put.md#attempts-to-break-it) in that time, or has a wall clock that is over 2 s behind.
Expiry is then late by the length of the stop, and timestamps are behind by as much until the time steps. Keep a standby coordinator running, which takes over instead.

## The cause

A woken coordinator [catches up](bug-running-time-went-wrong.md) only if every live server is ahead of it, by its wall clock too. A restarted server is told the coordinator's time, and one whose wall clock is behind is not believed. Either keeps it from catching up, and the others then go back.

In `RunningTimeTest`, `aCoordinatorWhoseClocksStoodStillCatchesUpThoughOneWallClockIsBehind` and `...ThoughOneServerHasRestarted` show it with five machines. The same run with no mishap holds.

## The cure that is left to try

Tell no server the time, not even one that joins, from the first lead until the matter is decided, and let most of the wall clocks bear the leads out rather than all.
The first server to be heard may be the odd one, so the coordinator would also have to wait after every jump of its own wall clock. It must not catch up once anybody has stamped by its time: that was [C21](bug-catching-up-expired-a-put.md).

# A woken coordinator caught up, and so expired a put that had just been acknowledged

Id: C21. Status: open.

## What a user sees

If the only coordinator's machine is suspended, a put that is acknowledged in the seconds after it wakes can expire early, by as long as the stop. It takes a family with a limit on age, a server that was suspended too or whose wall clock is behind,
and a crash of that server or of the coordinator just then. Keep a standby coordinator running on another machine.

The fix below cures only the first case that was found. `RunningTimeTest.norDoesItsSuccessorCatchUpPastWhatWasStampedByItsTime` shows one that is left, and is expected to fail.

## The first case

It came with [the fix for a suspended coordinator](bug-running-time-went-wrong.md). An independent reviewer found it by reading, and reproduced it in virtual time. It was not run with real processes.

**How it showed.** The only coordinator is suspended for two minutes. A server whose wall clock is 5 s behind goes back to its time when it wakes, acknowledges a put, and crashes. Ten seconds later the put is gone, in a family that keeps cells for a minute.

**Cause.** The coordinator catches up once every *live* server is ahead of it. The crash made that true, and what the dead server had stamped was at once two minutes old.

**Fix.** `Leads` remembers the servers that went by the coordinator's time while others were ahead, and the coordinator does not catch up even if they die.

**Test.** `RunningTimeTest.aCoordinatorWhoseClocksStoodStillDoesNotCatchUpPastWhatADeadServerHasStamped`, which failed without the fix.

**Cost.** In that case expired cells [come back](bug-woken-coordinator-takes-the-time-back.md) instead, as they do if the server lives.
By reading, a gap remains: a server that is heard before any of those that are ahead, takes a put, and dies before its next heartbeat, a quarter of a second later. The cure for C20 would close it.

## Attempts to break it

A third reviewer attacked the fix at `d81606af`, in virtual time, with variations of its test: three machines, a limit of a minute, and the only coordinator suspended for two minutes.
**The fix cures its own case, but the put can still be lost, and the fix has caused a milder bug.** Each case ran on five seeds unless it says otherwise. "Before" is the same build with `Leads` and `Timekeeping` as they were before the fix.

| case | before | with the fix |
|---|---|---|
| The test's own: the server whose wall clock is behind takes a put 3 s after the waking, and dies | lost in 5 | kept in 5 |
| The same, but it lives | not run | kept in 5 |
| It lives, and the **coordinator restarts** just after the put | lost in 5 | **lost in 5** |
| The coordinator restarts, and no wall clock is wrong | not run | kept in 5 |
| No wall clock is wrong, but the server was suspended together with the coordinator, which then restarts | lost in 5 | **lost in 5** |
| The same, with no restart | not run | kept in 5 |
| The server whose wall clock is behind takes the put and dies sooner: 20 to 600 ms after the waking, 30 seeds | lost in 30 | **lost in 9**, those up to 180 ms |
| No wall clock is wrong. A server without the table dies 0.3 to 1.5 s into the stop, and a cell expires during it | hidden in 5 | **comes back in 5** |
| The same, but it dies 30 s into the stop | hidden in 5 | **comes back in 1** |
| The same, and no server dies | not run | hidden in 5 |

- **A new coordinator catches up regardless.** `Leads` is only in memory, and in its first minute a coordinator takes the latest time of any server (`ClusterClock.inherit`).
  The servers that are ahead keep their time for about ten seconds after the waking, so a restart then makes the put two minutes old. By reading, so does a standby that takes over.
- **The gap under "Cost" is real.** By reading, it is also longer than a heartbeat if the server's next heartbeats are lost.
- **A dead server's old heartbeat now prevents catching up.** Heartbeats that waited during the stop are taken in any order. One from the start of the stop shows no lead, so its sender counts as having gone by the coordinator's time, though it stamped nothing by it.
  A later heartbeat corrects that, but from a dead server none may follow. The user sees what [C20](bug-woken-coordinator-takes-the-time-back.md) describes. That is less harm than a lost put, so the fix should stay.

All of them need a coordinator that is suspended with no standby to take over, and a family with a limit on age. None was run with real processes.

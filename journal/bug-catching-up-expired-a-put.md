# A woken coordinator caught up, and so expired a put that had just been acknowledged

Id: C21. Status: fixed.

It came with [the fix for a suspended coordinator](bug-running-time-went-wrong.md). An independent reviewer found it by reading, and reproduced it in virtual time. It was not run with real processes.

**How it showed.** The only coordinator is suspended for two minutes. A server whose wall clock is 5 s behind goes back to its time when it wakes, acknowledges a put, and crashes. Ten seconds later the put is gone, in a family that keeps cells for a minute.

**Cause.** The coordinator catches up once every *live* server is ahead of it. The crash made that true, and what the dead server had stamped was at once two minutes old.

**Fix.** `Leads` remembers the servers that went by the coordinator's time while others were ahead, and the coordinator does not catch up even if they die.

**Test.** `RunningTimeTest.aCoordinatorWhoseClocksStoodStillDoesNotCatchUpPastWhatADeadServerHasStamped`, which failed without the fix.

**Cost.** In that case expired cells [come back](bug-woken-coordinator-takes-the-time-back.md) instead, as they do if the server lives.
By reading, a gap remains: a server that is heard before any of those that are ahead, takes a put, and dies before its next heartbeat, a quarter of a second later. The cure for C20 would close it.

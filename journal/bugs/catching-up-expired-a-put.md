# A woken coordinator caught up, and so expired a put that had just been acknowledged

Id: C21. Status: fixed.

Found by: a reviewer of [the fix for a suspended coordinator](running-time-went-wrong.md), by reading and in virtual time.

**How it showed.** The only coordinator is suspended for two minutes. A server goes by its time when it wakes, because it was suspended too or has a wall clock that is behind. It acknowledges a put, and then it or the coordinator crashes.
Ten seconds later the put is gone, in a family that keeps cells for a minute.

**Cause.** Two times were in use at once. When the coordinator or its successor went over to the later one, what had been stamped by the earlier was at once two minutes old.

**Fix.** Nothing is stamped by the earlier time. No server is taken back to it, and one that was suspended too [asks witnesses first](../decisions/cluster-time.md#monotonic-clocks-that-stop-or-leap).

**Tests.** In `RunningTimeTest`, `norDoesItsSuccessorCatchUpPastWhatWasStampedByItsTime` and `aPutSurvivesHoweverSoonItFollowsTheWaking…`, which failed without the fix. The first attempt's test still passes.

[What it cost](../decisions/cluster-time.md#what-it-cost) is told with the design.

## Attempts to break it

The first attempt had the coordinator remember which servers went by its time while others were ahead, and not catch up even if they died. A third reviewer broke that in three ways.
- A new coordinator remembered nothing, and caught up regardless: the put was lost on five seeds of five.
- A server that took the put within 180 ms of the waking, and died, was never noted: lost on 9 seeds of 30.
- A dead server's old heartbeat now prevented catching up, so that expired cells came back.

That attempt has been taken out.

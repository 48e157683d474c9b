# Servers that woke late from a pause aged what had been written meanwhile

Id: C24. Status: fixed.

Found by: a tester of the cluster's time, with real processes. The tester foresaw the later cases by reading, and we then showed them in virtual time.

Every server and coordinator was paused for 35 s, and one machine woke 2 s before the others. It acknowledged a put, a counter and a lock, which were to live for 30 s. Eight seconds later all were gone. Every clock was right.

**Cause.** The first to wake [left the pause out of its time](../decisions/cluster-time.md#monotonic-clocks-that-stop-or-leap), and stamped by that. The others then bore the pause out, and everybody caught up past those stamps.

**Fix.** A process that knows of a gap stamps nothing by a time that leaves it out.
- A server that has witnesses refuses tables with a limit on age while its gap is open. That alone was the first fix. It left a restarted server, or a new coordinator, to copy the short time and forget the gap.
- So a coordinator neither gives out nor takes over a time with an open gap. If the gap must be given up, that is a cold start: it is recorded, and those who wake later no longer share the running time.
- The only server must serve with no coordinator. While its gap is open, it stamps by its wall clock, as far as that lies within the gap (`ServerClock.stampMicros`).

**Tests.** In `RunningTimeTest`: `theFirstMachineToWake…`, `serversThatWakeLongAfterTheOthers…` and `theOnlyServerStampsNothingInThePast…`. Each failed without its fix.

**Cost.** Such a pause counts as time off, so expiry is late by it. If both clocks of the only machine of servers leap while no coordinator answers, its timestamps are ahead, as [with any lone wrong clock](timestamps-without-right-clocks.md). It cannot tell that from a pause, and a stamp that is behind would lose the cell.

**Limits.** This fix missed [tables with no limit on age](first-waker-stamped-plain-tables-in-the-past.md) (C28) and [a second pause of the coordinator](second-pause-left-the-marks-unread.md) (C27). A suspended machine knows of no gap, and [could still stamp by a time that is caught up with later](paused-servers-age-what-a-suspended-one-stamped.md) (C29).

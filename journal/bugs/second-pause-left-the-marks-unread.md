# Expired cells came back after the coordinator was paused twice

Id: C27. Status: fixed.

Found by: a tester, with real processes, who attacked the fixes of [C23](paused-coordinator-stamped-in-the-past.md) and [C24](late-wakers-aged-new-cells.md).

The servers and the only coordinator were paused for 4 s. The coordinator ran for 1.4 s and was paused again, and the servers were resumed. A cell expired. Then the servers restarted, the coordinator was resumed, and the cell was back. Every clock was right.

**Cause.** After a pause a coordinator has no time, and reads the [marks](../decisions/cluster-time.md#monotonic-clocks-that-stop-or-leap) that servers leave in storage. It did so only if it had had a time before that pause. So after the second one its cold start went on from the marks that it had read after the first.

**Fix.** It reads the marks after every gap in its clock, and makes no cold start until 3 s after that (`ClusterClock.monotonicMicros`).

**Test.** `RunningTimeTest.nothingComesBackIfTheCoordinatorIsPausedAgainBeforeItHasTheTime` failed without the fix. The tester's case was not run again with real processes, and nobody else has attacked the fix.

**Cost.** A cold start needs 3 s without a gap. Before, shorter stretches added up.

**Limits.** The marks are not read again just before a cold start. By the tester's reading, they can therefore still be old if a coordinator with no time keeps running while its servers wake behind a partition. That has not been shown. That was N17. By reading, it has since ended: `Timekeeping.poll` reads the marks in every round while the time is undecided, and [horizons](../decisions/horizons.md) keep a cell that a read has found expired from coming back.

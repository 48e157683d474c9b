# A takeover waited for a silent log once in each term

Id: TW4. Status: fixed.

Found by: an independent test of the coordinator's state at `4aec7cd4`, on real processes.

**How it showed.** A coordinator had been restarted five times, and then went down with the three file nodes of its log's side. The twins were whole, but it took 100 to 120 s to become active.

**Cause.** The reader began each generation with its log, and turned to the twin only when storage's 15 s of retries were over. Short terms write no snapshot, so six generations had to be read.

**Fix.** Once a log has failed and its twin has served, the reader begins the next generation with the twin too. It turns back in the same way.

That needed one more change. When an entry does not follow on, the reader reads the earlier generations again from their twins, in case a log had ended too soon. Now that it may have come by the twins, it remembers where each generation ended, and takes the other log.

To ask both logs at once would save the first 15 s too. It was not built: every standby would follow two logs for a rare fault.

**Tests.** `TwinLogTest.aSilentSideIsWaitedForOnceAndNotInEachGeneration` took 90 s of virtual time without the fix. `aReaderOfTheTwinsTurnsBackToTheLogIfOneEndedTooSoon` failed with only the first change.

**What is left.** A start can still wait 15 s for a snapshot and 15 s for the first log, and half a second for each generation that it fences.

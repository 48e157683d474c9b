# A woken coordinator did not read the marks of servers that had died meanwhile

Id: C26. Status: fixed.

Found by: a tester of the cluster's time, with real processes.

The machine with the only coordinator and a server was suspended for 35 s, and the other two servers crashed before it woke. An expired cell came back. A put was acknowledged, and was gone as soon as another server started.

**Cause.** The dead servers had [marked the time](../decisions/cluster-time.md#monotonic-clocks-that-stop-or-leap) in storage, but a coordinator read the marks only when a fresh server joined. Until then it and its own server confirmed each other's old time.

**Fix.** If a table has a limit on age, the coordinator also reads the marks whenever a server has been silent for half a second, or has been evicted.
It confirms no time while it reads them, nor for 3 s after they have moved its time, and even the only server left then refuses such tables. If they moved it far, it follows most wall clocks forwards after a second, by a step.

**Test.** `RunningTimeTest.aCoordinatorWhoseClocksStoodStillCatchesUpThoughTheOtherServersStayDead` failed without the fix.

**Cost.** One listing of a small folder for each silence or eviction. The only server also refuses those tables while a new coordinator has no time yet, which is usually until the next heartbeat.

**Limits.** If the other servers were paused, they have left no marks, and the put could still be lost: [C29](paused-servers-age-what-a-suspended-one-stamped.md), which was fixed later.
The only server left waits just 100 ms for the coordinator's word, and then serves without it. We know this by reading only.

**A failed attempt.** Reading the marks only after a silence. A dead process refuses connections, and is evicted sooner than that.

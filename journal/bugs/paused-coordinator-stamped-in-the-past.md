# Timestamps were behind for a minute after the coordinator was paused

Id: C23. Status: fixed.

Found by: a tester of the cluster's time, with real processes. The [rules for monotonic clocks](../decisions/cluster-time.md#monotonic-clocks-that-stop-or-leap) had brought it in.

The only coordinator was paused for 20 s, and all servers restarted meanwhile. Every clock was right, yet timestamps were 22 s behind for a minute. An acknowledged put stayed hidden behind an older one that a client had stamped.

**Cause.** The coordinator left the pause out of its time, since it might have been a leap. No server could give it back. It still gave out that time, and waited the usual minute before it followed the wall clocks. So a pause did more harm than a crash.

**Fix.** After a gap in its clock, a coordinator is in the place of a new one. It gives out no time until a server with no open gap has settled the matter. If it hears only servers that cannot, it makes a cold start, which steps to the wall clocks at once.

**Test.** `RunningTimeTest.timestampsAreTrueAtOnceIfEveryServerRestartedWhileTheCoordinatorWasPaused` failed without the fix.

**Cost.** Restarted servers wait 3 s for the time then, as at any cold start, and expiry is late by the pause. After a leap of the coordinator's clock, servers are told no time for 2 s.

**Weighed and not built.** Only stepping at once. Servers that were paused too could then wake and add the pause a second time, which is [C24](late-wakers-aged-new-cells.md).

# Cells that expired while the time could not be recorded came back at a cold start

Id: C12. Status: fixed.

Found by: an independent reviewer, by reading and in virtual time.

**How it showed.** No coordinator ran, servers could not make names in storage either, and then every server was restarted. Cells that had expired in that time showed again, for up to as long as it lasted.

**Cause.** A cold start goes on from the last time that was recorded or marked, and waits 3 s for what was not. A server whose marks failed went on hiding cells by a time that only it knew.

**Fix.** [Expiry stands still](../decisions/cluster-time.md#monotonic-clocks-that-stop-or-leap) 3 s past the last record or mark. Timestamps go on.

**Test.** `RunningTimeTest.noCellIsHiddenThatAColdStartWouldBringBackSinceTheTimeCouldNotBeMarked` refuses the marks for a minute, and failed without the fix.

**Cost.** While both the coordinators and the catalog are down, cells expired late. That was [a wrong answer too](expired-cells-shown-while-time-is-unrecorded.md), so such tables are now refused after a few seconds.

# The first server to wake stamped tables with no limit on age in the past

Id: C28. Status: fixed.

Found by: a tester, with real processes, who attacked the fixes of [C23](paused-coordinator-stamped-in-the-past.md) and [C24](late-wakers-aged-new-cells.md).

Every process was paused for 20 s, and one machine woke 4 s before the others. A put that it acknowledged meanwhile was stamped 20 s in the past, and stayed hidden behind a version that a client had stamped 10 s earlier. Every clock was right.

**Cause.** A server [leaves a pause out of its time](../decisions/cluster-time.md#monotonic-clocks-that-stop-or-leap) until a witness bears it out. Meanwhile it refuses tables with a limit on age, but serves the others. Only a server with no witnesses at all then counted the pause in its stamps. One whose witnesses were silent did not.

**Fix.** After any round of asking that leaves its gap open, a server stamps by its wall clock, as far as that lies within the gap (`Witnesses.begin`).

**Test.** `RunningTimeTest.theFirstMachineToWakeStampsNothingInThePastInATableWithNoLimitOnAge` failed without the fix, with a stamp 20 s behind. The tester's case was not run again with real processes, and nobody else has attacked the fix.

**Cost.** By reading: if both clocks of a machine leap while nobody answers its server, its timestamps in such tables are ahead, as [with any lone wrong clock](timestamps-without-right-clocks.md). It cannot tell that from a pause. That was [C43](cut-off-server-stamps-by-a-leapt-clock.md), since whose fix such a server refuses writes instead.

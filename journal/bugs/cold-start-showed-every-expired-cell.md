# A read that met a cold start of the time showed cells that had long expired

Id: C96. Status: fixed.

Found by: the closing run of `drill chaos --minutes 8 --gateway`, with seed 927198385, on three busy cores.

**How it showed.** A get that had waited 23 s returned a cell that was over a minute old, in a family with a limit of 12 s. Servers were being killed in turn, and the coordinator made four cold starts of [the time](../decisions/cluster-time.md) in those seconds, with no outage of everything.

**Cause.** Cells expire only up to a time that witnesses have confirmed, and each request has it confirmed before it is queued. A server that heard of a cold start set that time to zero.
A request that was between its confirmation and its read then took nothing for expired. A change with a condition could do the same. We found this by reading, and the logs fit it, but they do not show what that one get saw.

**Fix.** The confirmed time is kept across a cold start, though never past the new time (`ServerClock.adjust`). A cold start goes on from beyond anything that was hidden, so nothing expires early by this.

**Test.** `ServerClockTest.aColdStartTakesExpiryNeitherBackNorPastTheNewTime` failed without the fix.

**Cost.** None.

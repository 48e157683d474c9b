# A caller's slow clock shortened its deadlines

Id: GW14. Status: fixed.

Found by: an independent test of the gateway at `67bf8071`, with real processes.

**How it showed.** With a clock 18 s behind, an increment that had 20 s ended `DEADLINE_EXCEEDED` after 2 s.

**Cause.** The gateway took the lag for time on the way, and asked for proof only if no time at all was left.

**Fix.** It asks the caller to come again with a cookie if the lag is over half of the timeout, or has stayed over 2 s for 3 s. The repeat corrects the connection's clock.
A client whose retries are off sees that as an error, so a connection is asked only once until its cookie has come back, on any connection of the client's pool.
Trusting the ping instead would let a write land late [behind a proxy that adds no header](abandoned-attempt-lands-after-its-retry.md#the-ping).

**Tests.** `HeldUpAttemptTest.aClockThatIsBehindByLessThanTheTimeoutCostsOneRepeat`, seen to fail, and `ifItsCallerMakesNoRetriesItIsAskedOnlyOnce`.

**Cost.** A client with no retries that seems so late gets one `UNAVAILABLE` on each connection, for a write that was not begun. Its deadlines stay short.

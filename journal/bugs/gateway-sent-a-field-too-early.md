# During an upgrade, a gateway called a delayed write invalid

Id: UP5. Status: fixed.

Found by: an independent test of upgrades at `67bf8071`, with real processes.

**How it showed.** At cluster version 6, a write that had waited 2.5 s for its gateway ended `INVALID_ARGUMENT`.

**Cause.** The gateway took the delay for a slow clock, and told the server in a field that version 7 added.

**Fix.** A gateway that knows an older version to be active leaves the field out.

**Test.** `HeldUpAttemptTest.serversHearOfACallersClockOnlyOnceAllOfThemUnderstandThat`, seen to fail.

**Cost.** Until version 7 is active, a put from a slow clock is taken, as it was before the upgrade.

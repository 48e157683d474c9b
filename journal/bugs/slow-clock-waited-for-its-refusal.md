# A put from a slow clock waited 70 s for its refusal

Id: C4's fix. Status: fixed.

Found by: [the recorded check at version 8](../runs/promise-check-version-8.md#the-outages).

**How it showed.** A client whose clock was over 10 s slow put its own timestamp into a family with a limit on age. The put failed only at its timeout, and held up the row's later changes.

**Cause.** A request that was held up looks like a slow clock, so the client tried again for as long as it could.

**Fix.** The third such refusal is final. Each try reads the clock anew, so all three would have had to be held up for 10 s.

**Test.** `RunningTimeTest.aPutFromASlowClockLearnsOfItsRefusalWithinSeconds` was seen to fail.

**Cost.** The put no longer goes through if the clocks are mended within its timeout.

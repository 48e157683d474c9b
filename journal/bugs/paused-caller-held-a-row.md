# A paused caller kept a row from all others

Id: GW3. Status: fixed.

Found by: an independent test of the gateway at `67bf8071`, with real processes.

**How it showed.** While one process was stopped, every other client's appends and conditional writes to its row ran into their deadlines.

**Cause.** The gateway waited for the answer to a ping while it held the row's lock.

**Fix.** It waits before it takes its turn. A caller may also fall silent later, so after a second the next begins beside it, which is safe because each write is conditional. A call that has ended stops waiting.

**Test.** `AbandonedAttemptTest.aSilentCallerDoesNotKeepARowFromOthers`, seen to fail.

**Cost.** After an outage, several changes to one row may make each other begin again.

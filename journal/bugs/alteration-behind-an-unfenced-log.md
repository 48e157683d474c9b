# An alteration committed though it could never end

Id: PC20. Status: fixed in part. The rest is open.

Found by: `OperationsInTroubleTest`, which runs every kind of operation on full disks, with a lost file, with a log that cannot be fenced, behind a late schema and beside a backup.

**How it showed.** A family was added while a dead server's log could not be fenced. Eleven minutes later the alteration still had the table's lock, and could not be cancelled.

**Cause.** It committed at once, and a schema counts as spread only when no server that lacks it can answer.

**Fix.** It waits before its commit until the table's dead servers are fenced, and is rolled back after a minute.

**Test.** The cell "add a family, UNFENCED_LOG" failed before.

**Still so.** A drop, and an alteration whose server dies just as it commits, end only when the log is fenced or given up. Ending sooner would be a wrong answer, since a server that is not fenced may still confirm writes.
A drop does not wait before its commit, because a final one is the cure for a log that is missing. The table demands that it ends after the cure.
We checked that argument again. A plain drop could wait before its commit as an alteration does, but its server can still die just after, so the wait would only become rarer. The manual now states it.
`LostLogTest.aDropWaitsUntilADeadServersLogIsFencedAndNoLonger` asserts that other tables go on, and that the drop ends within 60 s of the fence. `aDropEndsThoughALogCannotBeFenced` demands an end without one, and is expected to fail.

**Cost.** During a recovery a new family appears only after the fence, which the alteration's end had always waited for.

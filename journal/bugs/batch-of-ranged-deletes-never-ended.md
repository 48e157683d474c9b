# A batch of many deletes of a range of time never ended

Id: GW12. Status: fixed.

Found by: an independent test of the gateway at `67bf8071`, with real processes.

**How it showed.** Each attempt at 40,000 entries ran into its deadline, answered for none, and began again with the same rows.

**Cause.** `BulkWrite` looked at the time only between rounds, and all those rows were in the first.

**Fix.** It looks before each row that it must read. A batch that waits for an offline shard still waits until its deadline, so that a shorter outage is only a delay.

**Test.** `LongCallsTest.soAreEntriesThatMustEachReadTheirRow`, seen to fail.

**Cost.** None.

**Since then.** Such a delete [no longer reads its row in the gateway](../decisions/deletes-by-time.md), and that fix has gone. The test is now `deletesOfARangeOfTimeFromManyRowsAreAllAppliedInTime`.

# Frequent elections kept unfinished files' copies for ever

Id: RD44. Status: fixed.

Found by: an independent test of storage at `67bf8071`, as a lead from reading. A test then showed it.

**How it showed.** With a new leader of the catalog every four minutes, the copies of a dead writer's file were still there after 156 minutes.

**Cause.** They are deleted after twelve eras of five minutes, and each term counted those minutes afresh.

**Fix.** Each member counts from when it first led in the present era, across its terms (`EraTimer`). No era can end early by that. A restart of the member still begins its count anew, which only makes the deletion later.
To begin an era at each election was rejected, since a run of elections would then expire the files that are being written.

**Test.** `SlowFileTest.aFileThatIsNeverFinishedIsDeletedAfterItsHourThoughLeadersKeepChanging` was seen to fail.

**Cost.** None.

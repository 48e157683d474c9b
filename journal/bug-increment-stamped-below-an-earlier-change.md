# A gateway's increment can be stamped just below an earlier change to its row

Id: G7. Status: open.

Found by: a tester, with real processes, who attacked the fix for G4.

## What a user sees

An increment or append through a gateway can get a timestamp up to 999 microseconds below that of an earlier change to another column of its row. No cell is lost or hidden.
Compare the timestamps of different columns only to the millisecond.

## What is known

It came with [the fix for G4](bug-put-at-a-shown-timestamp-vanished.md), which rounds those timestamps down. It breaks `TRUE_TIME`, by which a server's timestamps never go back in a row.
Rounding up would keep that promise, but each pair of a native put and a gateway's increment would then move the shard's time by a millisecond, and a busy shard's would run away.
We kept the fix, since G4 lost acknowledged puts. The cure that is left to try for G4 would make the rounding needless, and so end this too.

`DataModelTest.anIncrementInWholeMillisecondsIsNotStampedBelowAnEarlierChangeToItsRow` is expected to fail.

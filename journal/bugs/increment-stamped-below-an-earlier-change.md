# A gateway's increment could be stamped just below an earlier change to its row

Id: G7. Status: fixed.

Found by: a tester, with real processes, who attacked the first fix for G4.

**How it showed.** An increment or append through a gateway got a timestamp up to 999 microseconds below that of an earlier change to another column of its row. That breaks `TRUE_TIME`. No cell was lost or hidden.

**Cause.** The first fix for [G4](put-at-a-shown-timestamp-vanished.md) rounded those timestamps down to the millisecond.

**Fix.** G4 now has a cure that needs no rounding. The rounding is gone, and a gateway's increments are stamped like any other.

**Test.** `MutationsTest.anIncrementIsStampedToTheMicrosecond`. It replaces a known bug's test in the shard, which used the mutation that no longer exists.

**Cost.** Increments or appends within one millisecond each leave a version again, and HBase's API shows those with the same timestamp.

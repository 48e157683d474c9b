# One shard that could not open stopped all balancing

Id: SR5, N31. Status: fixed.

Found by: an independent stress test at `67bf8071`.

**How it showed.** A shard had lost a file, and its server restarted. That server had no shard of a healthy table 100 s later.

**Cause.** Balancing, splits and merges paused while any recovery missed a shard, which may be for ever.

**Fix.** `AutomationPause` ends the pause once the number of missing shards has not changed for a minute. A further death changes it, and so pauses them again.

**Test.** `HeldUpOperationsTest.aShardThatCannotOpenStopsNoOtherTablesBalancing` failed before.

**Cost.** None that is known.

# A scan's overlong start was offered as a split key

Id: RD23. Status: fixed.

Found by: an independent test of data at `67bf8071`, as a lead. A test then showed it.

**How it showed.** A hot shard whose scans began at keys of 8 KB offered one of them as the place to split. What the coordinator then did was not tried.

**Cause.** A scan's start is not held to the 4 KB of a row key, and the sample of keys took it whole.

**Fix.** The sample keeps the first 4 KB, which also bounds its memory.

**Tests.** `KeySampleTest` failed without the fix.

**Cost.** None.

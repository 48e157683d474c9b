# A full heap or a stack overflow strands other threads' requests

Id: CN26, CN27. Status: open.

Found by: an independent test of the clients at `c383f078`, on real processes.

**How it showed.** Eight threads wrote and read while another filled the heap for up to a second (CN26), or overflowed its stack 100 times or more inside `writeAsync` (CN27).
In some runs their calls never ended, even after `close`. After overflows, the whole client and its `close` could hang. No wrong value was seen. So [the fix of CL15](full-heap-ended-the-timers.md) is incomplete.

**Cause,** by reading only. A request is admitted and completed by steps that nothing repeats. `CombiningLock` runs those on any caller's thread, and drops one that throws. An overflow just as it takes or releases its lock would keep that for good.

**Why it is open.** No fix has been tried, for lack of time. A request should stay on the books until its future is done, and a blocking caller should wait with a deadline of its own.

**Tests.** Two of `CombiningLockTest` are expected failures. They throw those errors themselves, and so show the dropped steps but not the lock that is kept.

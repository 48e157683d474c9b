# A suspended coordinator took the time back when it woke

Id: C20. Status: fixed.

Found by: a reviewer of [an earlier fix](running-time-went-wrong.md), in virtual time.

**How it showed.** The only coordinator's machine was suspended. Cells that expired meanwhile showed again within ten seconds of its waking, if one server had restarted or died in that time, or had a wall clock that was over 2 s behind.

**Cause.** A server that was ahead might have leapt, so the coordinator caught up only if every live server was ahead, by its wall clock too. Otherwise they all went back to its time.

**Fix.** [No copy of the time can be far ahead any more](../decisions/cluster-time.md#monotonic-clocks-that-stop-or-leap), so the coordinator catches up with the first server that is, before it answers.
If all have restarted, it finds their marks in storage before it gives them shards. The class that weighed the leads is gone.

**Tests.** In `RunningTimeTest`, `aCoordinatorWhoseClocksStoodStillCatchesUpThough…`, three tests, which failed without the fix.

[What it cost](../decisions/cluster-time.md#what-it-cost) is told with the design.

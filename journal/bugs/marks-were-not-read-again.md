# A coordinator that had failed to read the marks of the time did not try again

Id: C51. Status: fixed.

Found by: the developer, by reading.

## How it showed

A new coordinator reads the [marks](../decisions/cluster-time.md#four-invariants) in storage, and learns there whether an earlier one began a cold start. If that failed, and a server gave it the time meanwhile, it never finished that cold start.
In the next outage of the coordinators, however much later, servers then refused tables with a limit on age.

## Fix

The read stays owed until it succeeds, like the one that follows a server's departure.

**Test.** `RunningTimeTest.theNextCoordinatorFinishesThatColdStartThoughItCannotReadTheMarksAtFirst`.

**Cost.** At times one more listing after a coordinator's start or pause. While it is under way, the coordinator confirms the time to nobody.

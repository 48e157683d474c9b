# If the last coordinator dies as it begins a cold start, tables with a limit on age stop

Id: C50. Status: open.

Found by: the developer, by reading.

## What a user sees

A coordinator has begun a [cold start](cluster-time.md#four-invariants) of the cluster's time, and dies in the few seconds before it has told the servers. No other coordinator runs.
A few seconds later, requests to tables with a limit on age fail with "the request needs the cluster's time, which could not be confirmed or recorded". Nothing is lost. Start a coordinator, which finishes the cold start.

## Why it stays

A server that finds a cold start's name in storage cannot tell whether its coordinator is dead, or cut off and giving an earlier time to other servers. In the second case, whatever it hid from then on would come back. So it refuses.
No fix has been tried.

**Test.** `RunningTimeTest.serversGoOnThoughTheLastCoordinatorDiedAsItBeganAColdStart` is expected to fail.

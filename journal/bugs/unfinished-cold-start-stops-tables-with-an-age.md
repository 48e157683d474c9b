# If the last coordinator dies as it begins a cold start, tables with a limit on age stop

Id: C50. Status: fixed.

Found by: the developer, by reading.

## What a user saw

A coordinator has begun a [cold start](../decisions/cluster-time.md#four-invariants) of the cluster's time, and dies in the few seconds before it has told the servers. No other coordinator runs.
A few seconds later, requests to tables with a limit on age fail with "the request needs the cluster's time, which could not be confirmed or recorded". Nothing is lost. Start a coordinator, which finishes the cold start.

## Cause

A server that found a cold start's name in storage could not tell whether its coordinator was dead, or cut off and giving an earlier time to other servers. In the second case, whatever it hid from then on would have come back. So it refused.

## Fix

[Horizons](../decisions/horizons.md) keep those cells hidden, whatever time others are given. A cold start leaves no name any more, servers look for none, and the sweep removes the old ones.

**Test.** `RunningTimeTest.serversGoOnThoughTheLastCoordinatorDiedAsItBeganAColdStart` failed before. `serversThatWakeJustAfterAColdStartHideNothingThatComesBack` guards what the name was for.

**Cost.** A server that has missed a cold start goes on answering by its own time until it hears of it.

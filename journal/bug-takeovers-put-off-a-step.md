# Frequent takeovers put off a step of the cluster's time

Id: C63. Status: open.

Found by: the developer, by reading.

## What a user sees

Most wall clocks have been set to another time, and the active coordinator changes more often than once a minute. The cluster's time does not follow the clocks until one coordinator has been active for a minute.
Until then timestamps go on by the old time, as they do in the first minute anyway. No cell that a server stamped expires early. Stop restarting coordinators for a minute.

## Why it stays

The time steps when most wall clocks have kept to another time for a minute. Each coordinator counts that minute in memory (`ClusterClock.outvotedSinceMicros`).

No fix has been tried. The count could be recorded, but nobody watches the clocks during a takeover, so two short jumps could then pass for one long one. A step ahead that was wrong [does not heal](bug-timestamps-without-right-clocks.md), and a late one does.

**Test.** `RunningTimeTest.aStepOfAllClocksIsFollowedThoughCoordinatorsKeepChanging` is expected to fail.

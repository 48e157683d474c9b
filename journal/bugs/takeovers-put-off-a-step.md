# Frequent takeovers put off a step of the cluster's time

Id: C63. Status: fixed.

Found by: the developer, by reading.

## What a user saw

Most wall clocks have been set to another time, and the active coordinator changes more often than once a minute. The cluster's time does not follow the clocks until one coordinator has been active for a minute.
Until then timestamps go on by the old time, as they do in the first minute anyway. No cell that a server stamped expires early. Stop restarting coordinators for a minute.

## Why it stayed at first

The time steps when most wall clocks have kept to another time for a minute. Each coordinator counts that minute in memory (`ClusterClock.outvotedSinceMicros`).

No fix has been tried. The count could be recorded, but nobody watches the clocks during a takeover, so two short jumps could then pass for one long one. A step ahead that was wrong [does not heal](timestamps-without-right-clocks.md), and a late one does.

## The fix

Somebody does watch the clocks during a takeover: each process its own. It [says for how long its wall clock has been steady](../decisions/anchored-clocks.md#the-vote), and a minute of that on most machines is enough.

**Tests.** `RunningTimeTest.aStepOfAllClocksIsFollowedThoughCoordinatorsKeepChanging`, and `AnchoredClocksTest.twoShortJumpsOfAllClocksDoNotPassForALongOneAcrossATakeover`.

# Heartbeats that arrived late backed a woken coordinator's time

Id: C49. Status: fixed.

Found by: a tester, with real processes, who attacked the fix of [C29](paused-servers-age-what-a-suspended-one-stamped.md).

## How it showed

The coordinator's machine was suspended, and the other servers were paused just after. When it woke, acknowledged puts were stamped in the past. Once the others woke too, those cells expired early by the whole pause.

## Cause

The coordinator confirms its time only while other machines show it too, and it dated their heartbeats by arrival. A heartbeat that was sent before the pause can arrive long after the coordinator has woken, whenever TCP sends it again.
Having to hear the coordinator twice, a second apart, had cured the tester's own script (5 rounds of 5 held), in which such heartbeats arrive at once. It did not cure those that arrive later.

## Fix

Each heartbeat echoes the coordinator's monotonic clock from the last answer that its server had. It backs the time for 750 ms from that reading, whenever it arrives (`Holders`). So nothing from before a suspension counts a second after it, and that is how long whoever relies on the coordinator waits.
Whether to make a cold start still goes by arrival, so that slow or lost answers do not cause one.

**Test.** `RunningTimeTest.norIfTheirLastHeartbeatsArriveWellAfterItHasWoken`.

## What it cost

The protocol has one more field, `made_after_micros`. A server of the version before does not send it, and its heartbeats are dated by arrival.
A new coordinator confirms the time one heartbeat later. While a table has a limit on age, and heartbeats take over half a second there and back on all other machines, the coordinator confirms nothing and new servers wait for the time.

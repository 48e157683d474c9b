# Expiry was late though the whole cluster had never been off

Ids: RC5. Status: fixed.

Found by: the recorded check of the promises at `67bf8071`.

## How it showed

All servers and the active coordinator were down for 25 s, while the file nodes and a standby ran on. A cell with a limit of 40 s then showed until an age of 79 s.

## Cause

A clock can vouch for the running time only through its anchor. Those of file nodes and standbys were only in the memory of servers and the active coordinator. So the next coordinator made a cold start, which ages nothing.

## Fix

From cluster version 9 each record of the time has those anchors. A coordinator that cannot otherwise decide takes them up, if the processes of two machines show no less than the marks, and agree with their own wall clocks. Handing them to standbys was weighed, but would not outlast the death of all coordinators.

After an outage of everything, expiry is still late (N24): only wall clocks could say how long it was.

Cost: some hundreds of bytes in each record of the time.

Test: `RunningTimeWithFileNodesTest.expiryIsOnTimeAfterAnOutageOfAllButTheFileNodes`, seen to fail without the fix.

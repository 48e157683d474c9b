# Slow heartbeats put off the verdict on a hung disk

Id: RD7. Status: fixed.

Found by: an independent test of storage at `67bf8071`, as a lead from reading. A test then showed it.

## What a user saw

A file node that was 200 ms from the catalog had not called its hung disk dead after 25 s, where 20 are documented. Repair began late by as much. That may be why a closing run at version 8 once lacked a third copy after 45 s.

## Cause

So that a pause of the process is not held against the disk, time is counted in heartbeats. Only the rest between two was counted, and not the call.

## Fix

The whole turn counts, up to the longest that a call and a rest can take.

## Tests

`DeadDiskTest.aHungDiskIsFoundAsSoon…` failed without the fix.

## Cost

A pause now counts for 2.25 s of the 20, and not for a quarter of a second.

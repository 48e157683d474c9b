# One place that hung kept every lane for copies

Id: OT4. Status: fixed.

Found by: an independent test of the operator's tools at `3267f43f`, which tried to break the fixes of backups and commands on real processes.

## What a user saw

After a backup's folder had hung, a restore of ten rows from a healthy one was rolled back after 920 s. At `67bf8071` it took 6 s.

## Cause

The fix of BK1 and BK2 gave each server four to eight lanes for all its copies. A thread that is stuck in a call keeps its lane.

## Fix

No place gets a server's last lane. To take lanes back from stuck threads was rejected: their buffers stay, so memory would again have no bound. Two places that hang together could still hold all lanes, until [OT9](two-hung-places-took-every-lane.md).

## Tests

`RepositoryContract.copiesThatHangForOnePlaceHoldUpNoOther` was seen to fail without the fix. Reads that never return stand in for the folder. Four earlier forms, in a simulated cluster, passed without the fix and were dropped. They seem never to have filled a server's eight lanes.

## Cost

A server with a heap under 640 MB copies three files of one place at a time, and not four.

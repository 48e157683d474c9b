# A server took its version from another cluster

Id: UP7. Status: fixed.

Found by: an independent test of upgrades at `67bf8071`, on real processes.

## What a user saw

A server with one stale address of the catalog wrote the formats of a newer cluster before its own was finalized, so going back left its table unreadable.

## Cause

`LeaderFinder` learned the version from any member that answered, before it asked whose member that was.

## Fix

It learns only from a reply of the catalog that it has accepted.

## Tests

`LeaderFinderTest` was seen to fail without the fix.

## Cost

A new process knows the version only once it has found the leader, before which it can write nothing anyway.

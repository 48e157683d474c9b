# A restore or a load gave a healthy table files that were lost

Id: SN7, SN8 (DR1). Status: fixed.

Found by: an independent test of snapshots and bulk loads at `67bf8071`, on real processes.

## What a user saw

A restore with `--purge` replaced a sound table by a snapshot that could not be read. A load with a lost file completed, and took a shard offline.

## Cause

Both commit before any server opens the files, and knew only of losses that an operator had given up. The survey of losses left loads out.

## Fix

Once either has its locks, it asks storage whether any of its files is lost or unlisted, and rolls back if so. `lost list` and `check` name loads.

Asking at submission would miss what is lost in the queue, and asking at the commit would keep closed shards waiting for the catalog. A file that is lost after the question is as one that is lost after the commit. It costs a listing, so both now wait while the catalog is away.

## Tests

`SnapshotsTest.nobodyNeedsToGiveThatFileUpForARestoreToSpareTheTable` and `LoadOutcomeTest.aLoadThatHasLostAFileIsNamedAndNotAttached` were seen to fail without the fix.

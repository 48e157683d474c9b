# Very slow disks stop tables with a limit on age

Id: C92. Status: open.

Found by: a tester of [the fix for C90](bug-expired-cells-shown-while-time-is-unrecorded.md), which causes it, with real processes.

## What a user sees

Every disk, or with no coordinator every disk of the catalog, takes several seconds for each sync. Requests to tables with a limit on age then fail with "the request needs the cluster's time, which could not be confirmed or recorded", however long that limit is.
The same happens while no coordinator runs and the catalog has lost its majority, although reads and writes are promised to go on with no coordinator.
Other tables are served. Nothing is lost, and the tables are back a few seconds after the disks. Mend the disks.

## Cause

A record of the time is already one commit old when it is durable. If the newest is always over 7 s old, a server could answer only with cells that should have expired, and refuses.

## What was tried

The tester saw it at 2.5 s a sync, when the bound was 5 s. With 7 s that case is served, with waits of up to 4.3 s for a read. A later bound would break the promise about expiry.
A full cure would refuse only those reads that meet a cell which has expired since the last record. Every path that hides cells would then need two times, and that was not built.
We keep the fix for C90, since to refuse is better than to answer wrongly.

**Tests.** `RunningTimeTest.aTableWithALimitOnAgeIsServedThoughEachMarkOfTheTimeIsSlow` failed with the first bound. `soIsItThoughEachMarkIsSlowerStill` is expected to fail.

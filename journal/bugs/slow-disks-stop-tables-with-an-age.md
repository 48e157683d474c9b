# Very slow disks stop tables with a limit on age

Id: C92. Status: fixed.

Found by: a tester of [the fix for C90](expired-cells-shown-while-time-is-unrecorded.md), which causes it, with real processes.

## What a user saw

Every disk, or with no coordinator every disk of the catalog, takes several seconds for each sync. Requests to tables with a limit on age then fail with "the request needs the cluster's time, which could not be confirmed or recorded", however long that limit is.
The same happens while no coordinator runs and the catalog has lost its majority, although reads and writes are promised to go on with no coordinator.
Other tables are served. Nothing is lost, and the tables are back a few seconds after the disks. Mend the disks.

## Cause

A record of the time is already one commit old when it is durable. If the newest is always over 7 s old, a server could answer only with cells that should have expired, and refuses.

## What was tried

The tester saw it at 2.5 s a sync, when the bound was 5 s. With 7 s that case is served, with waits of up to 4.3 s for a read. A later bound would break the promise about expiry.
A full cure would refuse only those reads that meet a cell which has expired since the last record. Every path that hides cells would then need two times, and that was not built.

## Fix

With [horizons](../decisions/horizons.md) a server may hide cells by a time that is not recorded yet. So a slow record or mark holds nothing up.

Marks that *fail* while no coordinator records the time still stop expiry after 3 s, and the tables after 7 s. That is [the cost of C90's fix](expired-cells-shown-while-time-is-unrecorded.md), which three tests assert, and it is the case of a catalog without a majority.
No cell could come back without it any more. It only limits how late the next cold start makes expiry.

**Tests.** `RunningTimeTest.aTableWithALimitOnAgeIsServedThoughEachMarkOfTheTimeIsSlow` failed with the first bound, and `soIsItThoughEachMarkIsSlowerStill` with the second.

**Cost.** If everything loses power while marks are slow, cells that no read had found expired are later by as long as the last mark was behind.

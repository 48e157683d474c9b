# On three racks, an append can wait just over a second when a rack loses power

Id: F60. Status: open.

Found by: the file service's simulation, in one of the closing run's thousand fresh seeds (4200773).

## What a user sees

A cluster has three racks, and one loses power. A write then waits 1.08 s, where the simulation allows a second for a fault that should be masked. Nothing is lost.

## What is known

In that seed the rack held a file node and a member of the catalog, and another rack's disk had been failing until a second before.
On three racks [a writer needs the catalog in order to leave a rack](bug-unused-spares-blocked-the-fence.md), so it may have waited for an election. That is a guess: the wait was not traced, and no fix was tried. The limit is unchanged.

**Test.** `FileServiceRunTest.noAppendWaitsOverASecondWhenOneRackOfThreeLosesPower` runs that seed, and is expected to fail. Any change to the file service gives a seed another schedule, so it may come to pass with no cure.

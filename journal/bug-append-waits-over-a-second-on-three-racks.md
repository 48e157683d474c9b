# On three racks, an append can wait just over a second when a rack loses power

Id: F60. Status: open.

Found by: the file service's simulation, in one of the closing run's thousand fresh seeds (4200773).

## What a user sees

A cluster has three racks, and one loses power. A write then waits 1.08 s, where the simulation allows a second for a fault that should be masked. Nothing is lost.

## What is known

In that seed the rack held a file node and a member of the catalog, and another rack's disk had been failing until a second before.
On three racks [a writer needs the catalog in order to leave a rack](bug-unused-spares-blocked-the-fence.md), so it may have waited for an election. That is a guess: the wait was not traced, and no fix was tried. The limit is unchanged.

**Test.** There is none that fails today. `FileServiceRunTest.noAppendWaitsOverASecondWhenOneRackOfThreeLosesPower` runs that seed, but [the catalog's new records](bug-two-old-disks-look-like-a-shorter-log.md) gave it another schedule, and it passes **with no cure**.
We then scripted 90 power cuts of the leader's rack, most within a second of another node's pause, restart or failing disk. The append waited 0.27 to 0.68 s, so those two things together are not the whole cause.

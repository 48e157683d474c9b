# A disk that was emptied under a busy node passed its probe

Id: RD41. Status: fixed.

Found by: an independent test of storage at `67bf8071`, as a lead from reading. A test then showed it.

**How it showed.** The node stayed alive, and repair said that no copy was missing until its next inventory, up to ten minutes later. After an unmount, new copies went into the bare mount point, where the disk's return would hide them.

**Cause.** A copy that could not be made had the node make its folders again. The probe only asked whether the top one could be listed.

**Fix.** Only a start makes those folders. The probe also fails if one of them has gone, or if the lock and the identity both have. So a busy node shows as `dead-disk` within 25 s, as an idle one did, and as the manual says. A missing lock alone does not count, since one careless script could then stop every node.

**Test.** `DeadDiskTest.aDiskThatIsEmptiedUnderABusyNodeIsDeadUntilARestart` was seen to fail in all four of its cases.

**Cost.** Such a node needs a restart. Copies that vanish from a folder which is otherwise whole are left to the inventory, as before.

# A disk that was emptied under a busy node passed its probe

Id: RD41. Status: fixed.

Found by: an independent test of storage at `67bf8071`, as a lead from reading. A test then showed it.

**How it showed.** The node stayed alive, and repair said that no copy was missing until its next inventory, up to ten minutes later. After an unmount, new copies went into the bare mount point, where the disk's return would hide them.

**Cause.** A copy that could not be made had the node make its folders again. The probe only asked whether the top one could be listed.

**Fix.** The probe also fails if all of those folders have gone, or if the lock and the identity both have. Only a start then makes them again. So a busy node shows as `dead-disk` within 25 s, as an idle one did, and as the manual says. A missing lock alone does not count, since one careless script could then stop every node.

**Test.** `DeadDiskTest.aDiskThatIsEmptiedUnderABusyNodeIsDeadUntilARestart` was seen to fail in all four of its cases.

**A bug of our first fix.** It called a disk dead for any one missing folder. An independent test of that fix removed one empty folder on each node, as a cleaning script would, and within 40 s every disk was dead. A node now makes such folders again. `DeadDiskTest.norIsOneThatHasLostAnEmptyBucket` was seen to fail.

**The twin of that.** A folder that was *not* empty was made again just as quietly, and its copies were missed only at the next inventory. The node cannot tell the two apart, since only the catalog knows what it held.
So it now logs a warning, destroys the tokens of that folder's copies, whose writers would go on in files with no name, and counts such folders in its heartbeats. The leader takes inventory when the count rises. `DeadDiskTest.theCopiesOfARemovedBucketAreMadeAgainAtOnce` was seen to fail.

**Cost.** A node whose disk was emptied needs a restart. Copies that vanish from a folder which is otherwise whole are left to the inventory, as before.

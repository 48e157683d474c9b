# Repair

The leader repairs, and keeps nothing that its successor cannot find out again.

**A suspect copy stays listed, and is mended in place.** The first idea was to strike a damaged copy
from the catalog and let re-copying do the rest. But reports are late and repeated, so a stale one would
strike a copy that had since been mended, and two copies that are damaged in different places can still
make a whole one. `Fetch` on the same node verifies what is there and downloads only if it must, so a
wrong suspicion costs one read. A copy moves only if its node is gone, full, or has failed three times.

**No index by node.** Two million files would need six million entries in one, on every member, rebuilt
at every start (reasoned about, not built). Instead the leader looks at a segment when it changes, and
makes one pass over all of them when a node dies, returns or is given up, 500 names under the lock at a
time. One pass also serves the inventories of up to 64 nodes. Only segments in trouble are remembered.

**When.** A dead node is waited for a minute, unless a segment is down to one copy. Nothing begins in
the 3 s after a death, which is when shards are being recovered. A node gets three fetches at a time
and limits their bytes itself. Segments with one source go first.

**Old disks.** A node has a new boot number at each start, which brings an inventory at once and
another after 30 s, for commits that were in flight. Open segments have no length to compare with, and
their writer seals them without asking any node, so the catalog marks those that lay on a restarted node.
Their copies are verified once they are sealed, and repair seals them if nobody else does.

**Deleting.** A copy goes only in two cases.

- Its id was dropped, or has expired unregistered. That is for good, so even a deposed leader is right.
- Its segment is sealed, has three listed copies on live nodes, and is not being repaired. Here the
  order matters: take the inventory and its stamp, decide, confirm the leadership, and delete only if
  the stamp still holds. A later leader can list the copy only after a fetch, which changes the stamp.
  Commands carry their term, so one that an earlier leader decided on cannot take effect later.

**Limits.** Repair does not even out how full the disks are, and a node cannot yet be retired. A
minute's wait starts again with each new leader. Repair was tested on a few files (`RepairTest`);
its speed at a rack's worth of data has not been measured.

# Repair

The leader repairs, and keeps nothing that its successor cannot find out again.

**A suspect copy stays listed, and is mended in place.** The first idea was to strike a damaged copy
from the catalog and let re-copying do the rest. But reports are late and repeated, so a stale one would
strike a copy that had since been mended, and two copies that are damaged in different places can still
make a whole one. `Fetch` on the same node verifies what is there and downloads only if it must, so a
wrong suspicion costs one read. A copy moves only if its node is gone, full, or has failed three times.

**No index by node**, until [there was one by copyset](catalog-by-copyset.md). Two million files would need six million entries in one, on every member, rebuilt
at every start (reasoned about, not built). Instead the leader looks at a segment when it changes, and
makes one pass over all of them when a node dies, returns or is given up, 500 names under the lock at a
time. One pass also serves the inventories of up to 64 nodes. Only segments in trouble are remembered.

**When.** A dead node is waited for a minute, unless a segment is down to one copy. Nothing begins in
the 3 s after a death, which is when shards are being recovered.

That minute used to be counted on the leader's clock, and began again with each new leader. In an independent run a returning rack caused an election, and the
repair of another took 244 s instead of 167. We could have logged the time of death, but then one leader's wall clock would be compared with another's, and after a power cut
every node that was slow to start would count as long dead. Instead the leader logs "a second has passed" while any node is waited for. That is sixty small commits for a lost rack and none
in a healthy cluster, it needs no clock, and it stands still while the catalog does.

**In what order.** Segments with one sound copy come first, then those with two, then those that are only badly placed. Each node has its own line for each of these, because with
[copysets](storage-copysets.md) a segment has just one right target, and a single queue would fill up with segments whose node is busy. A node gets three fetches at a time. It keeps a fourth place for a last copy, and
begins nothing else while it has one. The leader begins at most 2,000 copies a second, since each ends in a commit.

**How fast.** The rate was a fixed 32 MiB/s for each node: too slow for an idle cluster, and the same under any load. We considered steering by the latency of appends, but that needs a baseline, and sees neither the source nor the network.
A node now gives repair a share of its *time*: all of it while no other work is on its disk, and a quarter while some always is. It measures how long each megabyte took to fetch and sync, and rests in proportion.
A busy source, network, disk or processor all make that longer, so one rule yields to each. As with Linux's software RAID, the operator sets a least and a greatest rate (16 and 128 MiB/s at first).
They are in the catalog's log, and reach the nodes in the replies to heartbeats, so they also change the fetches that are under way.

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

**At Tidewell's size.** [The study of copysets](storage-copysets.md) runs this code over 600 modelled nodes and 1.5 million files. A lost rack is 300,000 copies, and deciding on and recording all of them took about a minute of one processor,
spread over 25 minutes. The catalog's lock is held for 500 names at a time, as before. That study has no Ratis and no inventories.

## The rules in brief

The catalog's leader runs *repair*. It replaces the copies of a node that has been dead for a minute, or whose disk is, beginning with the files that have fewest. A node that has answered no call for 20 s, while most others do, counts as dead too.
The catalog [keeps its files by copyset](catalog-by-copyset.md), so it knows all that a node's death costs as soon as it knows of the death.
It compares each node's disk with the catalog after a restart, when a folder of copies has been removed, and every ten minutes. Both keep digests of their copies, and the node lists only those that differ. It mends what that, a read or the background scrubber finds damaged. The same code empties a node that retires, and [evens out the disks](storage-disk-balance.md).

The leader logs the commits, deletions and moves of files [in batches](catalog-batches.md) of up to 512, one at a time, so a fence never waits behind more than one. Members write their snapshots in turn.

A segment's id can be registered only once, and only within about an hour of being drawn. A slow writer of a file moves to a new one in time. A copy is deleted only when its id can never be registered again, or when three others are listed on live nodes, lie in as many racks and zones without it, and one of them has been read whole.
Until then repair can use it, although it is not listed.

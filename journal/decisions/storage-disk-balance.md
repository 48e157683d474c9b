# Evening out the disks, and retiring a file node

## The problem

In an independent run a rack came back after its copies had been made elsewhere. They were deleted as surplus, and nothing refilled it, so some disks held 2 GiB beside others with 20. A new node got only its share of new writes. And the only way to take a node
out was to kill it, and live with two copies for a while.

## Balancing

With [copysets](storage-copysets.md), a copy cannot simply go from the fullest disk to the emptiest: each such move would make a new group of three. So there are two steps.

1. A node that returns or joins is given slots in the table. The segments of those copysets are now in none, and each is moved into the nearest, which takes one copy. That alone refills a rack, and copies exactly its share: 18.0 TB in the study.
2. If some disk is still a tenth away from the mean, segments are sent from one copyset to another, until all are within 7.5%. That takes up to three copies, so a move is made only if it evens the disks out by enough *for each copy*. It is needed when new copysets begin empty, or a few files are very large.

Every such move lowers the variance of the disks' fills, so moves cannot go round in circles, and `BalancingTest` checks that nothing moves afterwards. Doubling a cluster from 60 nodes copies less than one and a half times the least possible. Fills are counted from what the catalog lists, which is now kept for each node
as the log is applied. Free space would mislead where disks are shared.

A move is a remedy like any other, of the lowest urgency. It goes at a quarter of repair's rate, one to a node, and only while nothing is being repaired and no dead node is waited for. A healthy, even cluster looks at no segment for it. We thought of fetching all three new copies and listing them in one commit, so
that a segment is never outside a copyset. But each step then needs protecting from the deletion of surplus. Instead a move that has begun goes first in line, so about one segment for each node is between copysets at a time.

**Safety.** No new rule for deleting was needed. The new copy is fetched, verified and synced, one commit lists it in place of the old, and the old one then goes under the rule that there has always been: three others are listed on live nodes. A step is refused if it would leave fewer racks, or if
any copy is suspect. The simulation's `CopyAudit` looks at the disks twice a second, and fails a seed if a segment's listed copies become fewer while no disk was harmed. The planted bug `copy-listed-before-fetch` shows that it can.

A rack that returns after repair still has good copies of much of what it will be given. They are deleted, and copied again. Keeping them would save network but no disk time, since each must be read to be trusted, and would need a third rule for deletion. We left that.

## Retiring

The stage (in service, retiring, retired) is part of the node's record in the catalog's log. It is not one of the coordinator's procedures, because the file service runs without a coordinator, and a new leader needs nothing more than that record to go on. Writers pass the node over, repair seals its open segments, and its copies are replaced as if it were gone,
except that it is still a source.

"Safe to switch off" has to be as strong as deleting every copy on it.

- It keeps a copy while another holder is dead and waited for. Otherwise it could finish by leaving files with two live copies.
- It becomes *retired* in a command that checks, as it is applied, that no segment names it.
- A writer that paused before its commit may still have synced copies there, which the catalog has never heard of. If three nodes were retired together, those could be all of its copies. Waiting until such ids expire would take an hour, so the catalog refuses any new file or segment that names a retired node, and the writer begins again.

Each seed of `drill simulation --file-service` now retires a node under faults. Half of them wait for the end and empty its disk at once, and the others cancel half way.

## The exact rules

**Adding nodes** takes only starting them. A new node, or one that returns, gets its share of new writes at once, in proportion to the size of its disk, and its share of the old data at a quarter of
repair's rate: 450 GB take 4 to 30 hours. Balancing ends when every disk is within a tenth of the mean, and stands still while any copy is being repaired or a dead node is waited for.
Nothing is moved for a difference of less than a 5,000th of a disk. `repair set --balance off` stops it. A node that returns after repair deletes the copies that have been made elsewhere, once three others are known to be sound.

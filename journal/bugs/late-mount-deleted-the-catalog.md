# Catalog members whose disks were mounted late deleted the catalog

Id: O1, O2. Status: fixed.

Found by: the independent hunt at `0c425d1a`.

## How it showed

After a power cut, the catalog's members started a few seconds before their disks were mounted. If all of them did, every table was lost (O1).
If only most did, the catalog waited for ever, with every node running on a good disk (O2).

## The cause

A member looked at its folder once, found the bare mount point, and went on telling the others that its disk was empty after the real one had arrived.
When all had said so they took it for a first start. Each then made a new log, and deleted every other `raft-N` in its folder without having looked at it.

## The fix

A node now notices when its folder's path leads somewhere else: the `lock` file there is no longer the one that it holds open (`FolderLock`).

- A member that belongs to no cluster yet inspects the new folder, and joins with it. Until it has, it answers nobody and changes nothing.
- A member replaces its files only if the folder is still as it was inspected, and deletes only lower-numbered logs.
- A member that already belongs to a cluster ends its process when a used disk is mounted over its folder, since a process has one cluster for life. The next start examines that disk as usual.
- So does a file node. It could have overwritten the other disk's identity, and its tokens would have vouched for copies that were hidden under the mount.
- `refloat@.service` waits for its folder's mount. The unit for `machine up` must not wait for data disks, or a dead one would keep every node down.
  So the guide now says to link `data` to a folder *inside* the disk: the link leads nowhere until the mount, and [that node alone is not started](one-missing-disk-kept-a-machine-down.md).

The three cases of `LateMountTest`, and `FolderIdentityTest.aFileNodeStopsWhenAnotherDiskIsMountedOverItsFolder`, all failed without the fix.
The hunt's reproduction `LateMount` holds in its three forms. Mounts are played by renaming; neither a real mount nor systemd was run.

## What it cost

A `stat` of the lock file ten times a second on a member, and for each heartbeat and each deleted copy on a file node.

If *all* members run on bare mount points at the same time, nothing can tell that from a first start, and they begin a new, empty catalog there.
File nodes with their real disks refuse it. When the disks arrive the members end, and the old catalog is whole at their next start.

## Attempts to break it

The tests above give the real catalog's log another number than the new one's. An independent reviewer let both be `raft-1`, as is usual. With the new catalog idle, four runs changed nothing on the real disks but the ballast.

**But a member noticed the mount only at its next look, up to 100 ms later, and Ratis goes by paths.** A vote in that time wrote the new catalog's term to the real disk. By the same way an election could have begun a log file over the real one,
and one mount can bring the disks of several members at once. A member now also looks before every vote, every batch of entries and every raise of its term, which costs one more `stat` for each.
`LateMountTest.aMemberOfANewCatalogWritesNoTermToTheOldOneInTheMomentAfterTheMount` failed without that. What is left is the time between that look and the write, and what a leader writes of its own accord before its next look.
Only starting after the mount closes that, as the shipped units do.

Two of the new tests could also have failed others by chance. Their nodes end by an uncaught exception, and Awaitility throws that at whichever test is waiting. They now collect it (`Halts`), and check its message.

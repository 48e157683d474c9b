# Catalog members whose disks were mounted late deleted the catalog

Id: O1, O2. Status: fixed.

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
  So the guide now says to link `data` to a folder *inside* the disk: the link leads nowhere until the mount, and [that node alone is not started](bug-one-missing-disk-kept-a-machine-down.md).

The three cases of `LateMountTest`, and `IdentityTest.aFileNodeStopsWhenAnotherDiskIsMountedOverItsFolder`, all failed without the fix.
The hunt's reproduction `LateMount` holds in its three forms. Mounts are played by renaming; neither a real mount nor systemd was run.

## What it cost

A `stat` of the lock file ten times a second on a member, and for each heartbeat and each deleted copy on a file node.

If *all* members run on bare mount points at the same time, nothing can tell that from a first start, and they begin a new, empty catalog there.
File nodes with their real disks refuse it. When the disks arrive the members end, and the old catalog is whole at their next start.

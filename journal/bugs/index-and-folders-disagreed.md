# The index of backups and their folders disagreed

Id: OT10, UN1. Status: fixed.

Found by: an independent test of the operator's tools at `2e3b458a`, on real processes. UN1 was its lead, which a test then showed.

## What a user saw

OT10: after `backup delete` by the build `67bf8071`, every prune was refused, and the name could not be used again.

UN1: in a folder that ignores case, deleting `monday` also deleted `Monday`.

## Cause

The older build leaves the entry in the index, which alone counted as a backup (OT10).

The records of `Monday` lay in the folder `monday`, so that attempt was listed under both names (UN1).

## Fix

`create`, `delete` and `prune` first remove entries that have neither header nor manifest, provided that other manifests account for every file in the place. The older `delete` prunes, so it leaves just that.
To ignore every such entry would bring back [PC7](prune-destroyed-a-good-backup.md) for a backup whose two records are mislaid. So if the older build could not prune, the backup must still be deleted again.

An attempt has the name that the index gives it. A deletion now removes the entry last, so that one which is cut short leaves nothing under the other name.

## Tests

`RepositoryContract.whatAnOlderBuildsDeleteLeavesStopsNothing` and `FolderRepositoryTest.namesThatDifferByCaseStayApartInAFolderThatIgnoresIt` were seen to fail without the fixes. The second imitates such a folder with a link.

## Cost

One more listing of the records for each of those commands.

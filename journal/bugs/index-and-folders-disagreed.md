# The index of backups and their folders disagreed

Id: OT10, UN1, BS1. Status: OT10 is fixed in part, and the others are fixed.

Found by: an independent test of the operator's tools at `2e3b458a`, on real processes. UN1 was its lead, which a test then showed.

## What a user saw

OT10: after `backup delete` by the build `67bf8071`, every prune was refused, and the name could not be used again.

UN1: in a folder that ignores case, deleting `monday` also deleted `Monday`.

## Cause

The older build leaves the entry in the index, which alone counted as a backup (OT10).

The records of `Monday` lay in the folder `monday`, so that attempt was listed under both names (UN1).

## Fix

`create` and `prune` first remove entries that have neither header nor manifest, provided that the place has no files. Otherwise the backup must be deleted again with a newer build.
The place looks the same when a backup's two records are mislaid and all its files are shared, so no rule can do more without bringing back [PC7](prune-destroyed-a-good-backup.md).

Our first fix did just that. It removed the entry if other manifests accounted for every file, but a file that another manifest names can be this one's too. An independent test at `9f1057b2` destroyed a backup by deleting the next one (BS1).

An attempt has the name that the index gives it. A deletion now removes the entry last, so that one which is cut short leaves nothing under the other name.

## Tests

`RepositoryContract.aBackupWhoseRecordsAreAwayKeepsTheFilesThatItShares` and `FolderRepositoryTest.namesThatDifferByCaseStayApartInAFolderThatIgnoresIt` were seen to fail without the fixes. The second imitates such a folder with a link. The test of the first fix demanded what caused BS1. It is now `whatAnOlderBuildLeavesOfTheLastBackupStopsNothing`, and an expected failure beside it.

## Cost

One more listing of the records for each of those commands.

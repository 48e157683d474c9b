# One backup's dangling link stops new backups

Id: OR7. Status: open.

Found by: an independent test of upgrades and backups at `4aec7cd4`.

## How it showed

Release 0.0.10 had backed up to a folder. One backup's folder under `files/` was then a link that led nowhere. After the upgrade, a backup of another table was rolled back for that link, though an unreadable backup should stop no other. It succeeded once `backup adopt` had been run.

## Cause

`BackupRepository.begin` calls `markIfPlainlyIndexed`. In a place without the mark that goes through all of `files/`, and any error of the listing fails the backup. By reading, a place that can never mark itself is listed again by every backup.

## A cure, not yet tried

A backup needs no mark. Let `begin` mark only a place that it finds empty, and leave the rest to the commands that delete.

Test: `DanglingLinkTest` begins a backup beside such a link.

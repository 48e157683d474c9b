# Slow backups held every lane for a whole file

Id: PC23. Status: fixed.

Found by: reading [the fix of OT9](two-hung-places-took-every-lane.md), and then shown in the simulation.

## How it showed

Two backups crawled through files of 12 MB. A restore of ten rows waited 46 s, until one of those had ended. It did so from their own place and from another.

## Cause

Lanes went by arrival, and an extra one was given only while nothing moved at all.

## Fix

A free lane goes to the operation that has the fewest. One that has had none for 5 s takes the latest lane of an operation that has several. That file is begun again later. Each operation keeps its earliest lane, so each gets on.

| rejected, by reasoning | against |
|---|---|
| An extra lane for whoever has waited | Each takes up to 12 MiB, and large files make everybody wait |
| Keep lanes free for newcomers | A lone backup would be slower |

## Tests

Both cases of `BackupLimitsTest.slowBackupsOfLargeFilesShareTheirLanes` were seen to fail without the fix. They also restore the backups that gave way.

## Cost

Part of a file may be copied twice. Memory is still bounded, so an operation waits for a file's end if as many others have one lane each as the server, or its place, may have.

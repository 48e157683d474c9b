# A delete by time reaches fewer columns than the manual says

Id: CE7. Status: open.

Found by: an independent test of deletes, versions and compactions at `4aec7cd4`.

## How it showed

A row had 300,000 columns with UUIDs for names, under a limit of one version. A delete of their timestamp from the family was refused. With names of six bytes it was applied.

## Cause

Such a delete writes a tombstone for each column that is at its limit, so that older versions cannot come back. `DeleteSearch.addDead` allows 16 MB for those, at 32 bytes and the qualifier each. The manual's number holds only for short names.

## A cure, not yet tried

If no column keeps a version below the range, one tombstone of the family from time 0 does for all. Otherwise the limit has to be one of bytes.

Test: `DeepAndWideRowsTest` has 2,200 columns with names of 8 KB.

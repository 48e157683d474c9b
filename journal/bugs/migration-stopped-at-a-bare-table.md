# The migration stopped at a table with no family

Id: UP11. Status: fixed.

Found by: an independent test of upgrades at `67bf8071`, on real processes.

## What a user saw

Every run of `import.sh` ended at a table whose last family had been dropped.

## Cause

`table create` demands a family.

## Fix

The script creates such a table with a stand-in family, and drops that, each with a token.

## Tests

`ExportProcessTest.theMigrationCarriesOverATableWithNoFamilyAndCanBeRepeated` was seen to fail without the fix. It runs `Export.java` on today's build, and not on `0c425d1a`.

## Cost

None.

# Snapshots did not count their tables' attributes

Id: TC2. Status: fixed.

Found by: an independent reading of a table's settings. The exhausted heap was worked out, and not staged.

## Cause

Each snapshot keeps its table's schema, with up to 256 KB of attributes. The limit on snapshots did not count those. The active coordinator shares one copy among them, but its saved state has one for each, and so has whoever reads that back.
Every range delete leaves a snapshot for a day. So 20,000 of them on a table with 200 KB of attributes were well within the limit of a heap of 4 GB, and would have made a state of 4 GB.

## Fix

Attributes count as a schema's returned ranges do, one reference for each 128 bytes. That heap now takes some 1,300 such snapshots, and then gives up the oldest undo.
Leaving attributes out of a range's undo would have saved more. But such a snapshot can be cloned, and operators' snapshots need the bound anyway.

Test, seen to fail without the fix: `BookkeepingTest.soDoATablesAttributes`.

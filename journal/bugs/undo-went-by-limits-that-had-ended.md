# The undo of a range delete went by limits that had come and gone

Ids: PC3. Status: fixed.

Found by: an independent test of procedures and limits at `67bf8071`.

## How it showed

A range with five versions was deleted, and the limit was lowered to one and raised again. The undo returned one version. Cells that passed a limit on age inside the snapshot did not return at all, though that limit had been removed.

## Cause

A family's former limits apply to every older cell, also to those that were away at the time. So do the horizons that their shard logged meanwhile.

## Fix

If a limit was raised since the snapshot, the undo gives its range a list of former limits of its own (`ReturningRows`). That has those of the snapshot, and the limits under which the rows left, ended as of then. A shard that opens cuts the range out of the horizons of the epochs in between. A snapshot now has the present time rather than the last recorded one, so that what had just expired does not return.

| option | verdict |
|---|---|
| Refuse, and name the clone | The undo is promised. Kept only below cluster version 9, past [a limit](undos-swelled-the-schema.md) that was at first 100 such ranges in a family, and where a family's name has gone to another |
| Rewrite the files as they return | An undo would take as long as a compaction |
| **Former limits by range** | Chosen |

Cost: the schema keeps each such range for good, and a read of that family looks its row up in them.

Tests: the three about an undo in `ChangedLimitsTest`, seen to fail without the fix.

# A clone dropped writes whose tokens only its source had seen

Id: CN14. Status: fixed.

Found by: an independent test of the clients at `2e3b458a`, on real processes.

## What a user saw

Events were written to a table with their ids as idempotency tokens, and then to a table that had been restored from its backup. All were acknowledged, and the second table got none.

## Cause

A shard keeps outcomes in its files, which a clone shares. A token was hashed with the row, but not with the table.

## Fix

The table's name is part of the token. We left `start_time` out of it, since a caller that renews that at a retry would lose its protection.

## Tests

`RetriedWriteTest.aCloneTakesAWriteWhoseTokenOnlyItsSourceHasSeen`, seen to fail.

## Cost

It needs cluster version 10, so that all gateways agree. A retry whose first attempt came before that version was finalized counts as a new write.

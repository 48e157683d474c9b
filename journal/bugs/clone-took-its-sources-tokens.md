# A clone dropped writes whose tokens only its source had seen

Id: CN14, BC1. Status: fixed.

Found by: an independent test of the clients at `2e3b458a`, on real processes.

## What a user saw

Events were written to a table with their ids as idempotency tokens, and then to a table that had been restored from its backup. All were acknowledged, and the second table got none.

## Cause

A shard keeps outcomes in its files, which a clone shares. A token was hashed with the row, but not with the table.

## Fix

The table's name is part of the token. We left `start_time` out of it, since a caller that renews that at a retry would lose its protection. A table that is restored under its own name still knows its tokens.

Our first fix added the name only from cluster version 10, so that all gateways would switch together. An independent test at `279dffef` showed that they do not (BC1): an idle gateway hears of the version late, and retries across the switch were applied twice. A build now has one way to make the id.

## Tests

`RetriedWriteTest.aCloneTakesAWriteWhoseTokenOnlyItsSourceHasSeen`, seen to fail.

## Cost

A write whose attempts go through a gateway of `2e3b458a` and a later one is applied twice. `67bf8071` took no tokens.

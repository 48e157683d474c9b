# A clone dropped writes whose tokens only its source had seen

Id: CN14, BC1, CN21. Status: fixed for every clone that can now be made.

Found by: an independent test of the clients at `2e3b458a`, on real processes.

## What a user saw

Events were written to a table with their ids as idempotency tokens, and then to a table that had been restored from its backup. All were acknowledged, and the second table got none.

## Cause

A shard keeps outcomes in its files, which a clone shares. A token was hashed with the row, but not with the table.

## Fix

A table that is made from one of another name is marked in its schema, and servers mix its name into its tokens. We left `start_time` out of it, since a caller that renews that at a retry would lose its protection. A table that is restored under its own name still knows its tokens.

Our first fix added the name only from cluster version 10, so that all gateways would switch together. An independent test at `279dffef` showed that they do not (BC1): an idle gateway hears of the version late, and retries across the switch were applied twice.
Our second had gateways always add it. An independent test at `99824313` showed that this only moved the switch to their restart (CN21). So a token's id must not change in a table's life, and the table now decides it.
To look up both ids would have needed nothing stored, but a clone of a backup from version 9 would then still know its source's tokens.

## Tests

`RetriedWriteTest.aCloneTakesAWriteWhoseTokenOnlyItsSourceHasSeen` and `aTokenOutlastsTheUpgradeOfItsGateway`, both seen to fail.

## What is left

A clone that was made at version 9 still shares its source's tokens, until its shards forget them. No release finalized to that version, and the page on upgrading states it.
None can be made any more, since [a cluster rises to 10 as it starts](../decisions/running-at-one-version.md). `ClonedTokensTest.soDoesOneOfAClusterThatWasStoppedAtVersion9` asserts that.

# Learned addresses are forgotten at a restart

Ids: KN10. Status: open.

Found by: a review of the manual's stated limits at `4aec7cd4`.

## How it showed

Running nodes and clients follow the replacement of every coordinator and member of the catalog that they list. After a restart with the same list, they find no cluster. A member of the catalog that got an empty disk and its first command, after the other two had been replaced, did not join in 75 s.

## Cause

What is learned is kept only in memory, as in `CoordinatorList`.

## A cure, not yet tried

Store the learned addresses beside `cluster-id`.

Test: none yet.

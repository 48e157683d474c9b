# Open shards stop after 30 s without the catalog and two file nodes

Ids: KN9. Status: open.

Found by: a review of the manual's stated limits at `4aec7cd4`.

## How it showed

With the catalog away, and file nodes in two racks away too, open shards stop after 30 s, though their logs still have enough copies. In a cluster of under three racks, any two file nodes do it.

## Cause

It is the price of [the cure of N11](abandoned-log-takes-appends.md). No fence reaches a writer that is cut off with its copies, so its lease ends when the nodes that it cannot reach could acknowledge writes for an heir. Only the catalog renews that lease.

## A cure, not yet tried

Let coordinators renew the lease too.

Test: `AbsentFileNodesTest` reads after 10 s and times out after 35 s, in the simulation. It is expected to fail.

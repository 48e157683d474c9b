# Copies that the catalog did not list were given up while they were needed

Id: ST1, ST2, N10. Status: fixed.

Found by: an independent test of the file service at `67bf8071`. N10 was known from reading.

## How it showed

- A node was a moment late for a seal, and the two others then crashed. The log was called lost, and `lost abandon` discarded rows that the live node had (ST1).
- Two racks came back after repair had made three copies in the third. Their copies were deleted before any had been made again (ST2).
- A good copy was deleted while the three listed ones had rotted unseen (N10).

## The cause

Only listed copies counted. Three of them made any other surplus, wherever they lay and whatever they held. And only an inventory, every ten minutes, could find an unlisted one, if it was whole.

## The fix

Repair keeps every unlisted copy in mind as a *stray*, whatever its length. It learns of one when it asks a copy that missed a seal, and it asks all live nodes once a segment has no sound copy.

- A stray is deleted only if it adds no rack or zone, and a listed copy has been read whole since the stray was found.
- A segment is not called lost while a node that missed its seal is still awaited. If it is lost, its strays are listed, so that their parts can be read.
- A salvage asks every live node, and waits while an unlisted one has a part or does not answer.

Making the seal wait longer would only have narrowed the window, and slowed every fence.
A first version preferred a stray as the place of a new copy. That drew segments out of their copysets, and `BalancingTest` counted 88 nodes' worth of copying, where it allows 72.

All of `UnlistedCopiesTest` was seen to fail without the fix.

## What it cost

A returning node's surplus goes at repair's pace, and at least one round later. A salvage calls every live file node for each lost segment, and waits for one that sends heartbeats but cannot be called.
`repair status` still does not count copies that lie too close together.

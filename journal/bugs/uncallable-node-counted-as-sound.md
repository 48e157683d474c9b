# The copies of a file node that nobody could call counted as sound

Id: OP10. Status: fixed.

Found by: an independent test of the operator's tools at `67bf8071`.

## How it showed

A firewall dropped all calls to one file node of four. It stayed live, and repair said that no copy was missing.

## The cause

Only a node's own heartbeats said whether it was alive.

## The fix

The catalog's leader calls every node that it hears, every 4 s. One that misses five calls in a row counts as dead, if most others answer. Otherwise the fault may be the leader's, and to give up every node would stop the cluster.
Its heartbeats still keep its copies from being called lost.

`NodeHealthTest.theCopiesOfANodeThatNobodyCanCallAreMadeAgain` was seen to fail without the fix.

## What it cost

The leader makes 150 more calls a second for 600 nodes. A new leader takes such a node for alive for its first 20 s. The node still calls itself ready, since a name service that lists only ready nodes would otherwise never let it back.

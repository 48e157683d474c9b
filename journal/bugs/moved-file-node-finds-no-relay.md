# A file node that restarted at a new address while cut off from the catalog stayed dead

Id: F16. Status: fixed.

Found by: the developer, by reading, during the fix for [X13](restarted-file-nodes-found-no-relay.md). It was what was left of that bug.

## How it showed

A file node was cut off from the catalog, and reached it through a server. It restarted with another host or port. It then counted as dead until the cut was healed, though servers could reach it.

## The cause

A file node learned of a relay only when a server called it, and forgot it in a restart. Servers call the address that the catalog last heard, and the catalog can hear the new one only through a relay.

## The fix

The node keeps the addresses of its last three relays in the file `relays` in its folder (`RelayFile`), and tries those after a restart. They are only hints: a missing or damaged file changes nothing else, and a server that calls takes the place of an old entry.

## The test

`MovedNodeTest`, on real sockets, was an expected failure until the fix. It was not tried with separate processes.

## What it cost

One small write, with no sync, when a new server offers to relay: at most three in ten seconds. Older builds ignore the file.

## What is not covered

A node that has no such file, as on a new disk, or whose three relays are all gone, must still be called at an address that the catalog knows, or wait for the cut to heal.
On an empty disk even that is no help: see [F51](empty-file-node-finds-no-relay.md).

# A file node that restarts at a new address while cut off from the catalog stays dead

Id: F16. Status: open.

Found by: the developer, by reading, during the fix for [X13](bug-restarted-file-nodes-found-no-relay.md). It is what is left of that bug.

## What a user sees

A file node is cut off from the catalog, and reaches it through a server. It restarts with another host or port. It then counts as dead until the cut is healed, though servers could reach it. If that befalls all file nodes, writes stop, as in X13.
Heal the cut, or start the node at its old address.

## The cause

A file node learns of a relay only when a server calls it, and forgets it in a restart. Servers call the address that the catalog last heard, and the catalog can hear the new one only through a relay.

## A cure

None was tried. The node could keep the addresses of its last relays on disk.

## The test

`MovedNodeTest`, on real sockets, which is expected to fail. The node first comes back at its old address, through the relay, and then fails to at a new one.

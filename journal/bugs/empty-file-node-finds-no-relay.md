# A file node that starts on an empty disk while cut off from the catalog stays dead

Id: F51. Status: open.

Found by: a tester, with real processes, who attacked the fix for [X13](restarted-file-nodes-found-no-relay.md).

## What a user sees

The network between the file nodes and the catalog is cut, and they reach it through the servers. During the cut a file node starts on an empty disk, as after a replacement. It counts as dead until the cut is healed, and is back within ten seconds of that.
Nothing is lost, and writes went on. With only three file nodes, files have two copies meanwhile. It takes two faults: a node that restarts with its disk does come back during the cut.

## The cause

A file node learns of a relay from a server that calls it, or from [a file on its disk](moved-file-node-finds-no-relay.md). An empty disk has no such file. Nor does it say which cluster the node belongs to, so the node refuses every server until the catalog has told it that.

## Why it stays open

The node would have to take a relay from a caller that it refuses, and let the answer which comes through that relay decide for good which cluster its disk belongs to.
The refusal is what keeps a new node from serving another cluster that once had its address. That is not worth weakening for an outage of one empty node which ends with the cut.

Two cures were weighed by reading, and neither was built. To keep the refusal but take the caller's offer is unsafe: the relay resolves the catalog's name, which at a stranger may lead to the stranger's catalog.
To give the node its machine's `cluster-id` file would be safe, but needs an option that older builds refuse after a rollback, and does nothing for a new machine.

## The test

`MovedNodeTest.aNodeThatRestartsWithAnEmptyDiskDuringACutComesBack` is an expected failure. With the refusal taken out, as an experiment, the node does come back, which confirms the cause. Nothing else was tried.

# A catalog that hears no file node calls every file lost

Id: F13. Status: open.

Found by: a tester of the core promises, with real processes.

## What a user sees

If the file nodes cannot reach the catalog for a minute, by any relay, it gives them all up. `refloat check` and `lost list` then name files that have three good copies on running nodes, and writes stop. Nothing is deleted, and all goes on once the cut heals.
`lost abandon` copies a file from any node that answers the server, but would give up logs, and files whose nodes no server reaches, for good. Before running it, make sure that the nodes which `refloat file-node list` calls dead are not running.

## Why it is open

We tried counting no node's absence while none at all is heard. But the catalog cannot tell that from three dead nodes of three, whose logs must be called lost so that they can be deleted: `LostSegmentsTest.aLogThatCanNeverBeFencedIsLostAndCanStillBeDeleted` failed, and we undid it.
A cure would have the catalog call each dead node first, and wait for one that answers. That was not tried.

`LostSegmentsTest.nothingIsLostWhileNoNodeAtAllIsHeard` shows it, and is expected to fail.

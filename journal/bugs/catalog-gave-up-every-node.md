# A catalog that hears no file node calls every file lost

Id: F13. Status: fixed.

Found by: a tester of the core promises, with real processes.

## How it showed

If the file nodes could not reach the catalog for a minute, by any relay, it gave them all up. `refloat check` and `lost list` then named files that had three good copies on running nodes, and `lost abandon` [deleted them](abandoning-deleted-files-that-could-be-read.md).

## The cause

The verdict rested on heartbeats alone, which show that a node can call out, and not whether it can be read.

## The fix

The catalog's leader calls each dead node once a second. A node's copies count as lost only once it has been *silent* for the whole wait: no heartbeat, and no answer. Who answered is logged with the time that has passed, so a new leader knows it too.
Repair still replaces such a node's copies after the wait, as before. A node that has said that its disk is dead is not called, since it would answer for ever.

In the tester's own case the packets were dropped both ways. Servers now relay across such a cut (X11).
If no path at all is left, the catalog cannot tell the nodes from dead ones, and still raises the alarm. But that no longer costs data, because whoever gives a file up asks its nodes first.

## The test

`LostSegmentsTest.nothingIsLostWhileItsNodesOnlyCannotCallOut` has a file and a log, and was seen to fail without the fix.

## What it cost

One small call a second to each dead node that has not retired, and one entry a second in the catalog's log while any of them answers. That log and its snapshot have one more field.
A node that answers and sends no heartbeat keeps its data from being called lost for as long as it runs. Stop it to go on without it.

## A failed attempt

We first counted no node's absence while none at all was heard, with a test that paused all the nodes. But the catalog cannot tell that from three dead nodes of three, whose logs must be called lost so that they can be deleted: `LostSegmentsTest.aLogThatCanNeverBeFencedIsLostAndCanStillBeDeleted` failed, and we undid it.

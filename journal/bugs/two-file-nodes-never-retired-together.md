# Two file nodes that retired together never finished

Id: E42. Status: fixed.

Found by: the recorded check of the promises, with real processes.

## How it showed

An operator retired two file nodes with one command, and one of them shared its rack with a node that stayed. With no fault at all, each kept a few copies for good, and the command never said that they could be switched off. Nothing was lost.

## The cause

Repair moves one copy at a time, and makes no move that leaves a segment in fewer racks. For a segment with copies on both retiring nodes, it chose a target and then kept whichever of the two was listed first.
If that one was in the target's rack, the move would have lost a rack, so it was not made. The choice is the same each time, so no other move was ever tried.

## The fix

Among the retiring nodes, `RepairPlanner.copyTo` first gives up one that adds no rack. A sound copy is still never given up for a doubtful one, and nothing changes for a segment with no copy on a retiring node.

Two new cases of `RepairPlannerTest`, with two and with three retiring nodes, failed without the fix. The tester's script, with real processes, now ends in seconds.

## What it cost

Nothing that we know of.

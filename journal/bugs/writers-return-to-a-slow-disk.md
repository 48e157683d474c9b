# On three file nodes, writers kept returning to a slow disk

Id: F8. Status: fixed.

Found by: the file service's simulation.

## How it showed

With only three file nodes, and one disk that took a few tenths of a second over each sync, some writes waited for that disk. Of 330 fresh seeds one failed: in seed 1286 an append took 1.01 s, where the limit is 1 s. Nothing was lost or refused.

## The cause

A writer leaves the slow node for a spare on the other two. But it wants three copies, and went back as soon as the slow node had made a new segment for it. It then needed another spare that avoids that node.
One thread makes all of a log's spares, one after another, and that thread was often waiting for the slow disk itself. Until it was free the writer had nowhere to go.

## The fix

A writer goes back only once it has a spare that avoids each node that it is going back to. And that spare is made first, before those which lie on the slow disk and may fail.

`SlowDiskOfThreeTest` was expected to fail, and now passes. With syncs of 200 ms, 28 of its 500 appends had taken that long or longer, and with 300 ms eight; now none does. Seeds 1270 to 1309 pass, with a longest append of 0.48 s.

## What it cost

A log stays on two copies for as long as it takes to make one more spare, on the nodes that it is using. If those are slow or full, no such spare is wanted, and it goes back at once.

## A failed attempt

Going back only once *every* spare was ready left appends of 0.3 s. It would also have kept a log on two copies for as long as any spare could not be made.

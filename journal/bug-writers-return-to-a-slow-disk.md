# On three file nodes, writers keep returning to a slow disk

Id: F8. Status: open.

## What a user sees

If a cluster has only three file nodes, and one disk takes a few tenths of a second over each sync, some writes wait for that disk, at worst for about a second. Nothing is lost or refused.
Add a fourth file node in a rack of its own, or stop the slow one until it has a new disk.

## How it showed

The file service's simulation now also draws clusters of three file nodes. Of 330 fresh seeds one failed: in seed 1286 an append took 1.01 s under one slow disk, where the limit is 1 s. CI runs fixed seeds, which pass.

## The cause

A writer leaves the slow node for a spare on the other two. But it wants three copies, and goes back as soon as the slow node has made a new segment for it. It then needs another spare that avoids that node.
One thread makes all of a log's spares, one after another, and that thread is often waiting for the slow disk itself. Until it is free the writer has nowhere to go.
The [claim of an unused spare](bug-unused-spares-blocked-the-fence.md) is not the cause: in that seed's trace a claim took a few milliseconds.

## What was tried

Going back only once every spare is ready did not cure it: an append still took 0.3 s. It would also keep a log on two copies for as long as any spare cannot be made. Making the spares side by side was not tried.

`SlowDiskOfThreeTest` shows it, and is expected to fail.

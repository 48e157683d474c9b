# Some losses of all three copies cost more than was lost

Id: K36. Status: open.

## What a user sees

If all three copies of one of a dead server's files of runs are lost, `refloat lost abandon` gives up all that the server had not flushed, even writes that other files or its log still have. If all three copies of a part of the coordinators'
log or snapshot are lost, no command goes on without it. Keep every dead file node's disk, since any one of the three mends either loss.

## Why it is open

It takes three lost disks, which is past the fault model, and it is never silent. No fix was tried. Later edits cannot simply be kept, since a shard must never have an edit without those before it. Keeping the runs *before* the lost one is possible,
but needs a cut for each shard in the coordinator's state. Rebuilding the coordinators' state from the files would be a new tool.

`AbandonLostTest.lostRunsDoNotCostTheWritesThatTheLogStillHas` shows the first part, and is expected to fail.

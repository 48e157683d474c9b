# Some losses of all three copies cost more than was lost

Id: K36. Status: open.

## What a user sees

If all three copies of a part of a dead server's log are lost, `refloat lost abandon` also gives up the later writes in that log, and if one of its files of runs is lost, all that it had not flushed, though live disks still have those writes.
If all three copies of a part of the coordinators' log or snapshot are lost, no command goes on without it. Keep every dead file node's disk, since any one of the three mends each of these losses.

## Why it is open

It takes three lost disks, which is past the fault model, and it is never silent. No fix was tried.

Giving up the later writes is *not* needed for right answers. It leaves each shard in a state that it once really had, where keeping them could show a put without an earlier delete. But giving up a sorted file leaves just such a hole,
and keeps everything after it. The true reason is the machinery: a dead log's tail, a shard's runs and its replay all demand counters with no gap, and that check is also what catches a silent loss. A fix must record
each hole that an operator has accepted in the coordinator's state, and carry it through all three. Keeping the runs *before* a lost one needs a cut for each shard in that state. Rebuilding the coordinators' state from the files would be a new tool.

`AbandonDamagedLogTest.andThoseInLaterSegments` and `AbandonLostTest.lostRunsDoNotCostTheWritesThatTheLogStillHas` show the first two, and are expected to fail.

# An undo raised the least number of shards

Id: GR4. Status: fixed.

Found by: trying on `421a3865` what users of like stores have reported.

**How it showed.** Three tables grew from one shard to eight, and later lost all rows but one. The plain one was merged to one shard. One that had been restored, and one that had been undropped, kept all eight.

**Cause.** A table that is made of a snapshot is a new one, and took the snapshot's number of shards for the number that it was created with. So did a table that a truncation renews on exhausted disks.
Shards that had been emptied just before a drop also came back with no file, and the planner spares those as laid out for data that is yet to come.

**Fix.** From version 11 a snapshot's head has its table's least number of shards, which a backup carries too. A renewal records it by a change of its own. Older snapshots do not know it, and behave as before.

| option for shards with no file | verdict |
|---|---|
| Merge them too, down to the least number | It breaks the manual's promise to whoever splits an empty table by hand before a load |
| Have a drop flush them, which leaves a file with no cells | A drop on exhausted disks would need room that it did not need before, and a renewal has none by definition |
| **Record that the shard has had files** | Taken. `filesLostThrough` already says that flushed edits may be in none of a shard's files, which is true here too. It is stored, and follows splits and merges |

**Tests.** `MergesAfterUndoTest` has a restore, two undrops, a clone and a renewal, and a layout that must stay.

**Cost.** A renewal takes all its shards for emptied, also those that never had a row.

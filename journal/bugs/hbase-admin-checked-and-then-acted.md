# HBase's admin checked in the client, and then acted

Ids: HB2 (DS10), HB3, HB9 and HB10. Status: fixed, except for [some merges](refused-merge-took-a-neighbour.md).

Found by: an independent test of HBase's API at `4aec7cd4`, and a review of the design.

## What a user saw

- **HB2.** `truncateTable` or `deleteTable` raced with `enableTable`, and both succeeded in 16 of 20 rounds. Rows that had been acknowledged after the enabling were gone.
- **HB9.** A caller that left amid `truncateTable` left the table empty and disabled.
- **HB3.** `snapshotAsync` and `createTableAsync` returned before anything was submitted. A program that then closed its connection got neither, and no error.
- **HB10.** Workers that raced to create a table got `DoNotRetryIOException`, where they catch `TableExistsException`.

## Cause

The client did a master's work. It read the table's state, judged it, and sent operations that had no conditions, two of them for a truncation. Its "Async" methods did all of that on a daemon thread.
And an operation that was ruled out in its turn kept only a message, so the client could not tell why.

The same gap let two `disableTable`s both succeed, `restoreSnapshot` replace a table that had just been enabled, two `deleteColumnFamily`s leave no family, and two merges of the same regions take a third.

## Fix

- A request may have `Conditions`: that its table is disabled or enabled, has so many families, or still has certain shards. `Conditional` wraps the operation and judges them in a first step, under the operation's own locks.
- A truncation with `then_enables` enables its table after its commit, in a child that runs under the same lock.
- `Refusable.check` keeps the kind of a refusal in the reason, and `Operation.obstacle` tells it. `Submission` gives HBase's exception for it, as for a refusal on arrival.
- `Admin`'s "Async" methods submit on the caller's thread, and wait for the first check unless it is queued. A merge of many regions submits all its parts at once. `isSnapshotFinished` knows a snapshot that is only queued.
- Changing or deleting a namespace depends on its row still being there.

| option, all judged by reasoning | verdict |
|---|---|
| A field in each of four operations | Four new stored forms, and the check written four times |
| Send the schema's version, and begin again if it has changed | A `deleteTable` after `disableTableAsync` would be judged before the disabling had run |
| Judge conditions on arrival too, as other refusals are | The same fault |
| On a rollback, look at the table again to choose the exception | Wrong if it has changed once more |
| Name the upper shard in each part of a long merge | The parts may get their locks in another order, so one would find its shard merged by the next. Only the first names its shards |

A step that remembers its progress stores a new value of its procedure, which would have shed the wrapper. `Procedure.remembering` puts it back.

## Cost

Procedure 123 needs cluster version 13. So with this jar, enabling, disabling, truncating, deleting, restoring, merging and deleting a family are refused until an upgrade is finalized. An older jar works as before, with its faults.
A call on a table in the wrong state now waits behind that table's other operations before it fails, as in HBase.

## What is left

A merge of three or more regions is several operations, so [it can be done in part](refused-merge-took-a-neighbour.md#what-is-left). No row depends on that.

## Tests

`RacingAdminsTest` queues the calls behind a hold. `ConditionsTest` does so in the simulation, and `SnapshotCrashTest` crashes a deletion of rows that enables at every record.

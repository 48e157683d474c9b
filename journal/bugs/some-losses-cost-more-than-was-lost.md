# Giving up a lost part of a log cost more than was lost

Id: K36. Status: fixed.

Found by: an independent reviewer of [the fix for F2](abandoning-threw-away-a-readable-log.md), who rotted one entry in all three copies of a dead server's log.

## How it showed

If all three copies of a part of a dead server's log were lost, `refloat lost abandon` also gave up all the later writes in that log. If one of its files of runs was lost, it gave up all that the server had not flushed.
Live disks still had those writes.

## The cause

A dead log's tail, a shard's runs and its replay all demanded counters with no gap. So the only way past a gap was to end there.

## The fix

The coordinator now records that an operator has accepted holes in one dead log (`Change.LogSalvaged`), with the entries that are left and the files of runs that are not. Only for that log do heirs bear gaps in the counters.
They must still read every entry and run that the record names, so a further loss is an error as before.

- **Later segments** stay in the tail.
- **Later entries of a damaged segment.** Each live node searches its copy for all the frames that verify, also past a damaged header (the new call `SegmentSalvage`). An entry is kept if any copy has it. A segment that was still open is sealed at the last such frame.
- **Runs in other files.** Each file of runs ends with a manifest, and now with that manifest's length, so it can be found when the last one is lost. An heir joins the manifests of the files that are left. That also finds old runs whose merger is lost.
- **The edits of lost runs** are replayed from the log, as far as it still has them. That includes trimmed entries, since a segment is deleted only when all of its entries are trimmed.

## The tests

`AbandonDamagedLogTest`, `AbandonLostTest.lostRunsDoNotCostTheWritesThatTheLogStillHas` and `aLostFileOfRunsDoesNotCostTheRunsInOtherFiles` run the whole store.
`SalvageTest.theEntriesAfterDamageAreKeptWhereverItIs` and `eachCopyGivesWhatTheOthersLack` have the file service's part. All were seen to fail with the old code.

With real processes, 100 rows were written, one entry and the next one's header were spoiled in all three copies, and the server was killed. After `lost abandon` exactly those two rows were missing (one run).

## What it cost

- A shard may now come back in a state that it never had: with a put but without an earlier delete, or with a counter that includes a lost increment. Giving up a sorted file always did that.
- Formats: the coordinator's snapshot has version 9, and its log one more kind of record. Version 8 is still read, but an older coordinator cannot read the new ones. A file of runs is 12 bytes longer. If the last manifest is lost, the runs in files that an earlier release wrote are not found.
- Protocols: one more call of file nodes, and two fields in the description of a dead log. Upgrade all nodes before giving anything up. An older heir refuses a log with holes, and an older file node makes the operation wait.
- A read that meets a damaged header on its way to its first entry now searches on, where it used to turn to another copy at once.

## What is not covered

Damage within a sorted file, or a file of runs, [was dealt with later](damaged-file-is-given-up-whole.md).
A node whose disk fails reads, rather than returning wrong bytes, makes the operation wait. Copy its folder to a sound disk, or stop it.
If all three copies of a part of the coordinators' own log or snapshot are lost, `lost abandon` gives up nothing, and [no command goes on without it](../decisions/storage-lost-files.md#what-is-still-weak).

# Deleting rows does not end a full cluster's refusal of writes

Ids: ST11. Status: fixed in part.

Found by: an independent test of storage at `67bf8071`.

## How it showed

Half of a shard of 160 MB was deleted on full disks. Puts were still refused 85 s later. On disks with no room at all, deletes are refused too.

## Cause

A compaction frees nothing until all its output is written, and may use only half of a disk's reserve: 48 to 256 MB. A delete is an edit, and needs room in the log.

## What a fix needs

| option | verdict, from reading |
|---|---|
| Compact in ranges that fit | A file goes only with its last range, so a shard that is one file needs as much room as before |
| A reserve for the largest shard | It would take 2 GB and more of each disk, and so all of a small one |
| Write a shard as many files of bounded size | It would work, but changes how files are counted and chosen everywhere. Not tried |

Test: `FullStorageTest.writesResumeOnceHalfOfALargeShardIsDeleted`, marked as a known bug.

## Fixed in part

A compaction that frees room now [gets the whole reserve](../decisions/making-room.md), which is up to 2 GB, and starts on exhausted disks too. `MakingRoomTest` shows that for deleted rows and for range deletes.

What is left is a shard of which more stays than the disks have room for at all. The old test is such a case: 12.5 MB must be written into 5 MB, and it is still expected to fail. With the default size of a shard that takes disks of under 32 GB, or another program that fills them.
Deletes of single rows are still refused on exhausted disks. They are small appends, which storage cannot tell from the coordinator's, and enough of them would leave no room to record a drop.

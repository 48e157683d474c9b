# Two suspected losses in the file service that do not happen

Ids: N7 and N18. Status: not bugs.

Found by: [an independent review of the file service](../runs/storage-review.md).

## N7: damage that passes for a torn tail

A zeroed sector, or a damaged length or last frame, does look like a torn tail to its node. But the catalog has since come to record how much is acknowledged, and no seal may be shorter.
`OldDisksTest.blankSectorsInEveryCopyDoNotPassForATornTail` zeroes four such places in all three copies, and the fence is refused each time.
What is left needs several bad disks within a log's last quarter of a second, which is [the limit for old disks](two-old-disks-look-like-a-shorter-log.md#what-is-left).

## N18: a sync that fails as Ratis closes a log file

Ratis 3.3.0 does only log that failure (`freeSegmentedRaftLogOutputStream`). But by its source, that sync never has an entry to store.
`SegmentedRaftLogWorker.shouldFlush` syncs after each entry unless the next task is another entry, so everything before the task that closes a file has had a sync of its own, whose failure stops the member.
The close adds only the cutting off of zeros. When Ratis itself stops, unsynced entries have not been acknowledged, and the next start [writes them again](failed-sync-forgotten-at-a-restart.md).

# A restore was rolled back to spare an undo, which was deleted all the same

Id: TS4. Status: fixed.

Found by: running [the cure of OT7](room-on-three-nodes-was-overrated.md), which had only been simulated, on real processes with three tmpfs disks of 600 MB.

**How it shows.** With 215 MB free, a restore took the disks below 192 MB, where they count as short. It was rolled back, its files went, and 215 MB were free again. Exactly 30 s later another table's undo was deleted, because "disks are nearly full". `table undrop` then found nothing.

**Cause.** A file node says that it is better only once it is so by an eighth of its free space, so that a disk near a limit does not keep the catalog busy. It would have stopped being short at 219 MB.
So any cluster within that eighth above the limit stayed short for good after one dip, and undos went until they had made up the margin. On a large disk that is from 4 to 4.6 GB free. The simulation's storage has no margin.

| option | verdict |
|---|---|
| No margin | Every flush near the limit would change the node's state twice, and each change goes to every server |
| Spare undos for longer after a restore | The disks would stay short for ever, and a compaction's dip has the same effect |
| Refuse a restore that would make disks short | Other writers can still take it there, and it refuses restores where there is no undo to lose |
| **The margin of a short disk lasts for 10 s** | Chosen. A node changes its word at most twice in that time. Full and exhausted disks keep their margins |

**Test.** `FullDisksTest.disksThatWereShortForAMomentDoNotStaySoWithTheRoomThatTheyHadBefore` waited a minute in vain without the fix. The real steps were run again with it: the undo stayed, and brought back its 1,000 rows.

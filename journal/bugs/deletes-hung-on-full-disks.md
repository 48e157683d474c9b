# A range delete or a truncation hung on full disks

Ids: CO19, CO21. Status: fixed.

Found by: an independent test of the core at `c383f078`, on real processes.

| id | how it showed | cause | fix |
|---|---|---|---|
| CO19 | The twelfth range delete kept the table's lock, and the drop that would make room waited behind it | It waited for the compaction of a fragmented shard, which does not start on exhausted disks. `StalledFlushes` did not know of that wait | It now follows that wait too, and rolls the operation back after the same minute |
| CO21 | `truncate --purge` stayed at its flush | Storage refuses a file that would exhaust it, and the truncation did without its flush only on exhausted disks | It also does so after 30 s on full ones |

By reading, a plain drop whose flush does not fit on such disks gets its server evicted, as in [BS3](drop-without-room-evicts-a-server.md). That is not changed.

**Tests.** `HeldUpOperationsTest.rangeDeletesThatHaveNoRoomForACompactionHoldUpNoDrop` and `norOnDisksThatAreOnlyTooFullForItsFlush` were seen to fail without the fixes.

**Cost.** A purging truncation whose flush is merely slow on full disks gives its table a new id too.

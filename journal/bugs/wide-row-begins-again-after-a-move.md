# A wide row's read begins again whenever its shard moves

Id: N36. Status: open.

Found by: the fix for [a busy wide row](busy-wide-row-unreadable.md), which left it.

**How it shows.** A get of a wide row ends `ROW_TOO_LARGE` once ten tries in a row have met a reopening of its shard, or an alteration of a selected family. The row need not change. If it does, a full compaction or a want of memory counts too. No answer is wrong.

**Cause.** All pieces must show one instant, and only the server that read the first keeps its sources. While a shard is closed, rows can be deleted or put back with no edit, so the next server cannot tell that a row is unchanged.

These cures were considered. None was built.

| option | verdict |
|---|---|
| Try until the timeout | Fails as well if moves come faster than one read, and a filtered scan would never end |
| Read on if the row has no later edit | Tears a row at a range delete, an undo or a restore |
| Send a digest of the pieces so far, which the next server checks by reading them again | It needs no stored format. But one request would read up to 256 MB, and a row that changes would still fail |
| Record for each shard the last epoch at which its rows changed with no edit | The likely cure for a row that does not change. It changes a stored format |

**Test.** `CutRowTest.aRowIsReadOnAfterItsShardHasMoved`, an expected failure.

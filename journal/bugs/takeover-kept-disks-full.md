# After a takeover on full disks, a drop made no room

Id: CO16, CO17, CO18. Status: CO16 and CO18 were fixed, and [CO17](#what-is-left) ended with the mechanism that this page describes: [undo no longer gives way](promised-undo-gave-way.md).

Found by: an independent test of the core at `99824313`, on real processes, and the promises' scenario `full`.

## What a user saw

A table filled the disks and was dropped, and the active coordinator was killed. No file node was ever away. Writes were refused until the undo was deleted by hand, and would have been for half an hour.

## Cause

[The fixes of OT12 and BS2](short-absence-cost-the-undo.md) had a new coordinator guess that any shortage it found came of a node's absence. Each takeover began that half hour again.

## Fix

The guesses are gone. What `AbsenceGrace` knows is logged as a `RoomRecord` whenever it changes: the shortage, the part of it that no absence excuses, whether nodes are away, and when the half hour began. A successor goes on from there, and so decides as its predecessor would have.
Good news counts only after 15 s, so that a moment's improvement amid restarts neither ends a half hour nor earns a new one.

The guess also covered a DataNode that is late after a power cut, which the NameNode does not know of. `MissingDataNodes` now takes blocks that have lacked copies since it first looked as the sign of that.

| option | why not |
|---|---|
| Spare only the undo that was inherited | The tester's drop came before the takeover, so its undo is inherited |
| Store only when the half hour began | Beside a node that is dead for good, each takeover would take an old shortage for a new one |
| Also excuse whatever worsened while no coordinator ran | Still a guess: servers take writes without one |
| Have storage remember absences | It takes one mechanism in the catalog and another on HDFS, whose NameNode forgets at a restart |
| HDFS's `getLowRedundancyBlocksCount` | Tried, and the test failed. That count is renewed only when repair runs |

An independent test at `09933493` found one more way to a needless half hour (BP1). Storage can look better while a *full* node is away, so the old shortage came back as a new one. What has been accepted is now not lowered during an absence. `aShortageThatAnAbsenceOnlyHid…` failed without that. This caused [OT15](cured-shortage-stayed-accepted.md).

## Tests

Seen to fail without the fix: `UndoAndRoomTest.aTakeoverWithNoAbsenceLetsADropMakeRoom`, `soDoesOneAmidAnAbsenceThatBeganAfterTheShortage` and `andItSparesLaterUndoUntilTheSameHalfHourEnds`, and `HdfsRacksTest.aNewcomerMissesADataNodeWhoseRackIsBack`.
Two tests demanded the guess, and [were replaced](../changed-checks.md).

## Cost

Version 10 has a new change, and format 16 of the coordinator's snapshot. The fix also caused CO18.

## An absence that no coordinator saw

An independent reader of the fix found CO18. An absence that began and ended while no coordinator ran excused nothing, so the undo went at once. Below version 10, where nothing is logged, any takeover after the node's return did the same.

A successor that finds the shortage worse than recorded now presumes an absence, until a server rules that out. Each heartbeat says what shortage the server sees, and how much of it came while nodes were away or the server was not looking (`ShortageWitness`). So a plain takeover still lets a drop make room.

| option | why not |
|---|---|
| Excuse only when a server reports an absence | The undo is lost if the servers have restarted too, or report late |
| Presume an absence on disks that were recorded as full with no excuse | Tried, and `FullStorageTest.aServerIsRecoveredAndEverythingRestartedWithNoRoomAtAll` failed. Undo was to give way there already |

Tests: `UndoAndRoomTest.anAbsenceThatNoCoordinatorSawSparesTheUndoToo` was seen to fail without the fix. The two after it have no witness, and a witness that saw no absence.

Cost: two fields in a heartbeat, and no stored format. If disks fill with no coordinator to record it, and no server that saw it still runs, a plain drop makes no room for half an hour. Below version 10 that follows any restart of the whole cluster amid a shortage. It is listed with CO17.

## What is left

CO17, which the developers found by reading, is open. A real absence of seconds earns the whole half hour, though repair has copied nothing. Storage would have to say whether it has given the node up. That has not been tried.
`aDropMakesRoomThoughANodeWasAway…` is the expected failure.

# One row that was stamped ahead put a whole load ahead

Ids: PC9. Status: fixed.

Found by: an independent test of procedures and limits at `67bf8071`.

## How it showed

One row was written while all clocks were an hour ahead. After they were mended, all 100 rows of a load were an hour ahead, and hid later puts that had true timestamps.

## Cause

A load was stamped above all that its shard had ever picked. Plain puts already went by each row while that floor is far ahead.

## Fix

A load now does the same, with the same search of the row. Refusing such cells was the other option, but would have barred loads for as long as the clocks had been ahead.

Cost: only while a shard's floor is ahead, each loaded row is read, and a file is written again if its shard closes.

Test: `LaggingWritersTest.aRowThatWasStampedAheadPutsNoOtherRowOfALoadAhead`, seen to fail without the fix.

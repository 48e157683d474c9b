# A wide row could not be read on the last machine of several

Id: TC3. Status: fixed.

Found by: an independent test of [the cure for C48](very-fast-clock-is-believed.md#the-last-of-several-machines), in the simulation.

## How it showed

Two machines of three were off, and the only client ran on the third. A get of an 11 MB row, in a table with a limit on age, failed after 8 s: the row "kept changing while it was read". Nothing wrote to it. Each call was delayed by 50 ms.

## Cause

The rest of a row is read at its first piece's time, but was read under the time's *present* steps, and begun again if those had changed. Steps used to be rare. Such a machine now makes one every 0.75 s, so no row that took longer could be read.

## Fix

The first piece's steps are kept with its sources, as its horizons already were. A later piece that hides an expired cell must still be covered by a horizon, and otherwise the row is begun again as before. So no cell that it leaves out can come back.

Test, seen to fail without the fix: `LoneMachineTest.aClientOnThatMachineCanStillReadARowOfManyPieces`.

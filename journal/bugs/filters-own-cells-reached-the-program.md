# A filter's own cells reached the program

Id: HB12. Status: fixed.

Found by: an independent test of HBase's API at `4aec7cd4`.

## What a user saw

Cells that passed a `KeyOnlyFilter` were no `KeyValue`s. Casts threw, and two reads of one cell were unequal.

## Cause

Filters run in the client, so whatever `transformCell` returned went straight to the program. In HBase the wire turns each cell into a `KeyValue`. The comparison with HBase missed it, since it looks only at a cell's parts.

## Fix

`FamilyCursor` copies a cell that the filter has replaced, also since a filter may use its arrays again. `FilterWalk` copies any of another class that `filterRowCells` adds. That costs one copy of each such cell.

## Test

`cellsThatAFilterReplacesAreKeyValues`, in the HBase module's `ScannerTest`.

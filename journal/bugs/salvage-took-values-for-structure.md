# Giving up a damaged file took values for its structure

Ids: N9. Status: fixed in part.

Found by: the developer, by reading.

## How it showed

In tests of `SalvagedCells`, a sound block whose only value was the bytes 1, 0 and 20 was dropped as an index. And a value that held a block and the start of a very long one gave a cell that nobody wrote, if the start of its own block was damaged. Either needs damage to every copy, and `lost abandon`.

## Cause

[A salvage](damaged-file-is-given-up-whole.md) knows blocks only by their checksums and looks.

## Fix

In a sorted file, a block is no index if its last entry points to sound bytes that are no block. And blocks no longer count for running into the end of the file, but only into a gap. That costs one read for each index.

An index in a file of runs counts from the start of its run, which a gap can hide. So two more rules need no start. The index of a section must follow a block of the length that its last entry gives. And any index must name the length of some block of its run, if all of those are left.
To take the end of the last footer for the start was weighed and dropped: one wrong guess would make cells of a true index.

## What is left

A lookalike is still dropped if what could refute it is in a gap. A value that holds blocks is still believed between two gaps, or with a footer in a file of runs.

No reader can cure that for the files that exist. The bytes that are left between two gaps can be the very same whether they were a block or lay inside a value, and the same goes for an index whose block is lost.
A new format could, with each block's kind under its checksum, and a secret of the file's that is kept outside it. That was not built.

Tests: `SalvagedCellsTest.valuesThatLookLikeTheEntriesOfAnIndexAreKept`, the three that follow it and `aValueThatHoldsABlockAndTheStartOfAnEndlessOneIsNotTakenForCells` were seen to fail without the fix. `aValueThatHoldsARunIsNotTakenForCells` is marked as a known bug.

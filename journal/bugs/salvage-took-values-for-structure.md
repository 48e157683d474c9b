# Giving up a damaged file took values for its structure

Ids: N9. Status: fixed in part.

Found by: the developer, by reading.

## How it showed

In tests of `SalvagedCells`, a sound block whose only value was the bytes 1, 0 and 20 was dropped as an index. And a value that held a block and the start of a very long one gave a cell that nobody wrote, if the start of its own block was damaged. Either needs damage to every copy, and `lost abandon`.

## Cause

[A salvage](damaged-file-is-given-up-whole.md) knows blocks only by their checksums and looks.

## Fix

In a sorted file, a block is no index if its last entry points to sound bytes that are no block. And blocks no longer count for running into the end of the file, but only into a gap. That costs one read for each index.

## What is left

An index in a file of runs counts from the start of its run, which a gap can hide. An entry may point into the gap. A crafted value between two gaps, or one with a footer in a file of runs, is still believed. A full cure is a new format, with each block's kind and place under its checksum, which would not help the files that exist.

Tests: `SalvagedCellsTest.valuesThatLookLikeTheEntriesOfAnIndexAreKept` and `aValueThatHoldsABlockAndTheStartOfAnEndlessOneIsNotTakenForCells`, seen to fail without the fix. `soAreThoseInAFileOfRuns` is marked as a known bug.

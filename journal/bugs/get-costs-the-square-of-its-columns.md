# A get costs the square of its number of columns

Ids: HB13. Status: open.

Found by: an independent test of HBase's API at `4aec7cd4`.

## How it showed

A get of 10,000 named columns took 2 s, and one of 200,000 took 68 and 112 s, with a timeout of 10 s. HBase answers 300,000.

## Cause

`FetchPlan.selectColumns` calls `Cells.column` for each, which copies the whole selection. That runs before anything is sent, so no timeout ends it. Programs with the native client pay the same.

## A cure, not yet tried

Give `Cells` a method that takes all the columns.

Test: `ManyColumnsTest` compares the bytes that are allocated for each of 200 and of 4,000 columns. It is expected to fail.

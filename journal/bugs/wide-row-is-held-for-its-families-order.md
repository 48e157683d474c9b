# HBase's API holds a wide row whole if its families were not made in the order of their names

Ids: HB8. Status: open.

Found by: an independent test of HBase's API at `4aec7cd4`.

## How it showed

A row of 240 MB in the family `f` was scanned with `setBatch` by a program with 200 MB of heap. Once the table had been given an empty family `a`, the scan gave no cell and ended with a wrapped `OutOfMemoryError`. With `z` it streamed.

## Cause

Servers send families in the order in which they were made, and HBase gives them by name. Where `WideRows.comeInOrder` finds that the two may differ, the row is gathered whole, up to 1 GB.

## A cure, not yet tried

Let a scan ask servers for families in the order of their names.

Test: none yet.

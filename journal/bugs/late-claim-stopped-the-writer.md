# A writer waited for the catalog though it had a spare that needed none

Id: ST10. Status: fixed in part.

Found by: an independent test of the file service at `67bf8071`.

## How it showed

While the catalog had no majority, one file node of nine crashed. A server's writes and reads stopped, though its next segment lay on three other nodes.

## The cause

There were two. The writer claimed the spare outside the dead node's rack, and tried nothing else meanwhile. Curing that alone changed nothing, because the usable spare had by then been thrown away for having a copy in that rack.

## The fix

When a claim is a second late, the writer also tries any spare that it can enter without the catalog. The first claim stands. A widely spread successor is kept until its replacement is registered.

`StalledStorageTest.withNoCatalogALogLeavesADeadNodeForASpareThatNeedsNoClaim` was seen to fail with neither part, and with only the first.

## What it cost

A writer keeps that successor for longer. Nothing was measured.

## What is left

On three racks, a log still waits for the catalog if the dead node also has a copy of its successor, or a whole rack is lost. The fault model lists the catalog as needed. [A later page](keeper-on-an-empty-disk-denied-a-spare.md#why-such-a-writer-waits-st10) has the reason, and `StalledStorageTest` the expected failure.

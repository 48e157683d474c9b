# On a copy of a table, a put at the timestamp that HBase's API shows vanished

Id: G14. Status: fixed.

Found by: a tester who attacked the fix for O13, with real processes.

## How it showed

A table of counters was copied with `scan --tsv --versions` and `import`, as the manual says. A program read each cell through a gateway, and put a value at its millisecond. On the copy 20 of 20 puts were acknowledged and never seen; on the original none.

## The cause

Such a put replaces a version only if a server picked its timestamp, which each stored version records. No read returned that mark and no put could set it, so every imported version counted as stamped by a client. That brought G4 back.

## The fix

A read can ask for the mark (`Cells.tellPicked`), and a put can set it (`RowChange.putPicked`). The export writes it as an `s` after the timestamp, as in `@1700000000123456s`, and `import` hands it back.

We did not choose to mark every imported version. A put at 1000 would then replace a version that a program had itself put at 1500.

## The test

`StoreCommandsTest.aPutAtItsMillisecondReplacesTheCopyOfAVersionOnlyIfAServerStampedIt`. The program that first showed the bug now loses 0 of 20.

## What it cost

The fourth field may end in `s`, which a script that reads it must allow for, and which an older `import` refuses. The protocol has three new fields, and the client's `Cell` a fifth component. Nothing changes on disk, or for a read that does not ask.
An export from an older build has no marks, and an older server ignores them. Versions that were copied in that way, or by a program's own plain puts, count as [a client's](put-beneath-a-clients-microseconds.md).

# A scan of HBase's API returned a torn row

Id: KN1. Status: fixed.

Found by: a review of the limits that the manual stated at `4aec7cd4`.

## What a user saw

With `setBatch` or partial results, a row of over 1 MB came as of two instants if it changed and its shard moved or compacted meanwhile. A reader could see half of an atomic write, with no error.

## Cause

Such a scan reads the row [in pieces](../decisions/wide-rows.md). When a server could no longer read as of the first, the client went on at the present, since pieces that it has handed out cannot be taken back.

## Fix

With `Scanner.withEachRowAtOneInstant`, which HBase's API uses, the client keeps a count and a digest of the cells that it has returned (`ReturnedCells`). When the instant is lost it reads the row again from its start.
If the row still begins with those cells, they are of the new instant too, and it goes on after them. Otherwise the scan fails, as it does after ten tries that bring nothing new.

| option, all judged by reasoning | verdict |
|---|---|
| Fail whenever the instant is lost | It is lost at every move, changed or not, so balancing would end scans of tables that nobody writes |
| Hold the row until it is whole | That is what `setBatch` is there to avoid |
| Carry the old version to the shard's next server | It needs a lease on files across servers |

## Cost

The cells of a row that is cut are hashed, and after a move its returned part crosses the network again. Rows that fit in a reply cost nothing more.
A scan fails if the returned part changed *and* the instant was lost, where HBase would go on. The native `Scan.inPieces` alone still goes on at a later instant, as it says.

## Tests

The HBase module's `ScannerTest` moves a shard amid a row: after a write to its rest, in both directions, and after one to both of its ends.

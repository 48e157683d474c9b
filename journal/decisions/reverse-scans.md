# Scanning in reverse

**The problem.** The newest rows of a series are its last, and Bigtable's and HBase's clients ask for them by a reversed scan. Every cursor here goes only forward, and a tombstone must be met before the cells that it hides.

| option | why or why not |
|---|---|
| Cursors that step backwards | Every rule about tombstones and limits on versions would be written twice |
| Scan forward in the client, and turn the rows round | The last ten rows cost the whole range |
| **Find the row before, and read it forward** | `RowReader` is unchanged. Each row costs two searches in every source that has it |

A source is asked only for a *bound*: a key such that it has no row between that and the present one (`CellCursor.rewindBelow`). At the start of a block a file gives its index's key, and so reads no further block.
Such a key may be no row's, and then reads as an empty row. `RowWalk` hides the direction, so one loop fills and cuts pages in both.

A page goes to the shard with the highest key that its range can hold. Keys have at most 4 KB, so that key exists (`ScanKeys`), and routing needs no second rule.
The rest of a row that was cut is fetched forward, as in any scan.

**Not done.** Nothing is read ahead backwards, so a long reversed scan of a cold shard waits for storage at every block. From memory a row [takes 3 to 4 µs](../runs/dashboards.md), about six times what it does forward.

**Tests.** The shard's `ModelTest` repeats each of its scans in reverse. The drills' model draws three scans in eight reversed, through splits, moves and faults. `ReverseScanTest` and `ForeignClientsTest` use the real clients.

# Rows that do not fit in one reply

## The problem

A reply holds about 1 MB, and a larger row is cut between two columns. An independent review found three wrong answers there.

1. The row was cut as soon as any further column was *stored*, even a tombstone. Deleting a column that never existed made a row of one large cell unreadable.
   A row is now cut only at a further cell that the read would return.
2. The next piece was asked for by the family's *name*. If that family was dropped and added again meanwhile, the name had a new and higher id, and the families
   in between were skipped. The server now returns a position that holds the id.
3. `refloat get` always read in pieces, each at its own instant, and so could print half of an atomic change.

The third is the real design question. A plain `get` simply failed on such rows, which is why the command line avoided it. Users expect to read a row of 3 MB.

## Options

| option | why not |
|---|---|
| Fail, and make the command line fail too | Right, but of little use. |
| Send the whole row in one reply | The server would hold up to 256 MB for one slow client. |
| Pin a snapshot on the server between pieces | It needs a lease, a limit and clean-up, and pins memory tables and files. Today a server keeps nothing between pages. |
| Read the row twice and compare | It is not sound with timestamps that clients choose, and a busy row would never be read. |
| **Read later pieces as of the first, where that is still possible** | Chosen. |

The position names the last edit that the first piece saw. Memory tables can leave out later edits already, since they do so for edits that are not yet durable. So even a
row that is written all the time reads well. Once a later edit *of this row's remainder* has reached a run or a file, the older version may be gone. The server then says that the row has
changed, and the client begins it again, ten times at most. The client puts the pieces together, so `get` and `scan` return rows of up to 256 MB whole. `Scan.inPieces()` and
`--in-pieces` remain for larger ones, and say that a later piece may have a later instant. They once gave up the first piece's instant at once. Since [HBase's API](hbase-api.md) streams wide rows through them,
they keep it until the server says that it cannot, which also removed a special case for very deep columns.

That was not enough for a row that takes longer to read than the time between two seals. The server [now keeps](../bugs/busy-wide-row-unreadable.md) the first piece's tables while it has room.

## A wrong guess

We first thought that it was enough to look for later cells. But a delete followed by a full compaction leaves no cell at all, and the rest of the row would silently be missing.
`ScanInstant` therefore also looks at the files: if one that is older than the first piece still exists, no full compaction has run. `CutRowTest` writes, deletes, seals, compacts and
crashes between the pieces of 1,500 reads.

We also forgot that a row changes without any edit when its cells expire or its family is dropped. [A later review](../runs/independent-hunt-answers.md) found that, and the position now holds the time and the schema too.

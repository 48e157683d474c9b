# An independent test of snapshots, backups and blocks by columns

A reader who wrote none of them tried to make them lose data or answer wrongly, at `779b84dc`. Plain use and kills gave no wrong answer. Reading the code found one, past the fault model.

## Found: a snapshot that had lost its log passed for whole

A table that is dropped while its server is being recovered keeps that server's log in its snapshot. The report of losses and the mark of damage looked only at a snapshot's sorted files.
So if storage lost that log, `refloat lost` said nothing until a clone was stuck on it. Once the log had been given up, the snapshot was still listed as `ready`, and nothing asked for `--accept-damage`, though a table made of it lacked rows.

| cure | |
|---|---|
| Mark the snapshot when the log is given up, as for a file | It needs a new stored field, and misses a snapshot that is taken afterwards |
| **Ask whether any log that it refers to has holes** | Chosen. The dead log's record already says so, and lasts as long as any reference |

That is cautious: the holes may have held only other tables' edits, or lost runs may have been made good from the log. The report now also names a snapshot whose log or runs are lost.
Two tests in `UndoTest` failed before the change. Lost runs have no test of their own.

## Found: `undrop` after a purge

After a drop, a new table of the same name and `drop --purge`, `undrop` brings back the *first* table. Nothing is lost, so the manual now says "the last drop that is still kept".

## What held

Two throwaway programs used the Java client against real processes: three servers and two coordinators, on four shared cores. Each ran once with no faults and twice amid kills, 15 in all, of which 4 hit the active coordinator.

| program | what it did | size |
|---|---|---|
| A model of one table | Random writes, deletes, flushes, compactions, splits, merges, changed limits on versions, snapshots, clones, restores, range deletes and their undo, drops and backups. Scans both ways and gets, by time, qualifier and family, were compared cell for cell. Values included NaN, -0.0, infinities, 2^63, and texts such as `-0`, `00` and `1.10` | 21.8 million cells in 10,720 reads; 256 range deletes, 163 ranges put back, 50 backups restored |
| Writers amid one operation | Each row was incremented once, during a snapshot, backup, truncate, range delete, drop or restore, with splits, merges, moves and cancels beside it. Every acknowledged row had to be where the manual says, once | 165,000 writes, 340 operations |

Through the command line, these held too:

- A table with 95 MiB of unflushed log was dropped while every server was stopped and then killed. Two clones at once, and an `undrop` ten minutes and a full restart later, had every byte.
- A backup was restored into a younger cluster, where later puts and deletes won, also after a compaction.
- Backups still verified after others in their folder had been deleted.

## Wrong guesses

- A late order to run a transfer might start a second thread, which would take the ended operation for rolled back and discard a complete backup. The engine lets out a batch's effects before its replies, so the first thread is still running then.
- A backup's rollback might delete an operator's snapshot of the same name. Its own has a colon, which no request can name.

## Not tried

S3, HDFS, the gateway, the console, full disks, partitions, faults of file nodes or the catalog, and upgrades. The tables were small, and nothing showed whether a compaction was begun for garbage or by time window.

# Full disks

## The problem

An independent review gave three file nodes 300 MB each and filled them from one table. After 168 MB the writes timed out. Then reads of *other*
tables stopped, since a read needs its server's lease, and a lease needs an append. The table could not be dropped, since a drop needs
a record in the coordinator's log. Restarting everything did not help.

Each node had a reserve, but it only stopped new segments. Nothing told the servers, so their open logs ate the reserve. And a log that needed
a new segment was refused one even while there was room. Chaos had a "full disk" and never saw this, because that fault heals by itself in seconds.

## The design

Everything that frees space needs a little space first. So the end of a disk is given up in steps, the least needed work first.

| free on a node | what changes |
|---|---|
| under a fifth | Writers and repair prefer other nodes |
| under a fifth and under eight reserves, or under two reserves | Once most nodes say so, servers keep their logs below an eighth of a reserve, so that flushing them will fit |
| one reserve: a 32nd of the disk, from 96 to 512 MB | The node is *full*, and gets no new copies while others have room |
| half a reserve | Files over 1 MB are refused |
| 8 MB, the ballast included | Only log appends of up to 64 KB are taken: leases, and the coordinator's records |

Storage as a whole is full when the nodes with room are fewer than three (two, in a cluster of three), or in one rack, or under a quarter of all. Then servers refuse puts and
increments, and the client fails them at once as `STORAGE_FULL`. Retrying until the timeout would hide the reason for over a minute, and only a
human can cure it. Deletes are taken until half of the reserve is gone. Only now do logs and files go into the nodes' reserves.

A full cluster also *flushes*, which looks backwards. But an unflushed edit is stored twice, in the log and in a run that was split ahead, and its flush lets go
of both. And a dropped table that is still in the logs frees nothing for as long as one unflushed row of another table pins those logs. That is
also why small files are allowed almost to the end: the flush of that one row, and the manifest after it, are what free the rest.

## Options that were turned down

- *A priority on each write, given by the caller.* The coordinator's log could then be told from a server's. But a server's lease appends and its
  clients' writes are one log, so the node would still have to go by size. With size alone, `SharedStorage` needs no new argument, and HDFS can
  meet the same contract.
- *A reserve large enough for all that servers may hold unflushed.* That is about 5 GB a node with the default heap, and a laptop with 4 GB free could
  not run the demo. Shortening the logs near the end costs smaller files, but only there.
- *Learning of full nodes from the catalog alone.* That takes up to half a second, and a disk writes 150 MB in that time, which is more than a small reserve.
  So each reply to an append also says whether the disk is full.

## Somebody else fills the disk

Free space that a node merely leaves alone is no reserve against another program. So each file node keeps a *ballast* file of 32 MB, and each catalog
member one of 16 MB. Removing it whole would hand it to the other program if that is still writing. A file node instead cuts off only what a failed write
needs, and repeats the write. Ratis does its own writing, so a catalog member keeps 3 MB free ahead of it.

## Measured

Real processes on three cores, with a 300 MB tmpfs for each file node and each catalog member (`unshare -rm` gives them without root).

| case | result |
|---|---|
| One writer of 200 KB values, as in the review | Refused after 73 MB, with 94 MB free. The drop and a read of the other table took 0.2 s |
| 32 such writers, three times with 8 s between | Refused at 101, 126 and 148 MB, as flushes freed room. Never under 73 MB free, no write waited over 0.6 s, and nobody was evicted |
| Then a rack was killed | Reads were back in 1.6 s, with all 740 rows |
| Then every node was restarted | Reads were back in 13 s. The drop took 0.1 s, and 5 s later 267 MB were free |
| Another program takes every disk to the last byte under load, and goes on taking whatever the file nodes free | Reads went on. A rack's loss took 2.0 s, a restart of everything 14 s, and the drop 0.1 s. Writes resumed 1.6 s after the program's files were removed |
| It does that to every catalog member, while the catalog is changed flat out | The catalog stopped after 5,890 changes, and reads went on. Once there was room it went on with no restart, and recovered a server in 0.9 s |

The first refusal comes early on so small a disk, because logs and runs are a large part of it. It passes by itself within seconds.

`FullDiskSpell` now fills every disk in a quarter of the simulation's seeds and at the end of chaos, and keeps them full through further faults.

## Two wrong guesses

*"Two nodes with room are enough, since two live ones are."* Disks never fill at the same instant, so on the way there was always a time with two left, in which
logs got segments of two copies. Chaos then cut the power to every node and killed a rack, and in two runs of four such a segment could not be sealed, which
kept its shards offline. Storage is now full as soon as data cannot get three copies, and a spare segment that must avoid a rack takes its third copy from a full node's reserve.

*"A reserve of up to 2 GB costs a large disk nothing."* A test machine had 22 GB left of 252. Servers began to shorten their logs at 16 GB free, so the rack-loss drill,
which builds long logs on purpose, flushed them all and filled the disk. The largest reserve is 512 MB again, and logs are shortened from 4 GB free.
That was not enough. The drill's twelve file nodes share one disk, so twelve servers flushed into the same 4 GB at once, and filled it before any log could go.
A server cannot see that disks are shared, so a length that the operator has set with `--flush-log-mb` now stands until storage is really full.
The drill then got through its fault, and filled the disk afterwards, since it needs more than 23 GB. No healthy server was evicted, and each file node kept its last 8 MB.

## What is still weak

- A program that never stops writing uses up a catalog member's ballast in seconds, and a file node's slowly. Then those nodes wait for room.
- If another program fills the disks at a stroke, large memtables cannot be flushed. So moves and splits of those shards wait.
  An heir that has too little memory [reads from the dead log](../bugs/recovery-waits-on-full-disks.md), which is slow.
- A server with the default heap can hold more unflushed than fits in the last 4 GB. It then stays full until a table with files is dropped, or space is added.
- Deleted rows free space only when compaction gets to them. Nothing compacts for the sake of space.
- The copies of a file whose writer died half way stay for an hour, as they always have.

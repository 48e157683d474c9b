# Deletes by a range of time

## The problem

The store deleted whole columns, families and rows. HBase deletes up to a timestamp, one version, the newest version, or a family's version, and even its plain delete spares cells in the future. Bigtable deletes any range from a column.
The gateway did that by reading the column, deleting it and putting the other versions back. That [failed over 100,000 versions](../bugs/small-changes-to-large-rows-are-refused.md), took two round trips, and began again when the column was busy.

The hard part is the limit on versions. We promise that a version which has passed it is gone for good, so that no read can tell whether a compaction has run. But it still lies in a file, hidden only by the count of those above it.
With a limit of 2 and versions at 3, 2 and 1, a tombstone for 3 alone would bring 1 back, unless a compaction had come first. HBase has just this behaviour.

## Options

Only the last was built. The others were weighed on paper.

| option | |
|---|---|
| The shard reads the column, and logs a delete and the surviving puts | No new format. But the edit grows with what is *kept*, so the limit only moves |
| A blind tombstone, and readers work out what was past the limit at the time of each tombstone, as HBase's `NEW_VERSION_BEHAVIOR` does | No read on writing. But a deleted version must then stay in files to be counted, compactions could no longer [fold sequences](column-blocks.md), and the count would have to be crossed with the periods of former limits. Every read pays for it |
| Accept HBase's behaviour | Answers would depend on compactions, and the model test could no longer say what is right |
| **A tombstone with ranges, and the delete also removes what is past the limit** | Chosen. Readers skip deleted puts and count the rest exactly as before |

## The design

**The tombstone** is one of the three old kinds, with ranges of time as its value. Blocks, runs, edits, splitters and backups already carry any cell's value, so none of them changed. We first meant to put the upper end into the tombstone's timestamp.
That allows one range for each edit and column, and loses the order by sequence, which lets a read stop at the first plain tombstone. `Deletions` is the one place that says what is hidden, for reads and for compactions.

**Most deletes read nothing.** A range from 0 cannot bring a version back, since whatever hides a survivor lies above it and survives too. That covers HBase's plain deletes. Nor can any range in a family with no limit.

**The others** go down each column that they reach, as far as the limit, and copy no values (`DeleteSearch`). If they delete something there, they add the gaps between the survivors that may hold a dead version.
A first thought was to add only "everything below the last survivor". That is wrong once a limit has been raised: what the old limit hid can lie *between* visible versions.
Whole gaps are taken, so a later tombstone covers an earlier one, and a flush keeps just one.

**A tombstone that covers every stored put is written as a plain one.** Each file and memory table knows its highest timestamp, so this costs no read. On a shard with no cell in the future, HBase's plain delete is thus exactly the old delete, which a read passes with one seek.

**The newest version** is resolved against the row as it was before the change, which is what HBase does. A caller that sends its puts first and its deletes last then gets HBase's rule that a delete hides the puts of its own batch.

**A rewrite that ends before such a delete counts no versions** if the limits may have changed since. The first design lacked this, and took only the gaps in which it found a dead version. [Both were wrong](../bugs/deletes-by-time-met-rewrites.md). A compaction now assumes that of [every such delete that is flushed or inherited](../bugs/compactions-counted-deleted-versions.md).

## Costs and limits

- A read goes through every tombstone with ranges in its row's scopes that is later than the last plain one. On a hot row of a shard with future cells, they pile up until a flush. Reads count them as dead cells, which brings that flush about (`DeletesByTimeTest`).
  A get over 10,000 deletes through now took 2,100 to 2,500 µs with a future cell in the shard, and 9 to 42 µs without one, when they are written as plain tombstones (`ShardBenchmark`, four runs).
- A delete of a family's version needs a tombstone for each column that loses a version while it is at its limit. Past 16 MB of those it is refused. That takes some 400,000 such columns in one row.
- A change cannot read a column after deleting from it by time. It would need the next surviving version, at each point in the list. Neither HBase nor Bigtable needs that.
- `Garbage` reckons such a tombstone as a whole delete, so it may compact sooner than it need.

## How it is checked

`ModelTest` runs random deletes of every kind beside flushes, runs, compactions, crashes, splits, merges, loads, restores, changed limits and clocks that go back. Its model simply removes versions from a list.
`VersionTrial` does the same through the client, in four of nine seeds of the simulation and in every run of chaos, with real snapshots, undo and bulk loads.
The planted bug `deletes-uncover-versions` leaves the gaps out, and seed 1 catches it in 9 s.

Plain requests were timed before and after all the changes of this version's cells, side by side, with `ReadBenchmark` and `ShardBenchmark`. The machine was busy, and runs of one build differed by up to 60%, so this rules out only a large cost. Each figure is one run, in nanoseconds.

| | before | after |
|---|---|---|
| put of a hashed key, 28 shards | 2,861, 2,719, 3,018 | 2,909, 2,738 |
| put of a series, 28 shards | 3,355, 3,822, 6,070 | 4,220, 4,851 |
| get of ten cells | 7,212, 6,673, 8,539 | 8,627, 6,732 |
| scan of rows of ten, a cell | 195, 217, 270 | 263, 207 |
| compaction of the same, a cell | 571, 540, 629 | 697, 546 |

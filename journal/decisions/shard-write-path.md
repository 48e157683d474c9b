# A shard's write path: nothing visible before it is durable, yet no waiting on a hot row

Decided by reasoning. Only the chosen design was built.

## The problem

An increment must see the increment before it, and a reader must see neither until the log has them. If a row waits
for each append, one counter takes one change a round trip: about 1,000 a second.

| option | trouble |
|---|---|
| Lock the row until its edit is durable | That limit, and a lock held across the network |
| Keep edits in flight in a side table, and insert them when the log answers | Two places to look for a value and for a retry. Every shard's inserts, the costliest step of a write, fall on the one thread that hears from the log |
| **Insert at once, and let readers leave out counters above the durable one** | A failed append leaves edits in the table, so the shard must be thrown away |

A server whose log fails gives up all its shards anyway, so the third costs nothing. Applying an edit is then a store
to one field. The retry memory is filled at the same moment, and a retry of a change in flight just waits for the
shard's newest edit, so there is no table of changes in flight either.

The price is one rule: whatever leaves for a file first waits until its newest edit is durable
(`WritePath.PendingCheckpoint`). The same wait makes the flush's watermark exact (hazard 2).

A condition or an increment may have to read a file. It reads once without the shard's write lock, to fill the block
cache, and again under it. With a cache far too small the second read goes to storage too, and holds up that shard's
other writers, though never its readers or the log.

## Order without clocks

Each cell carries its edit's (epoch, counter), and a tombstone hides only earlier ones. Numbering the mutations within
a change would add a field to every cell. Instead a change is settled before it is logged: a delete takes out the puts
before it, and an increment becomes a put. So replay evaluates nothing and reads nothing.

Ordering whole files instead of cells would save some bytes a cell. But after a merge the files of the two sides have
no one order, and the coordinator would have had to keep one.

An increment whose cell has a timestamp from the future goes one above it. That does not move the shard's own clock,
or one client could push every picked timestamp of a shard to the end of time.

## Retry memory

The rules are in `data.proto`, and their reasons in `client-retries.md`. A bitmap of numbers would be smallest, but a
client spreads its numbers over thousands of shards, so each shard sees few of them. Outcomes are kept in packs, as
the step from the last number and an outcome byte. Six million outcomes behind one stalled request fit in under
3 bytes each (`DedupTableTest`). The first version took 3.3, because packs closed just after their array had grown.

Every sorted file carries the shard's whole retry memory as it stood when the file was begun, rather than the outcomes
of its own edits. A compaction then merges nothing, a shard with no cell left still has a file to hold it, and an
opening reads one copy, or one for each side of a merge.

Two traps were seen while designing it, and have tests. Forgetting a client also forgets its `finished_below`, so the
horizon must then cover its finished changes too. And both sides of a merge know all that their parent knew, so a plain
union would double the memory with each split and merge.

The limit, 32 MB, is for each shard. A server's total is bounded only by that times its shards.

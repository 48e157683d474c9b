# Appends, comparisons and selective scans on servers

## The problem

A prototype of HBase's API on our client did these by reading first. On one hot row it made 132 appends a second, against HBase's 1,594. Checked puts ran at 1,400 a second, against 3,000 with a native condition.
A search for one value covered 775,000 rows a second, against 1,918,000 with a native filter, because every row was shipped.

## The result of an append

The append itself is a put, like an increment. The question was how a retry gets the same result, which may have 10 MB. Only the last option was built.

| option | |
|---|---|
| Remember the length and a hash, and let a retry read the value and cut it | Small. But if the cell has been replaced meanwhile, a change that was applied has no result, and that happens just when a server has died |
| Remember every result | A few would fill a shard's 32 MB for retries, and push out other clients' outcomes. A batch of one-byte appends could ask for a reply of any size |
| **Return values only on request, remember them, and refuse over 256 KB** | Chosen. An append with no `readValue` remembers nothing. Callers fall back to reading first for large values, where one more round trip matters little |

The refusal is logged and remembered like a failed condition. If it were not, a delayed first attempt could be applied after its caller had fallen back, and the suffix would be there twice.
A call's outcomes hold at most 4 MB of values. Further changes that return values are turned away unapplied, and the client sends them again. Each reserves its 256 KB before it begins, since a call's changes may wait for storage side by side.
The values that a change makes by appending count together towards 10 MB. Otherwise 100,000 appends to one large value would copy a terabyte under the shard's lock.

## Comparisons in conditions

A test of a column becomes a condition on cells, which the shard already had: select the newest version in a range, and apply a predicate. So it inherits the handling of wide rows and of expiry between the read and the write.
HBase lifts a checked put to the checked cell's timestamp, and does not lift deletes or increments. `notBeforeTestedCell` does the same.

## Choosing rows by a column

A cursor only goes forward, and the tested column may come after those to return. Only the last option was built.

| option | |
|---|---|
| Read the row, and drop it if it fails | Copies every row, and cannot decide a row that is cut before the tested column |
| Test, and rewind the cursors for a row that passes | A rewind searches each file's index again, for every row of a scan that most rows pass |
| **A second set of cursors, over the same view** | Chosen. One set tests, and may skip blocks that lack the tested families. The other only seeks to rows that pass. A scan that all rows pass decodes its blocks twice |

On one shard, with a busy machine, two runs of `ReadBenchmark` gave these nanoseconds for each stored cell. They leave out the encoding and the network, which a failed row no longer costs.

| cells in a row | no test | no row passes | all rows pass |
|---|---|---|---|
| 1 | 343, 381 | 366, 394 | 738, 919 |
| 10 | 263, 207 | 212, 148 | 527, 312 |
| 360 | 118, 175 | 13, 13 | 140, 131 |

So on narrow rows a test that nearly all pass doubles the shard's work. We had expected a failed row of one cell to be cheaper than a returned one, and it is not. Rates of appends and checked puts through a cluster were not measured.

A row that comes in pieces is tested for its first only, and its later pages do not skip blocks: the tested cell may have gone since, and the rest of the row must still be found.
A test on a family that the table lacks is refused. HBase's filter takes that for a missing cell, but for a native caller it is a typo that would quietly return nothing.

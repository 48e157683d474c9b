# A cache that is large enough, and warm on an heir

## The problem

An heir serves a shard within a second of the death, with nothing of it cached. Each first get then goes to storage three times, one after another: for the root of each file's index, for a section's filter and index, and for the block.
And the cache was only a 13th of the heap, 307 MB of 4 GB, where [the filters and indexes of two billion rows](shard-file-format-2.md) take 1.3 GB.

## The size of the cache

A fixed third of the heap does not fit beside memtables that may take 40%. But they seldom do, and work in progress does not need a fifth of a large heap. So past 1 GB the budget grows more slowly, and the cache gets the difference:
691 MB of 4 GB. It also borrows what the memtables leave unused below their threshold for flushing, until it has a third, and gives that back as they grow. A heap of up to 1 GB lends nothing, because its slack is needed for large requests.

So on 4 GB all filters and indexes of two billion small rows fit while the memtables hold under 550 MB. A server that is written to harder needs a larger heap for that. Until it has one, a get pays one read of about 6 KB for each section that has been evicted.

## What an heir fetches

| option | why not, or why |
|---|---|
| Every filter and index of the shard | Needs no list. But it reads 3 MB for each shard whether anybody reads it or not, and no block of cells. |
| A sample of the rows that were read | Survives compactions, and costs some 30 bytes for a row where a block costs 5. Every get would have to feed the sample. |
| A list in each file's checkpoint | It would lie on the path of the opening, and a shard that is only read writes no file. |
| **The cache's own hottest blocks, listed by the rounds of splitting ahead** | The cache knows already what is hot, filters and indexes included. The manifest is the one thing of a dead server that every heir reads. |

Once in sixty intervals, if anything has been read, a server takes the 16,384 hottest blocks and makes a list for each shard. The lists lie in a round's file, and the manifest holds only their places. A list never keeps a file alive: when no run needs that file,
the list is written again. An heir reads its shard's list after the shard has opened, and fetches the blocks with four reads at a time, only while no shard is being recovered and no request is queueing. So the blackout gains no read.

## What it shows

In virtual time, with a round trip to storage of 2 ms: 200,000 rows in three files, and 1,000 gets a second whose frequency falls with the rank of the row. The dead server had answered 2,000 such gets. The times include the network.

| after the opening | median get, without and with | reads of storage, without and with |
|---|---|---|
| first 250 ms | 2.8 and 1.7 ms | 212 and 485 |
| second | 2.7 and 1.3 ms | 169 and 77 |
| third | 2.6 and 1.3 ms | 155 and 91 |
| fourth | 2.3 and 1.3 ms | 133 and 85 |

The slowest tenth gained nothing, since those gets are of rows that were never hot. We have not measured it on real machines.

`SplitAheadTest` checks that the hot rows need no read at all, and a cold one just one. It first found two. A get that had read the last row of a block went on into the next, only to see that the row had ended. The index says that already, so a get now stops there.

## What it does not do

A shard that is moved, split or merged on purpose still opens cold, since no manifest passes between living servers. A list is up to a minute old, so it knows nothing of a file that was made since.

The lists of hot blocks [have since been deleted](file-outlines.md#the-hot-blocks-are-gone).

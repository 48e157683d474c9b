# Giving the space of dead cells back

## The problem

Compactions went by the sizes of files alone, so a shard that was no longer written kept its dead cells for up to 30 days. Two trials as a user showed it at `eca08f7b`.
With keys that rise with time and a limit of 20 s, files held 523 MB for 1 MB of live data (V2). After all rows but one were deleted, a family was dropped or its age was lowered, 96 of 96 MB stayed (U6).

## How a shard knows its garbage

What is dead changes with the time and the schema, so a file cannot simply record it.

| option | verdict |
|---|---|
| Bytes and a range of timestamps for each family | One cell with the timestamp 0 makes a whole file look expired. Lowered limits on versions need a further histogram |
| Read random blocks, and merge their rows | It would see overwritten and deleted cells exactly. But every idle shard would keep reading storage |
| **A sample of 32 to 64 puts in each file, drawn by bytes** | Taken (`FileSummary`, at most 0.8 KB). Each has its family, timestamp and rank in its column, so one test covers ages, versions, former limits and dropped families |

The summary also counts rows, columns and tombstones. A tombstone is taken to hide a row or column of the average size. Unflushed ones count too, and get their shard flushed after half a minute instead of half an hour. What such estimates miss is [measured](../bugs/summaries-missed-garbage.md).

At 23% the oldest files are rewritten, up to the one with which most is gained. That is the point at which files hold 1.3 times the live data.
What still looks dead in the result is remembered and not counted again, so a wrong estimate cannot loop.

An estimate only ever starts a compaction. A file is dropped unread by exact facts alone: it has no tombstone, and a durable horizon hides the highest timestamp of each family in it.
It is replaced by a file with no cells, since it may hold the shard's latest write history.

The first trial, run again on real processes, left 51 MB in files when its load ended. 150 s later they held less than 1 MB.

## What it misses

- A few very large rows that are deleted among many small ones, overwrites, and parts of shared files. Those are [measured](../bugs/space-that-nobody-referred-to.md). The periodic compaction stays for what is too little for either.
- Deletion lags expiry by one to two minutes, because it goes by the agreed time.
- After a split, each child reckons by the whole shared file. That costs at most one early compaction.

## What the tests caught

The footer's checksum had never covered its format, since formats 1 and 2 are read alike. `DamageTest` flipped 3 into 2, and the file opened without its summary.
Eight bytes of timestamp in each index entry broke the limit of two thirds of a byte a row, so that bound is rounded up to 8 s.

## When a shard is compacted, in brief

Each shard flushes by age at [a period of its own](age-pacing.md), so that they do not all flush together. Compactions run at the lowest rate that keeps up, and give way to a backlog of requests unless their shard has too many files.

Compactions merge files of similar size. In a family with a limit on age, they merge only files that lie within a fifth of that limit of each other, so that a whole file expires together and is dropped unread.
A shard is also compacted when about a quarter of it is dead, when [a range delete has cut rows out of its files](../bugs/summaries-missed-garbage.md), and when reads keep passing dead cells.
Once in 1 to 30 days [a sweep](sweeps.md) takes the rest. It leaves the later files that have no deletes and will expire whole, so what was overwritten in those stays until then.
Overwritten cells, and the parts of a shared file that a sibling has let go of, show in no file's summary. So a shard samples its files when they have changed, asks the coordinator how many references its table has to the shared ones, and is compacted if three eighths of its share are unused.

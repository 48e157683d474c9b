# Large values outside their blocks, and an index that is a tree

## The problem

Three things in a sorted file grew without a bound that the server chose.

- **A block was as large as its largest value.** A merge holds a block of every file, packed and unpacked, and the writer three more copies. So the least that a compaction could hold was about
  eight times its largest value, and a server refused values over a 40th of its heap. With 256 MB that was 6 MB, where the documents promised 10. A read of a small row next to a large one paid for both.
- **The top index grew with the file,** and every read held all of it.
- **Filters and indexes outgrew the cache.** A server with two billion rows of one cell needed 2.5 GB of filters and about 0.7 GB of indexes, and a heap of 4 GB had a cache of 0.3. A get then
  fetched 28 KB of filter from each file, to save a read of 16 KB.

## Large values

| option | why not, or why |
|---|---|
| Keep the format, and save copies | A merge of two files still holds two whole values, and a scan one for each file. The limit would have moved, and not gone. |
| Files of their own for large values, as in WiscKey | Compactions would not rewrite them, but they need a collector of their own, and splits, merges and recovery would all have to know of them. |
| **Chunks in the same file, before the block of their cell** | The cell holds their places. Nothing outside the package knows. Compaction still rewrites the value, 64 KB at a time. |

A value over four blocks is stored so. A chunk is a block like any other, with its checksum and its place in the cache. A merge holds only keys, and a read fetches only the values that it returns, in reads of 1 MB.
We deleted the limit, and the merging on demand of files whose blocks were too large to read together.

On the way in, a value was held six times: as it was parsed, as the shard took it, three times while its edit was encoded, and in the memtable. Now the shard takes the parsed array, the edit is written once
into an array of the exact size, and the memtable keeps that array. The memtable also counts what G1 wastes on a large array, which is up to as much again.

A read of several versions of 10 MB needed them all in one reply, until a column could be [cut between versions](../bugs/large-versions-refused.md).

## The index

An index block is ended when it is as large as a block of cells, and gets an entry one level up. With short keys a file needs a third level only past some 500 MB. A block of cells now runs on to the end of its row if that
is near, so a get reads one block and not two. Its entry then holds only the shortest prefix that parts two rows, and a place of five bytes, where it held a whole key and 27 bytes more.

## Filters

| option | bytes for two billion small rows | why not, or why |
|---|---|---|
| 10 bits a row | 2.5 GB | Does not fit. A filter that must be fetched saves nothing. |
| No filter in a shard's oldest file, as RocksDB offers | about 0.8 GB | Every get of a new or absent row reads a block of that file. |
| **4 bits a row in large files of small rows, 10 elsewhere** | 1.0 GB | Such a file is read in vain by 15% of the gets that pass it, instead of 1%. A shard has two or three of them. |

This is the idea of Monkey (Dayan and others, 2017): a wrong answer costs one read whatever the size of the file, so bits are best spent on the small files. A file is large from 16 MB on. Its filter takes a 256th of its rows' bytes,
but between 4 and 10 bits a row, so rows of 320 bytes or more lose nothing. Its sections are half as long, and a section's index and filter are fetched in one read.
`SortedFileTest` holds filters and indexes together, as the cache counts them, to two thirds of a byte for a row of 64 bytes. That is 1.3 GB for two billion.

## Older files

Files of format 1 are read as before, and a compaction rewrites them. A server from before this change refuses the new files with a clear error, so it cannot take over from a newer one.

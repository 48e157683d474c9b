# Blocks by columns

## The problem

A point of a time series took 14.6 bytes in a trial with rows of OpenTSDB's shape, where HBase with `FAST_DIFF` and Zstandard took 4.2. On the livelier series of `drill steady --rows metrics` it took 18.5.
A block by rows repeats a timestamp, an epoch, a counter and some lengths for each 8-byte value, and LZ4 cannot see that numbers are near each other.

## The design

- **Every field is a column of numbers.** A key or a qualifier is a head from a dictionary and a tail of up to 8 bytes. A value of up to 8 bytes, or one that spells a number, is a number.
- **One codec serves all columns** (`LongPacker`). It takes segments of up to 128 numbers, as levels or as steps, divides out their common factor, packs them into equal widths and patches the outliers. Doubles and floats with few decimals become integers first. A column that never changes is one number.
- **A series may run along a row, or down the rows.** The block tries which is more alike, and cuts its segments where a series ends.
- **Each block chooses.** Columns are tried if cells are small and there are four or more to a series, and kept if they are smaller. Other blocks are what they were.
- **The cache holds the packed block.** A seek is a binary search that decodes only the segments which it touches. LZ4 still goes over the stored block, for the dictionaries.
- **A compaction gives its puts one sequence** (`SequenceFolder`).
- **A compaction uses Zstandard while that saves a fifth**, which it tries on one block in 32. Flushes and runs keep LZ4, since a recovery waits for them.

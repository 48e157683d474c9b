# Sorted files, compaction, and reading past the dead

The layout was decided by reasoning; no other was built. Trips to storage are counted in `ReadCostTest`.

## Layout

A shard may be far larger than memory, and a server opens dozens during a recovery. One index and one Bloom filter for
a file would mean loading 12 MB for 10 million rows before the first read. So both come in sections of 128 blocks under
a small top index, and everything but the 96-byte footer goes through the block cache. Opening reads each footer, in
parallel, and one checkpoint. From cold, one column out of a row's million takes at most 6 reads.

An index is a block of cells like any other, so there is one builder and one search. Row keys are stored whole and
LZ4 removes their shared prefixes. That makes cached blocks larger than prefix coding would, but a cell can be read
where it lies. LZ4 first ran as plain Java; [with the native one a merge takes far less](shard-runs.md).

## What a compaction may drop

A delete hides no later put, whatever its timestamp, and that makes counting versions unsafe in a way that was not
obvious. Put at time 9, delete, put at time 1, each in its own file. Merge the first and third with a limit of one
version, and the live put is dropped in favour of the dead one. Choosing neighbours by age is not enough to prevent
it, since after a merge the two sides' files interleave. So each compaction works out its `CompactionScope` from the sequences in
the footers, and counts versions, or drops tombstones, only when that allows.

A file is rewritten once the newer ones together are as large. 128 equal flushes never left more than 9 files, and
wrote less than 5 times their bytes in all (`CompactionTest`). Nothing rewrites a large old file just because its cells
expired or its family was dropped: they are hidden at once, but the space comes back only when its turn does.

## Wrong guesses

- Files were ordered by their newest cell, so one with no cells (a flush of unmet conditions) came first. Being small,
  it then pulled every other file into a compaction. A test of something else showed it.
- A cell that is put and deleted over and over, as a lock is, was thought too rare to matter. A get walked every dead
  version, since any might be followed by a later put with a lower timestamp: 9 ms after 100,000 rounds. The live
  table now notes its last put that went back in time, and past that a get seeks over the dead.
- To bound a page's work, a row was at first cut once it had taken too long. But a cut row means "too large for a
  reply" to a client, which refuses it unless it asked for pieces, so a row of two live cells could fail a scan. Now a
  page ends only between rows. The dead columns of one row are still walked to its end, except those in files older
  than a tombstone of their row or family, which are skipped unread.
- The model test passed at once, but every file in it counted as small, so nothing made a compaction leave an old
  file out. With "small" measured in blocks, its 150 seeds run 2,463 compactions from the start, 369 of an unbroken
  stretch and 72 of scattered files.

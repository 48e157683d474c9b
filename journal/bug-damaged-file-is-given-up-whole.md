# A file that is damaged in one place is given up whole

Id: S14. Status: open.

Found by: the developer, by reading, during the work on [lost parts of logs](bug-some-losses-cost-more-than-was-lost.md).

## What a user sees

If one block of a sorted file, or of a dead server's file of runs, is damaged in every copy that is left, `refloat lost abandon` gives up the whole file, though live disks still have its other blocks.
Until then an open shard still answers reads that do not touch the damage. So copy out what can be read before giving the file up, and first try every dead file node's disk.

## Why it is open

It takes three bad disks, which is past the fault model, and it is never silent. No fix was tried.
A log's entries stand alone, but a file's blocks are found through its index, which may be the damaged part. A cure would have a server copy the blocks that it can reach into a new file, before the old one is given up.

`AbandonDamagedLogTest.givingUpADamagedFileKeepsItsSoundBlocks` shows it, and is expected to fail.

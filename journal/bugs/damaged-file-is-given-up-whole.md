# A file that was damaged in one place was given up whole

Id: S14. Status: fixed.

Found by: the developer, by reading, during the work on [lost parts of logs](some-losses-cost-more-than-was-lost.md).

## How it showed

If one block of a sorted file, or of a dead server's file of runs, was damaged in every copy that was left, `refloat lost abandon` gave up the whole file, though live disks still had its other blocks.
It takes three bad disks, which is past the fault model.

## The cause

The operation only took the file's name out of each shard's record. Nothing could read a file that has a gap.

## The fix

The operation now marks the file in the record as given up, and has the shard opened anew. The server that opens it asks storage which bytes live disks still have (`SharedStorage.salvageFile`), and copies the cells in them into a new file (`Salvage`).
Once the shard serves, that is reported as a compaction is, and only then is the old file deleted. So a crash at any point just begins the copy again, and a disk that returns before the copy saves everything.
An heir does the same with files of runs that were given up, for the cells of its own epoch that no flush has taken.

The index, the footer or the manifest may be the damaged part, so none is used. `SalvagedCells` follows each block's compressed bytes to their end, and knows a block by its checksum. It must then tell blocks of cells from the others:

- An index has only values that point to earlier blocks, in order.
- The chunks of large values lie just before the block that names them. A value with a lost chunk is left out, and never cut short.
- A value may itself hold a sorted file. So blocks count only if they follow one another up to a gap or to the end.

What was in the lost blocks is still gone, deletes included, so **cells that those had deleted or overwritten may show again**, and a row may lack some columns. No design can avoid that, since nothing else says what the block held. The command says so when it asks for `--yes`, and `lost list` names the keys.

## The tests

`AbandonDamagedLogTest.givingUpADamagedFileKeepsItsSoundBlocks` damages the start, the middle and the footer of a sorted file, and `givingUpADamagedFileOfRunsKeepsItsSoundBlocks` the start and the manifest of a file of runs. Both run the whole store, and were seen to fail when nothing is salvaged.
`SalvagedCellsTest` moves a gap through a whole file.

## Attempts to break it

A tester, with real processes, lost a whole file in two ways. The node with the last copy was paused for some seconds during the copy, and so counted as dead and was not asked. Or the file's nodes could be called, but could not call the catalog.
Both are cured: see [the first](abandoning-dropped-a-file-whose-node-paused.md) and [the second](abandoning-deleted-files-that-could-be-read.md).

## What it cost

- Such a shard opens only after it has read the file twice and written it once, and not while storage is too full for that. Each shard that shares a file reads all of it. The copy waits for every live file node that has a copy, as that of a log does.
- Formats: the coordinator's log has one more kind of record, and a snapshot that is taken while a file is marked has version 10. [The formats' numbers were raised](../runs/cost-of-the-fixes.md#the-fixes-after-those) for that. Protocols: two more fields in the command to open. Upgrade all servers before giving anything up.

## What is not covered

- A block is lost whole, about 16 KB, if any 4 KB of it is. So is a sound block all of whose values look like the entries of an index, which takes binary values of 3 to 24 bytes that begin with a byte below 4 and describe ascending places in the file.
- A writer who crafts a value as a chain of blocks could have those taken for cells, if the damage falls on the start of that very value's block.
- HDFS does not tell us of damage, so `lost abandon` refuses a file that is still there. An operator who deletes it loses all of it.

# Deleted rows kept their space

Ids: SN11, DA5, SN12, DA10, UP8. Status: fixed.

Found by: independent tests of snapshots, data and upgrades at `67bf8071`.

## How it showed

No space came back within 90 s after a purging range delete, after deleting a shard's few large rows, or after deleting from files of cluster version 5. A truncation freed one shard a second.

## Cause

Garbage was only estimated, from each file's summary. That knows nothing of cut references, takes a tombstone to hide an average row, and is missing in old files. A truncation's flushes were paced like those of dead logs.

## Fix

Where an estimate cannot be trusted, the shard measures. When its files or schema have changed and no compaction is due, `GarbageSurvey` adds up what lies in none of the references. If there are tombstones or old files, it also draws 64 cells by bytes, and asks a compaction's own filter about each. A shard is compacted if four blocks were cut out, or about a quarter of the cells are dead. Only the compaction decides what is dropped. Shards with cleared files are flushed after five seconds, four at a time.

Keys in the summary's sample were proposed for DA10. That would be a new format, and help no file that exists. The first survey went by the indexes alone, and missed 10 MB: one block can name a hundred large values. It also counted as a compaction in the metrics, which `UpkeepTest` caught.

Cost: some hundreds of block reads after a flush of a shard that has tombstones. A range delete has the shards at its ends rewritten, and while its undo is kept they take their space twice. A server cannot tell a purge from a delete with an undo.

Not covered then: a child of a split did not count its sibling's half of a file, and three files that only overwrite one another were not surveyed. Both were [cured later](space-that-nobody-referred-to.md).

Tests: the four of `FreedSpaceTest`, seen to fail without the fix.

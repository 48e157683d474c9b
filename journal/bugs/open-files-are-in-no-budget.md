# Inherited shards with several files or long keys fill their heir's heap

Ids: LM1, HE2. Status: open.

Found by: independent tests of limits and of heirs at `4aec7cd4`.

## How it showed

Three servers of 256 MB had 29,700 shards of eight files each, and one was killed. Both others ended with `OutOfMemoryError` within a minute, in two runs of two (LM1). With one file a shard they lived.

With 3,000 shards, keys of 4,000 bytes and about four files each, two of three such servers were killed. The last ran out of memory in one run, and in two others shards were offline after 65 s (HE2). Neither was tried with a larger heap.

## Cause

`ServerSettings.mostShards` allows a shard 12 KB of heap, which suits an empty one, and `CommandHandler.isFull` only counts shards. Each open file keeps its footer, its summary, its locator and a copy of both keys of its range, and no budget has those. A shard with long keys and three files took about 40 KB.

## A cure, not yet tried

Charge an open for its files, runs and keys, and refuse by bytes. Let a shard's files share its keys.

Test: `WeightOfFilesTest` finds 64 KB of keys in one shard of eight files, and is expected to fail. It shows only the keys, and nothing of what else an open file keeps.

# Opening a dead server's files without reading them

## The problem

No large run had had data at rest. A study of one aged shard counted 31 reads until its first get and scan were answered: 7 to open its seven files, and the rest for indexes and blocks.
And the coordinator sent every file's locator to its heir, which made 16 MB of drafts for a lost rack, at the moment when it should be fencing logs.

## The roofline

A scan must see one block of each file and run, so a shard with f files and r runs needs f + r reads in one round trip. All else is overhead: finding the files, their footers, their roots, their sections' indexes.
Of a file of 250 MB the sections' indexes take 400 KB, which cannot be fetched in advance. So the practical floor is two round trips after the opening, and two reads for each large file.

## What we built

A `FileOutline` has a file's locator, footer, summary and root index. That of a file with one section also has its index and filter, and the newest file's has the dedup table.
The owner packs a shard's outlines into one list, and a round of checkpoints stores it beside the runs. The manifest has only its place, in some 20 bytes.

`FirstReadsTest` counts an heir's calls for a shard of seven files of 16 KB to 5 MB, from a command with no preparation until a get and a scan of ten rows are answered:

| | reads | of those, of the files to open them | round trips |
|---|---|---|---|
| with the outlines lost, which is the old way and one failed read | 19 | 7 | 4 |
| **with outlines** | **11** | **0** | 4 |
| with five runs as well | 21 | 0 | 4 |
| with one file that is newer than the manifest | 9 for four files | 1 | 5 |

The four round trips are the manifest, the outlines beside the runs' ends, the sections' indexes and the blocks. The first two are over before the command if the rack was suspected first.
**So the outlines save reads and bytes, and no round trip:** the files' ends had been read beside the runs' already. Their larger gain is that a draft needs no locators, and an heir no lookups.

## Options

| option | verdict |
|---|---|
| The outlines in the manifest itself | Some 12 KB a shard, so 5 MB in every round, and each of 14 heirs would read all of it for its 29 shards. |
| A list that never keeps a checkpoint's file, and is written again when that goes | It needs no accounting. But a quiet server's files last for a few rounds, so it would write its 5 MB again and again. Lists now keep files as runs do, and `SparseCheckpoints` counts both. |
| Each sorted file ends with its siblings' outlines | One read, no manifest, and moves gain too. But locators in a file that never changes go stale with every repair, and a backup would carry them to another cluster. |
| The manifest says which files a shard has, and the draft is a digest | The smallest drafts. But a shard that has flushed since the round needs a trip to a coordinator at its busiest, and nearly every dead server has one. |
| **The draft names the files, and the manifest is only a cache** | About 80 bytes a shard. Nothing can disagree, and a file with no outline is looked up and read beside the fence. |

A list is packed with Zstandard and holds blocks unpacked. Had it held them as stored, the salvage of a damaged checkpoint could have taken them for parts of a run.

The owner reads the end of each new file once, on a thread of its own. A round waits for that for a quarter of its interval at most, since a file that storage has lost must not hold up checkpoints.
New outlines alone bring a round within five intervals, so that a loss soon after a rebalancing needs few lookups. The lists take at most a 32nd of the memtables' memory, and 256 KB a shard.

## What it costs

An opening no longer proves that each file can be read. A shard with a lost file now opens, takes writes, and fails the reads that need the file, as it did on its dead owner.

The cache no longer keeps the last 16 KB of every file. `SortedFile.open` reads them once, keeps the blocks in there that a first read wants, and drops the rest.
We first kept a section's index only for files of one section there too, and `ReadBacklogTest` found the round trip that this had added to a moved shard.

## Reads of one level together

We had meant to gather an heir's reads of each level into one call for each file node. `ReadQueue` did that already for whatever waited while two calls were under way, though [at the cost of a round trip](data-at-rest.md#an-heirs-reads), and the preparation begins all of its shards' reads before it waits for any.
At 600 servers an heir's 300 reads go to nearly as many file nodes, so there is little to gather. Fewer reads is the only cure there.

## Tried and dropped: small runs and files whole

`8484a74cf` had a run of up to 12 KB read whole to open it, and put a file of one block into its outline. By the runs' usual sizes that would spare a first scan about three of twenty reads, and no round trip, since the large ones are read beside them.
It also left small shards with no cold read at all. Nine tests of waiting for storage then had nothing to wait for, and the simulation's small shards would have lost that path too. So we took it out. Small runs [are now read whole again](cold-heirs.md), and small files are not.

## The hot blocks are gone

[Their lists](server-warm-heirs.md) had an heir fetch the 16,384 blocks that its dead owner had read most. In virtual time that took 1.1 to 1.4 ms off the median get for a second, and nothing off the slowest tenth, for 2.3 times the reads in the first quarter of a second.
For a rack that is up to 650,000 reads and 10 GB, in the very seconds that count as the brownout, to save each hot block's first reader one read. No figure of the drills can show a millisecond, so we did not time it on real processes, and deleted it.
The last commit that has it is `4aec7cd4`.

## In brief

The manifest also says where the *outlines* of each shard's flushed files lie. An outline has a file's place in storage, its footer, its summary and the root of its index, and the newest has the shard's dedup table too.
So an heir opens all of a shard's files with one read. They are written when the files change, and are only a cache: the coordinator's record says which files count, and the heir reads any that has no outline. It does the same if their list fails its checksum, or is seconds later than the manifest was.

Under a flood of writes, checkpoints are further apart, and the tail may reach 64 MB.

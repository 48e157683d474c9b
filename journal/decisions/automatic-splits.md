# Splitting and merging unasked

**Problem.** A table that grows in one place ends up with a shard that is too large to compact or to recover quickly, or too hot for any one server. One whose old rows expire ends up with thousands of empty shards.
The coordinator could already split and merge, but knew neither when nor at which key. The options here were weighed by reasoning and by the cases in `AutomaticSplitsTest`, not by benchmarks.

## The key

| option | |
|---|---|
| The middle of the range, by arithmetic on its two ends | Needs no server. But real keys share long prefixes, so one half is mostly empty |
| Servers send a key for each shard with their load | A key for each of 240,000 shards every five seconds, of which a few a day are used |
| **Ask the server of a shard that may need a split** | Chosen. One call, and a wrong answer can do no harm, since any key inside the shard gives a valid split |

**For size,** the server takes 32 rows at even steps through each file's index, and picks their weighted middle. It also says how many bytes really lie in the shard's range. The coordinator cannot know that: after a split both
halves refer to the same files, and going by their lengths it would split them again and again. A shard in which one row has nine tenths of the bytes gets no key. One that was declined is not asked about again until its files change.

**For load,** the middle of the bytes is of no use, and the middle of the recent requests is a trap. With keys that only rise it lies just behind the newest key, so the upper half has all the load again, for ever.
So the server samples 128 keys in each round, and gives a key only if it would have left a quarter of the requests on each side in *two* samples in turn. CockroachDB has a like rule. One hot row fails the same test, and needs no rule of its own.
Only shards that have been hot for two minutes are sampled at all. Hot means over 2,000 requests a second, and over a quarter of an average server's load: a smaller shard can be balanced as it is, and this bounds the number of shards that load can make.

## Merging

A merge makes at most an eighth of the size at which a shard is split, out of shards that each have under a twentieth of the rate, and have had for an hour. A split leaves each side at least a tenth of the bytes, or a quarter of the rate.
So what a merge has made is never near being split.

An operator who creates a table in 1,000 shards expects data. We looked at three ways to respect that.

- An age for each table, as in HBase, only puts off the surprise until the table is three days old.
- A mark on each boundary that an operator made would never let go of those, and tables of time series leave them behind by the thousand.
- **A floor** was chosen: a table keeps as many shards as it was created with, which costs one number. A shard that has no file is never merged either, so one busy end of a table cannot cause the merging of its empty other end.

How long shards have been idle is not durable, so the hour begins again at a takeover.

## A shared file was counted twice

`AutomaticSplitsTest` began to wait in vain for the halves of a hot shard to be merged. We suspected the balancer's new pause, wrongly. Printing what the planner saw showed two idle halves that it took for 34,043 bytes,
against a limit of 32,768. It had added up each half's files, so the 1,576 bytes of the file that they shared counted twice. That bug is old; presumably the first heartbeats, which are now hurried, brought the split forward and left more
writes after it. Now a file counts once, which is still an upper bound, and `PlannersTest` checks it directly.

That test's margin is only 301 bytes, so another change of schedule may fail it again. The other 30,478 bytes are unflushed edits at their size in the log, some twenty times what these overwrites take in a file.
We still count them, since the coordinator cannot know how much they will shrink, and a merge must not make a shard that is split next. With the defaults, shards are flushed for age (30 minutes) before they have been idle for their hour.

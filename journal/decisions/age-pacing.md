# Flushes and compactions that do not all come at once

## The problem

Every shard flushed when its oldest edit was 30 minutes old, or when the log had grown 2 GB past it. Shards that opened together therefore
flushed together, for ever. At Tidewell that is 240,000 files in minute 30, or 27 s of all the commits that the catalog can make. They then reached their
fourth file together, and in the end their largest merge, which had no limit on its rate. An independent run saw all 1,500 of its shards compact within eight minutes.

## Flushes: each shard has its own period

| option | built? |
|---|---|
| Flush on a fixed grid, with a phase for each shard | No. It flushes from the first second on, which makes needless small files, and all shards still gain files at the same rate |
| Let a server make one flush by age every so often | No. It needs state and a rate, and spreads no compaction |
| **Each shard adds up to a quarter to both thresholds, by a hash of its epoch** | Yes. It has no state. Since the periods differ, the shards drift apart, and so do their compactions |

We ran one server with 400 shards in virtual time, each written once a second, with an age of 300 s, for ten times that. The figures are
the most in any 10 s, where a perfectly even spread would be 12 flushes.

| | first flushes | flushes in the second half | compactions |
|---|---|---|---|
| before | 312 | 400 | 400 |
| after | 54 | 22 | 17 |

So Tidewell's first wave should take seven and a half minutes, at about 530 commits a second. Flushes for memory needed nothing, since they free only the excess.

A first try at this measurement wrote to all shards every 10 s, and showed waves of 106 late in the run. The writes had rounded every period to a multiple of ten.

## Compactions: the lowest rate that keeps up

A fixed rate is wrong either for a quiet cluster or for a bulk load. A server's compactions now write 8 MB a second together, where Tidewell needs 1.2 on average.
The rate doubles for each file that any shard gains while its compaction is due, and after five there is no limit. We first meant to go by
the number of files. But an old shard has nine just when its largest merge is due, so the largest merges would have been the ones without a limit.
A shard with 16 files lifts the limit anyway, since it may have brought its debt from another server. An operator's `table compact` starts at 32 MB a second.

While requests queue for processors or storage, or a recovery is under way, and for a second after, only a shard with eight files or more starts
a compaction. Flushes by age then wait for up to as long again. A compaction that has begun goes on, because it holds memory that those requests may be waiting for.

Flat out, this and [the cleaning of split-ahead files](age-releasing-logs.md) together cost nothing that we could measure. On an eight-core machine,
`./refloat drill steady --shape tiny --only batched --warm-up 20s --measure 30s --server-jvm-option=-Xmx512m` gave 183 and 176 thousand rows a second before, and 182 and 175 after, with 12.2 and 12.2 bytes on
disk for each client byte against 12.1 and 11.8. Those runs are too short for a large merge. `UpkeepTest` shows the rate and its doubling, but we have not measured what it spares the clients of a large cluster.

## `table flush` and `table compact`

A compaction of Tidewell's table takes hours, and a rack that returns meanwhile must get its shards.

| option | trouble |
|---|---|
| Lock the table | Nothing could be split or moved for hours |
| A child procedure for each shard | 240,000 live procedures, whose outcomes would push out every other operation's token |
| One command to each server | A shard that moves or splits meanwhile is missed, and a new coordinator begins again |
| **A cursor over the keys, and goals that are set without the shards' locks** | chosen |

The procedure asks two shards for each server at a time, in order of key, and remembers how far it is. A split, merge or move simply replaces that
goal with its own, and the procedure asks whatever shard is there afterwards. A cancel withdraws the goals, though servers finish what they have been asked.
In our first draft, a split that found such a goal on its new child set it back to "open", and the flush would set it again. We saw on reading it that the two
could go on for ever, so a split now counts such a shard as serving. One seed in five of the simulation runs both operations among its faults.

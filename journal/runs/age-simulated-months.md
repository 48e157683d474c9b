# Months in virtual time, and what kept growing

    ./refloat drill simulation --days 180

runs the real coordinators, servers, file nodes and catalog, with a model in place of Ratis. The live data stays the same size: a time series that
expires after a week and whose keys move on, rows that are overwritten, a queue, and a table that is dropped each day. Each visit is by a new client, which checks
its answers. Every day a shard is split, merged and moved, and a rack's processes die for some hours. After the first quarter it is always the same rack, so that no restart hides a leak in the others.

## Making it quick enough

Virtual time is free only while nothing happens, and each node polls something ten to forty times a second. We considered freezing the cluster
through each night, but every morning would then be a failure of everything, after which servers start afresh. Instead the nodes run for 0.3 s, and then all clocks jump ten minutes.
The limits on time are set to an hour, so nobody takes a jump for a fault. A day takes about two seconds.

That has a price. Whatever grows with each heartbeat grows thousands of times more slowly here. The detectors of silence discount their own pauses, so only killed processes are found dead, and repair onto other disks is left to [the lifetime drill](age-lifetime.md).
The catalog counted its eras in ticks, and so seemed never to forget the ids of deleted files. It now goes by the clock.

## Telling a leak from a saw tooth

Each day we read the files, names and bytes on storage, and count the live objects of every class in the heap. Something *grows* if its lowest
in the last quarter of the run is a tenth above its highest in the second quarter. Counting by class is what makes it sharp: it found a leak of one small object a day on each server, which the size of the heap would
not show in years. The servers' heaps are tiny, so that their caches fill in the first days. Two histories that are bounded by design, the last 256 recoveries and the console's chart, are left out.
A log's open segment may reach 16 MB before any of it is freed, so the strict test of disk use leaves open segments out.

## What it found

**Expired cells stayed for ever in shards that were no longer written.** Size tiers compact only when new files come. In 16 days the sorted files grew from
1.25 MB to 2.44, and would have gone on. The same held for deleted rows and dropped families. Now each shard is compacted whole once in a period: half the longest age that its table keeps, and from
1 to 30 days. RocksDB and HBase do much the same. The files then stayed under 0.74 MB.

The time of a shard's turn follows from its id and the cluster's clock. We did not count from the shard's opening, since one that moves every week would never have its turn, nor record
a time in each file, which needs a new format. A shard that is offline at its minute, or moves before its compaction ends, waits one more period. This rewrites a table with an age limit about twice in each cell's life.
Dropping whole files by their range of timestamps would be cheaper, and is not built.

**A server kept the schema of every table that it had ever served.** It now forgets those with no shard when it learns of a new one.

## The runs

Two runs of 180 days (seeds 1 and 2) then failed on one count, of immutable lists, which rose by two a day. We took those for the lists of orphans in each coordinator's 256 remembered recoveries.
A run of 560 days, in which that history fills by the half-way mark, passed with those lists still counted, so they are now left out too.

| seed 1, 560 days | highest in the second quarter | lowest in the last | highest of all |
|---|---|---|---|
| sorted files | 18 | 14 | 22 |
| names in the catalog | 29 | 25 | 33 |
| names of the procedure log | 4 | 3 | 4 |
| files on all disks | 170 | 149 | 185 |
| MB on all disks, without and with open segments | 7.2, 75 | 4.1, 32 | 7.4, 136 |
| MB of heap | 13.1 | 11.7 | 13.1 |

The tests run 16 days, in about half a minute.

# Putting data at rest

## The problem

No run of `twentieth` with `--data-mb 100` had ended. Its flushes ran at about 65 shards a second on four cores, and at 2,300 a second with 600 servers.

## Causes

- **`table flush` shared the pace of `table compact`:** a window of two shards for each server, in order of key, which moved only when its first shard was recorded. It now has the window of a snapshot's flush, 128.
- **The fill had 49 million rows of 64 bytes.** What is at rest costs an heir by its files and blocks, so the large fills now have rows of up to 1,000 bytes, and `twentieth` has 4 million.
- **Small shards could not keep seven files.** A file under 64 KB counts as that large, so size tiers leave seven only in a shard of 3 MB or more, and the drill's have 250 KB.

| option for the last | verdict |
|---|---|
| Shards of 3 MB | 36 GB in three copies for `twentieth` |
| Blocks of 1 KB | Every read would cost less than a user's |
| **`--uncompacted-files 7` on every server** | Chosen. An heir's first flush makes the eighth file and sets off a compaction, as it would in a large shard of that shape |

`--data-only-on-lost` fills only the servers that will be lost, which is all that heirs read.

## What a flush costs

`twentieth` now has its data after two minutes on 32 cores, with 7.0 files a shard, and after 32 s with `--data-only-on-lost`. We had hoped for one minute.

| | shards flushed a second |
|---|---|
| four cores, before | about 65 |
| four cores, `small` | 210 to 237 |
| 32 cores, `twentieth` | 300 to 1,100, the first fill's being the slowest |
| 30 servers on separate machines | 770 to 3,100 |

The processors are now the limit. With three servers, five members of the catalog and only the quick compiler, a file of eight cells cost 3.7 ms in the catalog, 3.7 in its server, 3.4 in three file nodes and 0.9 in the coordinator.
The profiles are flat: three calls to create copies, three streams, a commit and a record. So only fewer files would help. A snapshot could name [a checkpoint like a closing one](closing-checkpoints.md) in place of 400 flushes, but backups and manifests would have to carry runs. That was not built.

## The first runs

`rack-loss --shape twentieth --log-mb 64 --clients 100 --warm-up 25s --observe 5s` at `f4fbc475`, once each. Every answer was right. One more run with all data was stopped by our limit of 370 s while it cleaned up.

| | no data | `--data-mb 100` | only on the lost servers |
|---|---|---|---|
| blackout, s | 2.87 | 3.06 | 5.48 |
| opens recorded after, s | 1.86 | 1.64 | 1.91 |
| brownout, s | 10 | 11 | 19 |
| p99 before the fault, s | 1.6 | 2.8 | 7.6 |
| µs a write: clients, servers, file nodes, control | 65, 152, 40, 15 | 54, 162, 51, 31 | 73, 151, 40, 16 |
| the host's wait, s | 134 | 216 | 312 |
| seed | 2139373561 | 248983544 | 1407823450 |

The machine was full before the fault, so these do not show what data adds to a blackout. We suspect the scrubber of the file nodes' 11 µs more, since small files keep it busy without a rest. The control nodes' 16 were not traced.

## An heir's reads

On separate machines, with 300 MB a server and cold caches, an heir of 28 shards made 226 reads to open them and 543 in the half second after. Each took 20 to 25 ms, on a network of 2 ms.

| for each shard | made | least, with its 7 files and some 7 runs |
|---|---|---|
| to open it | 8 | 8: the outlines, and each run's end with its dedup table |
| for the probe and the backlog | 19 | 16 for the probe alone: a block of each source for the scan, and one each for the get and the write's test |

So the number of reads is near what this layout allows, and their time was not. We first blamed cold disks, but the machines waited for those 2% of the time. Their threads waited for a processor over twice as long as they ran, and each read changes threads six times.
**And a burst paid all that twice.** `ReadQueue` sent the first two reads for a node alone, and the others only when one of those had been answered.

Now all that have gathered leave when the connection's thread gets to them, which was a hand-over that each call made anyway, and up to eight calls are out. `SlowReadsTest` counts one round trip for 240 reads.
A file node also shares a call's reads out among its threads after 1 ms, and not 20. That is for disks slower than any we have, and was not timed.

Not built: the ends of all of a shard's runs in one place, which would make the 8 reads one, but write some 70 KB a shard again in every round.

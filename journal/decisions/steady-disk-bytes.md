# What splitting ahead costs the disk

With splitting ahead, `./refloat drill steady` wrote 13.3 bytes to disk for each byte of the client's, against 4.4 before.
The least is about 3.7 for three copies of the log, and 3.2 more each time that a row goes into a run or a file.

Unless said otherwise, a figure is from `./refloat drill steady --only batched --seed 1` on an idle machine of 32 cores, three
runs, and "off" adds `--server-option=--split-ahead-kb=0`. No run had a violation.

## The cause: seals that came too often

A shard merges its runs when it has 9 to 13, and a merged run is split ahead again. So the cost follows the number of
seals. A busy shard was sealed at every 512 KB, up to ten times a second, and every shard was sealed once a second.

| option | trouble | built? |
|---|---|---|
| Keep listing the runs that a merge replaced | Only moves the limit: an heir must open them all | no |
| Never merge runs over 1 MB | A heavy shard's heir would open dozens; the blackout comes first | no |
| Flush a busy shard rather than list its runs | Smaller files, so compactions write the bytes instead | no |
| Two copies of runs, since the log has three | Heirs would need a way back to the whole log | no |
| **Seal for size at 8 MB** | A larger skip list: its cache misses are 7% of a server's samples | yes |
| **Space rounds out while the log grows fast** | Under a flood the tail may reach 64 MB; it closes when the flood ends | yes |

| | rows a second, thousands | disk bytes per client byte | off: rows | off: bytes |
|---|---|---|---|---|
| `661d174` | 254, 207, 350 | 13.0, 15.1, 13.4 | 347, 388, 386 | 6.3, 6.3, 6.4 |
| both changes, `d025c3f` | 379, 295, 368 | 9.2, 10.2, 8.8 | 369, 368, 359 | 6.3, 6.0, 6.5 |

The two were not measured apart. The cost looked small then only because [the client was the limit](steady-write-rate.md).

## It came back twice

**A trickle rewrote a flood.** When single writes followed the batched ones, the disks took 200 to 400 MB/s for 3 MB/s of
rows. We put that down to the rule for merging, which looked at depth and not at size, so that a few tiny runs dragged in
all the large ones. A run over four times the newer ones together now stays out. That only puts the rewriting off, and was not
measured by itself.

**A slow disk brought rounds closer.** With the faster client, and `--only heap,batched --measure 8s --warm-up 20s`, the
warm-up ran at 500 to 600 thousand rows a second and the timed part at 290, 191 and 190, with 10.8, 17.6 and 17.9 bytes on
disk. That is about one more write of all that the servers held. As the writes slowed, the log no longer counted as flooded,
so rounds and then merges came sooner. Rounds are now spaced out from about 1.2 MB/s a server, where it was 4. One run
after that, on a machine that others were also using: 354,000 rows a second and **7.0** bytes.

## What is left is this machine's disk

A throwaway C program, with 36 threads that each append and sync, reached 478 MB/s with appends of 32 KB, 1,286 with 128 KB
and 1,690 with 512 KB. `fallocate` and `O_DIRECT` were slower. But that speed does not last. In that last run `vmstat` showed 750 to
1,200 MB/s for the first 16 GB or so, and then about 480 MB/s with the processors waiting for the disk 40 to 67% of the
time. Other runs slowed at about the same total. We take it for a cache behind the virtual disk, which we cannot see.

At 480 MB/s the log's three copies alone allow 650,000 rows a second, and log, runs and flushes together about 240,000.

**So the target of at most 15% is missed whenever the disk is the limit.** Before it slows, the cost is about 8% (the middle rounds of
the warm-up averaged 552 thousand, against 598 off). In the timed part of an earlier commit it was 27 to 44% (364, 286 and 302, against
502, 514 and 532). A run that is off writes less, and so mostly ends before the disk slows. In the long run the cost should be
about a third on any disk that is saturated, since runs are one of three writes.

## Heap

An unflushed edit of a 200-byte row takes 225 to 233 bytes of heap in four runs, retry memory included. The servers count 213.

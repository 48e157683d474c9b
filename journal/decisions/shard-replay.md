# Replay and the memory table

Each survivor of a rack loss replays about 1.4 million edits of 100 bytes, in 28 shards. The cost is per edit.

    ./dev mvn -pl shard -am package -Dtest=ShardBenchmark -Dtest.jvm='-Xmx4g -XX:+UseCompactObjectHeaders'
    cat store/shard/target/surefire-reports/*ShardBenchmark-output.txt

All figures are from one thread on a shared 32-core machine that was never quiet. Compare within a run only.

## Insert one by one, or sort in bulk

Both were built. Live writes need the skip list anyway. For replay, the edits stay in the arrays that storage returned,
and only their addresses are sorted: five bytes of the row and a place are packed into a long, so most comparisons
touch no edit. Nanoseconds an edit, for 1.4 million edits; a range is over three to five rounds. The bulk figure is a
whole `Shard.open`, with the copy out of in-memory storage and the retry memory. The skip list's has neither.

| keys, shards | run 1 (load 10-27): list | bulk | run 2 (load 30-115): list | bulk | run 3 (load 165-190): list | bulk |
|---|---|---|---|---|---|---|
| random, 28 | 1,239-1,537 | 170-464 | 576 | 255-542 | 2,479 | 623-1,437 |
| random, 1 | 5,759-9,982 | 318-473 | 3,804 | 548-595 | 9,988 | 1,252-1,476 |
| time series, 28 | 2,305-3,229 | 631-716 | 2,114 | 676-781 | 8,210 | 663-1,350 |
| time series, 1 | 10,840-11,865 | 710-882 | 12,411 | 837-960 | 40,796 | 1,918-3,344 |
| half on ten cells, 28 | 1,664-2,103 | 575-994 | 770 | 577-629 | 2,943 | 535-773 |
| half on ten cells, 1 | 5,965-7,234 | 930-1,786 | 2,803 | 1,209-1,354 | 4,904 | 1,349-1,475 |

Bulk wins everywhere, and by most where one shard holds the whole log, which is the case that sets a blackout. The
guess for the skip list had been 1 µs; in a large table it is several times that. Run 2 added eight bytes of the row to
each node, which helps random keys and does nothing for long shared prefixes. Run 3 has the nodes in pages, and was
too disturbed to show what that costs.

A replayed table is never turned into a skip list: reads merge it with the live one until the next flush. A new table
is begun every million cells, which bounds the sort's scratch space. Those sorts could run in parallel, and do not yet.
Nothing here measures a cold JIT. The sort has since become a radix sort of eight bytes, and spills run side by side: see
[a wholly unsplit log](recovery-unsplit.md).

A shard's edits come as dozens of small pieces in different files, so up to 16 are fetched at a time, as are the files'
footers. That was reasoned from 1 ms a round trip, not measured.

## Heap

20 million edits of 100 bytes in 400 shards take 129 bytes each, 2.6 GB, and the shards count 127. An idle shard takes
1.2 KB. With all of a table's nodes in one array it was 149, counted as 131, most likely because an array of just over
1 MB takes a whole 2 MB region of G1. Pages of 64 KB closed the gap. For the same reason, replay reads just under 4 MB
at a time.

A whole write (draft, encode, insert, remember) took 2.2 to 4.8 µs in run 2 with 28 shards, and a flush 0.8 to 1.6 µs an
edit. Files held 31 to 63 bytes an edit.

## Can the tests fail?

`ModelTest` passed on its first run, so eleven bugs were planted: tombstones always dropped, versions counted across a
gap, one side's checkpoint ignored in a merge, the picked timestamp not restored, a backdated put not noted, the end of
a file's range ignored, a piece's range ignored, reads that see edits in flight, a flush that does not wait for them,
no horizon for a forgotten client, and files reported removed under a read. Ten were caught. Ignoring a piece's range
got through 40 seeds, since it shows only once the other side of a merge has compacted its tombstones away; it now has
a test of its own, which catches it. Five of the bugs were planted together, and each failed the test meant for it.

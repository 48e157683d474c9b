# What an append and a read cost

Every figure here is from a machine that others were using (load average 13 to 60 on 32 cores). Between two runs a few
minutes apart, the same code differed by up to 70%. **None of the changes below has yet shown a gain in
`./refloat bench storage`**, so they rest on the smaller experiments that are given with them.
`Preallocation` and `WireBytes` were [later seen to pay](client-bystanders-and-backlog.md).

## The benchmark, before and after

`./refloat bench storage --seconds 1`, once each. Latency is p50 in ms; then the processor time of one call, in µs, at
the client and at all nodes. The change is that of the next three sections.

| | before | after |
|---|---|---|
| three bare files, 200 B (unchanged code: this is the noise) | 0.21 | 0.29 |
| an append of 200 B, one writer | 0.57; 848, 1,063 | 0.74; 631, 1,513 |
| the same, 16 writers | 1.46; 277, 489 | 1.61; 310, 594 |
| a read of 20 KB, 16 readers | 0.38; 120, 164 | 0.44; 129, 162 |
| a read of 200 KB | 0.89; 299, 277 | 1.09; 274, 335 |
| a span of a log, about 19 MB | 31; 13,565, 21,240 | 33; 13,779, 24,330 |

So 15,000 small reads cost 4 to 9 processor-seconds, and 4.4 GB of log about 8. A profile (async-profiler, with only the
first compiler) has no peak in our code. The largest items are `fdatasync`, `pwrite`, socket writes and waking threads.

## Syncing a file that grows

A throwaway C program wrote 1,500 bytes and called `fdatasync`, a thread for each file, for a second. The disk is ext4
**with no journal**; we had expected to find a journal's commit, and with one the gap should be wider. Mean latency,
and processor time, in µs:

| | 3 files | 36 files | 90 files, 4 ms between appends |
|---|---|---|---|
| growing | 228, 70 | 1,412, 82 | 2,118, 130 |
| after `fallocate` | 179, 48 | 1,116, 71 | 2,035, 121 |
| **zeros written 64 KiB ahead** | 174, 32 | 776, 56 | 1,752, 117 |
| all zeroed beforehand | 163, 33 | 884, 57 | 1,502, 108 |
| that, with `O_DIRECT` | 154, 26 | 1,073, 76 | 1,461, 109 |

Zeroing whole segments would write every byte twice, also for bulk loads and unused spares. So `Preallocation` keeps zeros just
ahead, and only of appends up to 8 KiB. The catch was seen on paper: an inventory goes by a file's size, so an old disk
with a padded tail would have passed for a longer copy. An inventory now leaves trailing zeros out.

## Checksums of read-only buffers

Protobuf hands out read-only buffers, and the JDK copies those into a new array before it sums them: 2.4 to 2.7 GB/s in a
loop over 4 KiB, against over 60 GB/s. `WireBytes` avoids that copy and one more. We expected a third off the client's
cost for a span, and saw nothing; we do not know why. Another guess, that the first compiler lacks the CRC32C
instruction, was wrong.

## Wake-ups and messages

A writer was woken by each of three replies, and now only by the last. News for followers was sent alone after 5 ms of
quiet, which doubles the messages of a writer that appends every 10 ms; it now waits 50 ms (not measured).

## Tried and dropped

Reads of 480 KB rather than 2 MB, to stay under the size that G1 allocates apart: a span cost 26.7 and 29.0 ms against
25.0 and 32.5 ms in the run before it. No gain, and four times the round trips.

## Reasoned about, not built

- A plain socket and a blocking thread for each copy would save gRPC and four of the hand-offs. It needs a second port,
  and its own TLS.
- Several ranges in one read, or reads on a standing stream. A small read's cost is nearly all for the call.

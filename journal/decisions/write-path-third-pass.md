# Writes, third pass: three regressions that we could not find

At [version 7](../runs/requests-at-version-7.md), 64 threads made 23,000 puts a second against a target of 44,000, and batches 583,000 rows against 1,430,000. Three regressions were suspected too.
**Both targets are still missed.** Two small changes landed. Half of the time went to [a cure of timestamps](../bugs/woken-machine-stamps-in-the-past.md#a-host-that-holds-all-who-are-asked), and a mistake spoilt most of our one series on an idle machine.

## The mistake

We built switches that a benchmark flips while the cluster runs ("Try settings of the write path"). They were turned on through `REFLOAT_JAVA_OPTS`, which `cluster up` does not pass to its nodes. So only the client's switches acted.
We noticed when a profile showed the wrong compiler. Nothing had checked that a switch had any effect. The void variants did give many samples of the two settings that were left.

## On an idle machine

`eca08f7b` and that build ran alternately on 32 cores, three times each, with the load of the version 7 page. Puts were timed for 2 s at a time, after 16 s of warming, and batches for 4 s. A sample of rows was read back.
Each cell has the three runs, with the median of a run's samples.

| | `eca08f7b` | now, two calls to a server | now, sixteen calls |
|---|---|---|---|
| Puts a second, thousands | 14.1; 13.6; 15.3 | 23.5; 21.8; 19.8 | 26.7; 22.1; 24.3 |
| The servers' µs for each | 384; 406; 346 | 193; 210; 211 | 224; 296; 255 |
| The file nodes' | 239; 238; 181 | 238; 253; 274 | 229; 220; 239 |
| The client's | 79; 87; 76 | 65; 68; 78 | 142; 115; 127 |
| Writes and flushes of the disk for each | 1.43; 1.43; 1.41 | 1.43; 1.46; 1.45 | 1.13; 1.21; 1.20 |
| Rows a second in batches, thousands | 610; 572; 562 | 589; 610; 575 | 674; 681; 577 |
| The servers' µs for each | 19; 21; 20 | 15; 15; 14 | 13; 14; 14 |

- **Batches have not regressed.** The 639,000 of `eca08f7b` came from another day. Side by side the two builds are equal, and one build's samples range from 466,000 to 645,000.
- **The file nodes' 77%** came from an open loop of 64 clients. With 64 threads they use 0 to 50% more, and 6% by the medians.
  We ran an open loop again on four shared cores, with one server, where loops do not poll. At about 3,400 puts a second they took 204, 194 and 165 µs at `eca08f7b`, 249, 171 and 184 at version 6, and 182, 207 and 178 now. Those are windows of 1 s, after which the client fell behind in every build.
  So it is probably no more work, but [polling](polling-loops.md). The switch that would have proved it was among the void ones.
- **A put's extra quarter** over version 6 is probably polling too, and is not shown either. In that open loop the servers took 270, 235 and 219 µs at version 6, and 199, 240 and 221 now.

## The roofline

A C program appended to 15 files and synced each append, on the one virtual disk of a busy machine, three times for 1 s.

| appends of 1.3 KB | thousands a second | appends of 400 KB | MB/s | processor µs for each |
|---|---|---|---|---|
| Over zeros in steps of 64 KB, as we do | 22.1; 22.1; 20.3 | Through the page cache, as we do | 703; 655; 762 | 427 to 485 |
| In steps of 1 MB | 22.1; 24.1; 21.9 | And dropping the pages after each sync | 852; 867; 866 | 378 to 427 |
| And with `O_DIRECT` | 23.4; 24.6; 24.0 | `O_DIRECT` for whole pages | 703; 749; 632 | 267 to 290 |
| | | `O_DIRECT` for all | 831; 775; 650 | 173 to 228 |

- **Puts.** A sync takes 0.68 ms while all 15 copies are busy. A put waits for one and a half, and its hops take 0.4 ms, which allows 45,000 a second. We reach half of that.
  The cluster makes about 16,000 syncs a second, so the disk is nearly full, but only four puts share an append where the roofline needs six. An append takes 0.9 ms, and a put lasts for three of them.
- **Batches.** A row puts 1,020 to 1,300 bytes on the disk in most samples, so 600,000 rows are about 700 MB/s. **That is this disk's limit,** and the target needs 1.6 GB/s.
  The last pass expected 1.4 to 2.5 times the bandwidth from `O_DIRECT`. That did not repeat.

## What each change gained

| change | by itself | verdict |
|---|---|---|
| A waiting caller's batch leaves once it has 128 rows, with up to 16 calls out | Timed only as the third column above, one sample a run: 14%, 12% and nothing | **Taken,** though doubtful. It cost no processor time |
| Each change reads the clock twice less, and each append runs five streams fewer | Not timed. They were about 2% of a server, and 1.6% of a file node, in profiles with the quick compiler. The commit's 4% was too high | **Taken** |
| Sixteen calls for single puts too | 14%, 1% and 23% more puts, for 20%, 19% and 10% more processor time each | Left out. Processors are what a recovery lacks |
| No polling in the client | 25.3, 23.4 and 19.2 thousand puts: no difference | Left |

The nodes' switches were tried again on four shared cores, three times each, in turn. One setting's samples differed by a fifth there, and none but the first stood out from that.

| | µs for each in the server | in the file nodes |
|---|---|---|
| Puts from 13 threads, as shipped | 336; 373; 324 | 529; 572; 517 |
| No check of the clock, which is unsafe and only a bound | 259; 301; 297 | 442; 547; 441 |
| One small append in flight for up to 10 ms | 377; 377; 353 | 559; 589; 461 |
| Always two in flight | 366; 402; 288 | 595; 578; 432 |
| Appends only on streams | 345; 455; 314 | 554; 483; 505 |
| Zeros in steps of 1 MB | 345; 502; 272 | 556; 597; 418 |
| Rows in batches, as shipped | 26; 22; 29 | 8.6; 7.7; 9.1 |
| Compressing entries that save a tenth | 26; 25; 24 | 8.2; 10.0; 9.4 |
| `O_DIRECT` for large appends | 21; 26; 24 | 7.8; 8.9; 7.7 |
| Four appends in flight | 24; 25; 30 | 9.5; 10.1; 9.8 |

Dropping a log's pages was not built. It would give a fifth more bandwidth, but a recovery would then read its tail from the disk.

## Where the time goes

The profile is still flat. Under small puts a change in its shard is 5% of a server, the check of the clock 7%, the log's two steps 16%, and sending 16%. A file node spends 18% in the sync itself.
When a second append follows one that went as a call and is still unanswered, the first is sent again on the stream. That happens once appends take over 2 ms. Several calls in flight would end it.

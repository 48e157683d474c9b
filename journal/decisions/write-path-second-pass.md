# Writes, from the caller to three disks: a second pass

## The problem

At version 6, 64 threads made 19,700 puts a second against a target of 44,000, and batches 597,000 rows against 1,430,000. Ordinary writes also kept most cores of `rack-loss --shape twentieth` busy, so each step of a recovery queued behind them.

We profiled that drill's steady state on three servers, with 400 shards and 3,333 writes a second each. Servers took 1.75 cores, file nodes 0.91, the drill 0.46, the catalog 0.38 and the coordinator 0.18.
The profile was flat. Of a server, changes in shards were 24%, of which 11 points were the reads of increments and conditions. gRPC's writes were 8%, and looking over the shards 6%. Of a file node, the sync itself was only 10%, and gRPC's reading and writing 43%.

## The roofline

A C program wrote 2 KB and synced it, on the one virtual disk that all file nodes of a local cluster share. Each cell has the median in microseconds, and then the syncs a second. The machine was busy.

| how | 1 file | 5 files | 15 files |
|---|---|---|---|
| The file grows | 463; 2,000 | 713; 6,700 | 1,214; 11,300 |
| Over zeros, as we do | 271; 3,300 | 507; 9,200 | 711; 20,200 |
| The same with `O_DIRECT` | 244; 3,700 | 485; 9,800 | 718; 20,100 |
| And with `O_DSYNC` | 267; 3,200 | 434; 10,800 | 726; 19,600 |

- **Puts.** Five servers have 15 copies open. A put waits for half of one sync and all of the next, which is 1.07 ms. It also makes six hops and four changes of thread, at some 40 µs each. That bounds 64 threads at about 43,000 a second, so the target is the roofline.
- **Batches.** With appends of 400 KB the disk took 0.4 to 0.75 GB/s through the page cache, and 1.0 to 1.06 with `O_DIRECT`. Three copies of a row's log take 735 bytes, and with its runs we measured 1,090. So 1 GB/s allows 920,000 rows a second, or 1,360,000 with nothing but the log.
  **The target is beyond this disk.** At 630,000 rows it took 690 MB/s, while 14 of 32 cores were busy.

## What each change gained

The shares are of one server in that profile. They come from single runs on a machine whose speed varied, so only the large ones mean much.

| | change | by itself |
|---|---|---|
| 1 | [The check of the clock](../bugs/woken-machine-stamps-in-the-past.md#a-client-that-is-stopped-with-its-server) asks one file node, and the rest only if that is late | One call for each round, where witnesses took two and the first cure three |
| 2 | A plain change reads the clock once less, runs no streams, and finds its outcomes in a list | With 3, changes in shards went from 24% to 19% |
| 3 | An increment or a condition stops at the live table, if its version there is above every put in runs and files | Their reads went from 10.6% to 6.1% |
| 4 | A calm server looks over its shards once a second, and not ten times | 6.4% to 0.9 and 1.6% |
| 5 | Log entries are compressed | See below |
| 6 | Under a beat, the clock is checked just before it, and not for each call | Not timed alone |
| 7 | A small append goes as a call from the client's own loop (`AppendOne`). The stream repeats it if it fails, is 50 ms late, or has a successor | Not timed alone. With the frames that all small calls now use, gRPC's writes went from 7.8% to 4.3% of a server, and from 14.6% to 6.7% of a file node |
| 8 | While appends take under 2 ms, only one small one is in flight. A second would wait at the file node, and cost three more syncs | Not timed alone |
| 9 | A client groups a large call's changes by shard | Not timed alone. Spinning for shards' locks had been 5% of a server under batches |
| 10 | The log's writer runs no step between appends | Not timed alone. It spares up to 100 wake-ups a second |

## On an idle machine

Builds ran alternately on 32 idle cores, three times each, with a default local cluster, 100 shards, a limit on age, values of 180 random bytes and uneven keys. Each load had 10 s of warming and 4 s of timing, so the compiler was still at work. Its time is left out.
Each thread of the puts and batches read its last row back. The open loop is 64 clients at 3,333 puts a second for each server.

| | version 6 | with 1 to 5 |
|---|---|---|
| Rows a second in batches, thousands | 523, 613, 646 | 602, 631, 669 |
| Puts a second from 64 threads, thousands | 17.1, 19.4, 19.2 | 19.4, 19.3, 19.4 |
| The servers' µs for each | 217, 192, 194 | 157, 163, 161 |
| A lone put's median, ms | 1.71, 1.64, 1.73 | 1.51, 1.53, 2.04 |
| Open loop: the servers' µs for each | 317, 323, 315 | 280, 277, 291 |
| The file nodes' | 127, 127, 126 | 184, 179, 183 |

So the first five moved the cost of the clock from witnesses to file nodes, and little else. A lone put takes five times its sync, which pointed at the changes of thread, and led to 6 to 8.

A second series compared `eca08f7b` with `d19563a2`, which has all ten, and also the frames and polling loops that were built for reads. Its last three loads had only 3 s of warming and 2 s of timing, and their values were not read back.

| | `eca08f7b` | `d19563a2` | target |
|---|---|---|---|
| Rows a second in batches, thousands | 529, 608, 664 | 625, 598, 568 | 1,430 |
| The servers' µs for each | 20.2, 19.3, 17.6 | 13.8, 13.4, 13.8 | |
| Puts a second from 64 threads, thousands | 13.1, 12.9, 16.4 | 19.9, 20.3, 22.3 | 44 |
| The servers' µs for each | 388, 395, 301 | 207, 197, 198 | |
| The file nodes' | 205, 207, 163 | 307, 293, 239 | |
| Open loop: the servers' µs for each | 569, 556, 538 | 252, 219, 220 | 185 |
| The file nodes' | 122, 122, 116 | 216, 218, 210 | |
| Its median and p99, ms | 5.3, 13; 5.7, 30; 4.6, 35 | 3.3, 37; 2.8, 15; 3.2, 28 | |
| Increments from 64 threads, thousands | 11.9, 12.3, 15.9 | 20.5, 22.9, 23.4 | |
| Conditional puts, thousands | 13.8, 14.0, 17.2 | 17.7, 23.6, 20.2 | |
| Values of 1 MB from 8 threads | 170, 183, 223 | 206, 244, 241 | |

**All three targets are missed.** Puts are only some 6% quicker than at version 6, and cost the file nodes 70% more, probably since their loops now poll. We had expected far more of 6 to 8. The disk is now busy for 92 to 94% of the time under these puts.

## The compressed log

`LogEntryCodec` packs an entry of 2 KB or more with LZ4, if that saves a third. After a miss it passes over 64 entries, so random values cost next to nothing. Runs were compressed already, as every sorted file is.

A recovery sets memory aside by the stored size of a log, before it has read any. To tell it the full size would have changed the catalog's records, the locators and the coordinator's.
Instead an entry is padded to a third of its size, the recovery allows for three times, and the file service ends a segment by its full size. With that cap, Zstandard could gain little more, so we did not try it.

In `drill steady --shape tiny --rows metrics --measure 30s`, seed 21, file nodes wrote 10.07 bytes for each client byte before and 7.25 after, against a target of 8. With seed 22 and 120 s they wrote 6.98, and all roles 7.48. Those are single runs, too short for compaction to be steady.
At Tidewell's own rate an append is only a few pages, so rounding will take back part of the gain.

## The gateway

Eight threads sent batches of 1,000 rows through Google's Java client and through ours, in turns of 7 s on four shared cores. After warming, the gateway reached 69%, 98% and 83% of our rate, against a target of 60%.
Its code was not changed. That is a table of milliseconds, and those of microseconds were not timed again.

## Wrong guesses, and what is not built

- **That batches had lost 11% because nothing lingers.** Version 6 alone gave 523,000 to 646,000 here, and batches mostly wait for the disk. We found no such cause.
- **That a quicker path frees cores.** The gap between calls follows the requests outstanding. In one run with a shorter queue the disk's flushes were 1,600 a second, and the file nodes took 1.24 cores where they had taken 0.91.
- **`O_DIRECT` for small appends** gains nothing, as the table shows. **For large ones** it gave 1.4 to 2.5 times the bandwidth, for under a third of the processor time. That is the next step for batches. It needs the last page of a copy to be kept and written again.
- **One sync for many logs** would need one file for all of a node's logs, and so a second write of each byte. Three logs to a node are too few for that.
- **Splitting ahead** is a third of the bytes under batches, so on this disk it probably costs more than the 15% that is allowed. It was not timed. Rounds that are further apart would write about the same bytes, and lengthen a recovery.
- **A client sends at most two small calls to a server at once.** More were not tried.

# Writing flat out: three convoys

The targets are twice HBase's unsynced rate for 32 threads of 1,000 rows, and five times its synced rate for 64 single
writers. **Both are missed.** Figures are thousands of rows a second from `./refloat drill steady --seed 1` on 32 cores. "Off" is
`--server-option=--split-ahead-kb=0`. No run had a violation.

## HBase, warmed up

Its first figures, 323 and 3.8, came after 12 s of warm-up. We ran only those two cells of the same benchmark, in steps of
10 s, once. Batched and unsynced it gave 44, 213, 248, 238, 229, 229; single and synced 4.0, 4.2, 4.0. Other work had 4 of the
cores, so we keep the higher of each: the targets are 646 and about 20. The work is the same as ours: 12 servers, 1,200 shards
chosen by Zipf, one client, and new rows of one random cell, of 196 bytes against our 200.

## Batches

We began at 380, with over a third of the machine idle. We first blamed the disk, and then the two appends that a log may
have in flight. A throwaway build switched settings every second or two inside one run, and timed each stage. Appends took
5 ms of a batch's 84, and neither one nor four of them in flight, nor eight calls, changed anything.

1. **Long calls.** A batch waits for the busiest server, which got calls of thousands of rows. Each went through encoding,
   parsing, writing and answering one stage at a time, and then released many callers at once, whose batches one thread sent.
   Now a call has at most 512 rows, and a large batch is sent by its own thread. In three or four turns each of one noisy run: before,
   301 to 393; the batch's own thread alone, 388 to 501; with calls of 512, 376 to 415; of 256, 420 to 480; calls of 128, 257 to 404.
   That cannot tell 256 from 512 or from no limit. We kept 512, which lets a server use several cores for one client.
2. **A busy shard's lock.** Those shorter calls met at the shard with 13% of the rows, and parked every few rows: a row took
   30 to 50 µs to begin there, against about 10 elsewhere. A writer now spins briefly first.
3. **The router's lock** was then held about 70% of the time, mostly in cache misses. Attempts that come in order skip
   the heap, and a reply's requests are fetched before the turn.

Three runs each on an idle machine, with `--only batched --warm-up 20s --measure 8s`, off. The first row measured for 10 s.

| | timed part | mean of the last three rounds of warm-up |
|---|---|---|
| `d025c3f` | 369, 368, 359 | 398, 380, 352 |
| 1 and 2 | 502, 514, 532 | 508, 496, 506 |
| 1 and 3 | 377, 613, 595 | 433, 566, 564 |
| all three | 502, 501, 674 | 612, 582, 606 |

With splitting ahead the warm-up reaches 520 to 610, and then [the disk gives out](steady-disk-bytes.md): the timed part was 354.
We expect the router's one lock to be the next limit. Several routers in one client would lift it, and were not built.

## Single writes

These take about 4 ms, of which the append is 2 and its syncs 1. This disk does 23,600 small syncs a second to growing
files, and 5,000 appends take 15,000. Settings were again switched inside a run. No pacing, one append in flight, and one to
eight calls in flight all stayed within the noise. A gap of 0.6 ms rather than 1.6 did best by a little, so the client's first 40
outstanding requests no longer count toward its pace. The log's applier thread is gone too: one hand-over fewer, and less code.

**None of this shows a gain.** After the batched part the rate was 14.6, 15.2 and 14.9. Alone, after 40 s of warm-up, it was
14.3, 14.3 and 15.5, and still rising. One earlier run on a busy machine had 16.7. A write crosses about fifteen threads, and
the profile is flat: socket writes, wake-ups and the compiler. What remains to try is a shorter path, such as a plain socket
to each copy, rather than another setting.

## Filling `twentieth`

Its whole log goes into two servers, which like the other 28 had two processors and no optimising compiler: 130 to 220. Those
two now get eight and both compilers. They are the ones that are lost, so the recovery gains nothing. With that and calls of 512,
one run of `./refloat drill rack-loss --shape twentieth --log-mb 512` filled at 559.

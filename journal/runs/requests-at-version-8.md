# Everyday requests at version 8: gets pass HBase, and nothing reaches twice its rate

`eca08f7b` (the first release), tuned HBase 2.6.4 and `1f0dc719` (version 8) ran in that order, three times, on one fresh virtual machine with 32 otherwise idle cores. Each run had a new cluster of five servers, and one Java client.
The load was [that of last time](requests-at-version-7.md): two million rows in 100 shards, uneven keys drawn afresh, a limit on age in Refloat, and every value that was read checked. Each phase had 12 s of warming and 6 s of timing, but the lone thread warmed for 2 s. No run failed.
Refloat syncs every write to three copies, and confirms every read with storage. HBase did neither.

| a second | `eca08f7b` 1; 2; 3 | HBase 1; 2; 3 | version 8: 1; 2; 3 | median over `eca08f7b`'s | over HBase's | target |
|---|---|---|---|---|---|---|
| gets, 64 threads | 21,653; 24,488; 23,824 | 73,939; 108,048; 107,420 | 138,837; 141,670; 147,456 | 5.95 | 1.32 | 2 |
| gets, one thread | 468; 510; 516 | 2,595; 2,893; 2,965 | 1,709; 1,845; 1,978 | 3.62 | **0.64** | 1 |
| scans of 50 rows | 19,506; 19,322; 20,537 | 44,605; 66,013; 59,774 | 58,373; 55,882; 60,298 | 2.99 | **0.98** | 2 |
| puts, 64 threads | 18,461; 17,001; 18,234 | 26,381; 44,511; 44,244 | 24,279; 23,633; 26,119 | 1.33 | **0.55** | 1 |
| rows in batches | 589,666; 572,666; 601,666 | 386,833; 458,666; 611,166 | 617,166; 644,666; 605,666 | 1.05 | 1.35 | 3 |

| for each processor-second of the whole machine | `eca08f7b` | HBase | version 8 | median over `eca08f7b`'s | over HBase's |
|---|---|---|---|---|---|
| gets, 64 threads | 1,889; 2,148; 2,045 | 5,211; 5,932; 5,879 | 7,427; 7,629; 7,926 | 3.73 | 1.30 |
| gets, one thread | 245; 266; 272 | 2,366; 2,623; 2,771 | 591; 641; 659 | 2.41 | **0.24** |
| scans of 50 rows | 1,115; 1,133; 1,180 | 2,669; 3,047; 2,909 | 3,177; 3,103; 3,326 | 2.80 | 1.09 |
| puts, 64 threads | 1,966; 1,755; 1,952 | 1,735; 2,024; 2,032 | 1,743; 1,727; 1,838 | **0.89** | **0.86** |
| rows in batches | 33,957; 35,234; 36,874 | 16,306; 18,355; 23,625 | 43,290; 44,878; 43,905 | 1.25 | 2.39 |

- **Every target is missed.** Gets from many threads are the only load that was ahead of HBase in every round.
- **The host starved the first round of HBase and version 8**, which together waited 183 s for its processors, against 9 and 18 s in the others and under 6 s for `eca08f7b`. By the figures that fell on HBase, so its medians are if anything low. In the other two rounds scans were at 0.85 and 1.01 of its rate, and batches at 1.41 and 0.99.
- A put costs an eighth more processor time than in the first release. Batches are barely faster.
- At version 7, in another run, the five medians were 95,500, 1,520, 51,800, 23,500 and 583,000. [The third pass](../decisions/reads-third-pass.md) has what changed for reads. Its trials showed no gain for scans, so theirs may be the machine's.

## The distance to the roofline

One client has one connection, and so one loop, in each of the five servers. The floors are estimates from [the measured costs](../decisions/reads-second-pass.md#the-floor) of sockets and of waking a thread.

| | measured | floor | made of | distance |
|---|---|---|---|---|
| a get among many, on a server's loop | 35 µs | 18 | a quarter of a round and of a reply, 11; the shard, 7 | 2 times |
| a lone get, from end to end | 540 µs | 210 | four wakings of 41; two more questions of 21; the shard | 2.6 times |
| a scan, on a server's loop | 86 µs | 30 | its own request and reply, 16; a quarter of a round, 8; 50 cells, 7 | 2.9 times |

Twice HBase's gets or scans would need three quarters of the floor's rate. The floor of writes was not worked out again.

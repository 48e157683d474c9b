# Everyday requests at version 7: gets double again, and are still behind HBase

`5cc1e4c3` (old, version 6) and `b528d094` (new) ran alternately, three times each, on a fresh virtual machine with 32 otherwise idle cores. Each run had a new cluster from `./refloat cluster up`, and one Java client.
The load was [that of last time](requests-at-version-6.md): two million rows in 100 shards, uneven keys, a limit on age, and every value that was read checked. Its keys are drawn afresh, with no seed recorded. No run failed.

**Its phases were shortened on both sides**, to 12 s of warming and 6 s of timing, from 20 and 10. The lone thread still warms for 2 s. HBase was not run again: its column is from another day, with the longer phases.

| a second | old 1; 2; 3 | new 1; 2; 3 | ratio of medians | the same for each processor-second | tuned HBase | new median over HBase |
|---|---|---|---|---|---|---|
| gets, 64 threads | 18,938; 49,378; 45,820 | 29,704; 96,382; 95,462 | 2.08 | 1.13 | 107,000 | 0.89 |
| gets, one thread | 805; 1,404; 980 | 1,520; 1,741; 1,369 | 1.55 | 1.83 | 3,200 | 0.48 |
| scans of 50 rows | 14,449; 31,350; 30,134 | 50,527; 53,485; 51,758 | 1.72 | 1.04 | 64,000 | 0.81 |
| puts, 64 threads | 5,629; 19,724; 19,519 | 23,452; 24,916; 22,565 | 1.20 | **0.81** | 44,000 | 0.53 |
| rows in batches | 392,000; 340,500; 523,833 | 583,333; 587,166; 553,166 | 1.49 | 1.16 | 476,000 | 1.23 |

**The host starved the first pair.** The old build's runs waited 362, 1 and 1 s in all for the host's processors, and the new one's 138, 28 and 11 s.

- **Every target is missed.** Nothing is at twice HBase's rate, and only batches are ahead of it.
- Gets from many threads, scans and puts gained in every pair. This is the first timing of [the shipped setting for polling](../decisions/polling-loops.md) on an idle machine, together with all other changes.
- Gets and scans gain mostly by using more processors. A put costs about a quarter more processor time than it did.
- **The gains of the lone thread and of batches are doubtful.** With the longer phases, version 6 earlier made 1,405 to 1,795 gets and 587,000 to 598,000 rows, which is as much as the new build makes here.

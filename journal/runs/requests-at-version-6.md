# Everyday requests: gets twice as fast, and batches 11% slower

`eca08f7b` and `ef74df49` ran alternately, three times each, on a fresh virtual machine with 32 otherwise idle cores. Each run had a new default local cluster, and one Java client.
The load was that of our comparison with HBase, which was not run again: its column is the earlier figure, from another day.

| a second | `eca08f7b` | `ef74df49` | ratio of medians | the same for each processor-second | tuned HBase |
|---|---|---|---|---|---|
| gets, 64 threads | 21,410; 26,564; 23,157 | 47,337; 48,657; 43,142 | 2.04 | 2.33 | 107,000 |
| gets, one thread | 513; 575; 561 | 1,405; 1,795; 1,483 | 2.64 | 2.74 | 3,200 |
| scans of 50 rows | 17,442; 18,357; 19,066 | 28,536; 32,172; 30,967 | 1.69 | 2.59 | 64,000 |
| puts, 64 threads | 17,013; 14,914; 15,430 | 20,129; 19,646; 19,662 | 1.27 | 1.27 | 44,000 |
| rows in batches | 634,600; 672,400; 671,700 | 587,000; 597,300; 597,700 | **0.89** | 1.00 | 476,000 |

The old build's runs waited 17 to 22 s in all for the host's processors, and the new one's 2 to 4 s.

**Every target is missed.** All but batches are at under half of HBase's rate, by their medians. Batches lost in every run at the same cost for a row, so they wait more somewhere. One suspect is that [blocking callers no longer linger](../decisions/client-request-path.md).
These are the gains of all changes to [the server](../decisions/server-request-path.md), the client and the files together.

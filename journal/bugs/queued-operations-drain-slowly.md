# Ten thousand queued operations drain slowly on few cores

Id: N52. Status: open.

Found by: the developers, with `drill stuck-lock`, in [the closing runs](../runs/closing-runs.md).

## How it shows

The drill queues 10,000 splits, merges and moves behind a held lock, and allows them ten minutes once it is free. On 32 cores they [took 65 and 86 s](../runs/earlier-benchmarks.md#the-briefs-other-failures).
These runs had its full size and seed 1938459695: 29 nodes and 10,000 writes a second on four cores, on a machine with a load of over 200.

| build | result |
|---|---|
| `99824313` | 7 operations a second, or 24 minutes for all. We stopped it after three. Operations on other tables all completed meanwhile |
| with 16 busy shards for each server and 256 in all, and no start-up cache | Failed before the drain: three moves of other tables were rolled back, since their target "died, was slow to answer, or could not open the shard" |
| `aa20d2d4`, given those limits as the drain began | 5 a second. We stopped it after two minutes |

## The cause

The writes alone keep all four cores busy. Locks are not the limit, since some 600 operations held theirs at once. [Admission](../decisions/coordinator-admission.md) had fallen to four shards for each server, and each was busy for about 6 s.

We guessed that most of that was waiting, which more operations at once would share. The last run shows that it was not. A server's profile was flat, and mostly clients' requests.
So only less work for each operation would help. One lead: a server made over twice as many flushes as its share of the operations, and by reading, the rest were of edits that had been handed over. Queued operations on one shard could also share one close and open.

## Test

`AdmissionTest.tenThousandOperationsOnFewProcessorsEndWithinTenMinutes` is the expected failure. In virtual time, every flush, close and open takes its turn of 35 ms at one processor, a figure chosen to give the rate of the first run. It thus counts commands, and would not notice cheaper ones.

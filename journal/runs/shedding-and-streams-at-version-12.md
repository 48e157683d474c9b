# Shedding, patient writes and standing streams, read and run by somebody else

## What broke

No write was lost or doubled, and no answer was wrong. Three rules harmed programs that had done nothing wrong:

- [Shedding failed HBase's mutators and scans](../bugs/hbase-programs-failed-under-shedding.md).
- [A client with a short timeout got patient ones refused](../bugs/hasty-client-got-patient-ones-refused.md).
- [Slowness followed a shard](../bugs/slowness-followed-a-shard.md), and server after server was emptied.

## The record

An outside program started 19 processes, recorded what clients sent and got back while nodes failed, and held that against the promises. Each scenario had four cores. For the first six the machine's load was up to 180, and builds shared those cores, so their times say little.

| scenario | commit | seed | acknowledged writes | faults | longest outage | `OVERLOADED` | verdict |
|---|---|---|---|---|---|---|---|
| racks | f1f8b236 | 796067228 | 130,298 | 22 | 8.9 s | 0 | held |
| rows-crashes | f1f8b236 | 102531510 | 18,330 | 28 | 7.1 s | 521 | held |
| starved | f1f8b236 | 186203552 | 83,742 | 8 | 51.2 s | 822 | held, but the aim is 30 s |
| gateway | f1f8b236 | 185303727 | 87,133 | 10 | 42.0 s | 0 | held |
| rows-impatient | f1f8b236 | 89368664 | 16,448 | 32 | 9.2 s | 0 | **broken** in 12 rows: see below |
| rows-impatient, with the judge mended | f1f8b236 | 89368664 | 18,148 | 36 | 3.5 s | 0 | held |
| rows-crashes | 4a9239c9 | 212232987 | 18,662 | 31 | 3.3 s | 0 | held |
| rows-storms | 4a9239c9 | 482434375 | 20,337 | 172 | 5.0 s | 0 | held |

The judge allows `OVERLOADED`, and checks that such a write had no effect. The two runs that had it kept no logs, so whether those refusals were deserved is not known. The last two ran on a quieter machine, and so do not show that the fix removed them.
After the power cuts of `starved` and `gateway`, cells expired up to 72 s late, which is within the time for which everything was off.

**The broken run looks like the judge's mistake.** Each of the 12 rows had a batch whose first change its caller had given up on, and whose second had a condition that was not met. The judge takes a read as soon as it fits. Once it had taken the second change so, its order ruled out the first, which had in fact been applied.
It now tries both orders there, and still catches every violation that its own test plants. The old record could not be judged again, so the seed was run anew. [Another tester has confirmed that](promises-at-the-close.md#two-changes-of-the-judges-checked).

## What held, by reading only

- A shed write ends with no effect only if no copy is in flight or in doubt. A ration refuses only first tries.
- A row's changes in a batch wait for each other, so neither shedding nor the second connection can reorder them. Separate futures never had an order.
- HBase's API reads nothing after it has written, so no refusal can follow an applied change.
- A standing stream's failure counts as "never sent" only if it could not connect.
- We expected the backlog for a server that refuses connections to be shed on its return. But the tries that fail carry the count of new requests away, so it is no arrears.

Hot shards were read and not staged. Nothing was run with TLS, or with a real overload of real processes.

## Two checks that had become weaker

**Reads on a starved server must let other threads run within 2 s.** The test had been moved from after a recovery to during one. Its old case is back, and took 2.88 s.
We first blamed the number of slots, and held `ReadConcurrency` down during a recovery. That changed nothing. Each of 48 threads kept the processor for a turn of 50 ms, so the slots now share 200 ms among them. That yields more often on a starved server, and was not timed on real processes.

**A refusal took no time,** and was then allowed 500 ms, with the first four seconds not judged. No time at all is impossible now that the server decides. We measured 581 ms in those seconds, 142 ms later, and 73% in no time. The test now demands 750 ms, 200 ms and two thirds.

# Every four flushes waited for a look at all shards

Id: RV3. Status: fixed, with little slack on busy cores.

Found by: an independent test of recovery at `67bf8071`.

## How it showed

An heir with 15,900 small shards and full memory opened some 50 orphans a second. After 101 s, half were still offline.

## The cause

Only `MaintenanceScheduler`'s look at all shards started flushes, at most four of them. A look took 0.1 s, and a flush far less. The flushes that snapshots, drops and truncations await had the same pace.

## The fix

A look lists all flushes that are due (`FlushQueue`), and one that ends starts the next. The next look replaces the list. A shard that has been flushed since it was looked at is passed over.

That was not enough. The runs below are of the program that found the bug, on a busy machine, and their tails differ by chance.

| with | tails, MB | cores | last shard back |
|---|---|---|---|
| the queue | 18, 18 | 3 | 90 s |
| the queue | 14, 41 | 4 | 64 s |
| also a rest after a dear look, and flushes that leave replays an eighth of the memory | 41, 41 | 4 | half still offline after 107 s |
| also the three changes below | 13, 14; 21, 23; and 14, 13 | 4 | 19, 41 and 17 s |

We had guessed that looks and flushes still set the pace, but the heap was full. Of its 256 MB, the stacks of 10,600 waiting threads took 58, some twenty decoded copies of each manifest about 25, and what `allOf` and `anyOf` had left on slow commands 12.
Now at most 800 orphans have a thread, the commands of one recovery share a manifest, and a wait for commands leaves next to nothing behind. **But when one server of two died with a tail of 41 MB, the last shard took 63 s on three busy cores.** The two changes of the third row were not measured alone, and have no test.

With tails of 41 MB on four cores, `2e3b458a` took 66 s. A later build, whose replays [looked for memory less often while starved](../decisions/cpu-pressure.md), took 93 s. That is one run each, but we took the change back. It then took 83 s, so either noise or another change explains most of the difference.

## Long tails

We profiled the heir at `99824313`, where the last shard took 82 s on four cores of a machine with a load of 150. No change of ours stood out. The heir had to flush over 6,000 shards of 10 KB to make room, and made a steady 100 flushes a second: four at a time, each of which waited 40 ms for storage.
Flushes were a sixth of its samples. Most of the rest was work that goes on for as long as the recovery does, such as looks at all shards. It also read 1,040 MB of log for tails of 82 MB, since each command of 512 opens made its own passes.

- While shards are being recovered, up to 32 flushes of at most 128 KB run at once to free memory. The cost is that a move or close on that heir may wait for one round of them.
- The coordinator divides the opens of orphans only by the size of the call, as it did those that it had planned ahead. So one pass serves them all, and what does not fit is put aside in order of shard.

With both, the same run took 53 s and read 473 MB. They were not timed apart. A flush then costs all nodes together about 9 ms of processor time, which is over half of all work. Only files that several shards share could remove that.

These are all the other runs, on the same cores and with no profiler.

| build | tails, MB | last shard back |
|---|---|---|
| without the two changes | 41, 42 | 88 s |
| `aa20d2d4` | 13, 40 | 29 s |
| `aa20d2d4` | 18, 19 | 32 s |
| `aa20d2d4`, with `--split-ahead-kb=0` to force the longest tails | 46, 46 | 53 s |

## The tests

`UpkeepTest.smallOrphansThatDoNotFitInMemoryAreOpenWithinAMinute` and `PendingCommandsTest.thousandsOfOrphansReachTheirHeirInOneCallAndAreThenAskedAboutInSeveral` fail without the last two changes.

`RecoveryTest.thousandsOfOrphansWaitForTheirLogWithoutAThreadEach` counted 2,382 threads without the fix. The shared manifest and the waits have no test of their own.

`UpkeepTest.flushesThatAreDueDoNotWaitForALookEach` charges looks virtual time. Its first form charged each shard a millisecond, and passed without the fix, since flushes then ended in the middle of a look. It now charges in one lump.

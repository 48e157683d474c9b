# Were the checks weakened? A review of every changed test

When a fault test fails, the system is what must change. If the test was wrong, its replacement must be as strict. The work on overload, clocks,
full disks and failover changed many tests, so an independent review read every change to a test, drill, simulation or planted bug since `8b81dd5`.
It also read, commit by commit, the changes to those that were new. Where a check had become weaker, it put the old one back and ran it.

## A narrower check hid a real bug

The file service's simulation at first emptied or rolled back the disks of a whole rack. After failures, `5fe0f9c` made that one disk, on the ground that two
bad disks among a file's copies are outside the fault model. For old disks that is right. But surviving a lost rack is the system's main job, so we emptied a rack's
disks again. At `3476ee0`, with `fileNodesOf(rack)` as the victims of `EMPTY_DISK`, two of the seeds 0 to 899 failed:

    ./refloat drill simulation --file-service --seed 651 --seeds 1      and also 592
    cannot seal log ...: every copy of segment ... is missing or damaged

Both segments had **two copies, in the same rack**. A writer that made a segment asked three nodes, and settled for two if the third straggled, without looking
at their racks (`CopyMaker`). It did so at `8b81dd5` too. In seed 651 every rack was alive, and the network was losing packets. In seed 592 two of the three racks were
paused, so there was no better place at the time. In both, the log still named that segment more than three seconds after the fault had healed, when repair said that it had nothing left to do.
The loss of that one rack then leaves a log that cannot be fenced. The error is loud, and we did not establish whether either segment held an entry.

Since `317c770` a writer refuses a segment in one rack while it hears from another, and the simulation empties a rack again. A segment that is made while only one rack
answers could still lie wholly in it, [until later](storage-two-racks.md). With the fix, seed 986 found a log "created after it had been fenced". That was the workload's fault: a trace showed its auditor deleting the log
just before the late creation. The log is now handed to the auditor after that check, which is otherwise the same.

## A wrong answer, found on the way

    ./refloat drill simulation --only wide --seed 84 --seeds 1      at a2e88c3: GONE_FOR_GOOD

A family keeps one version, and its limit on age is being lifted. Meanwhile a put with an old timestamp goes beneath a newer version, which hides it. The newer one then expires under the
former limit, and the hidden one appears. It was [fixed](raising-limits.md) in `9515bbb`, and the seed passes.

## Put back

| what had been loosened | now | evidence |
|---|---|---|
| The wide run's smallest heap went from 32 to 48 to 56 MB, each time after a failure. | 32 MB | The limit that refused its changes has gone. Seeds 1 to 150 pass. |
| `SchedulingTest` read a value of 1.5 MB rather than 2 MB, for the same limit. | 2 MB | It passes. |
| A hostile client held its calls for half of the attack's length rather than 5 s. That was 0.5 s in the tests, and 2.5 s in the command that had failed. | at least 5 s | `drill hostile` passes with `--each 0s --attackers 12` in 47 s, and with `--each 5s`. The latter evicted one server, which the drill reports but does not count as a violation. |
| The file service's waits were judged from 4 or 6 s after an outage, rather than 5 s. | 4 or 5 s | 600 seeds showed no wait over its limit with 5 s. |
| The test that a newly opened shard holds up no other went with its mechanism. Only writes had a replacement. | gets have one too | `SchedulingTest` |
| No drill caught the planted bug `timestamp-forgotten` any more. | a new fault, `ClocksSetBack` | See [planted bugs](planted-bugs.md). |

## Weaker, and left so

- **Fences are not timed under a fault that begins before repair has dealt with a restart.** The promises already say that such a fence may have to wait. The excuse is wider
  than its reason, since it holds for any kind of fault, but it leaves out only 4% of the fences. Without it 600 seeds had no slow fence, so it is seldom needed.
- **`ClusterClockTest` gives the majority 3 s rather than 1 s** to outvote a machine that started first with its clock ahead. The system was changed to wait, because late reports look like slow clocks.
- **`InheritanceTest` allows an heir to read one stretch of the log itself**, where it allowed none, and slows the heir's reads with the splitters'. An heir now times a stretch to learn
  whether it would be quicker. The test gained stalls of 40 s, and the case in which the heir must not wait.
- **`ReadBacklogTest` allows 5.1 s rather than 2.3 s**, but now every get must be answered, where some had to be refused. `SchedulingTest` holds gets to their deadlines.
- **`ReadScopeTest` shows a read being stopped in one case rather than three**, since any read may now have 32 MB. All three still show that it is charged.

## Changed, and as strict

| change | why it is no weaker |
|---|---|
| `drill fleet` makes empty logs for its stand-ins. | A fence used to make them. A missing log is now an error, which `LostLogTest` checks. |
| `RoomTest` has other thresholds. | The reserve grew and there are more levels. Every old case has its counterpart. |
| Drills excuse `STORAGE_FULL`. | Only on the table and record of the full-disk phase, which comes last. Its drop had no time limit, and now has one. |
| `Stage` asks again when its own call is lost. | Only for two status codes, within its usual two minutes. The recorded load does not pass through it. |
| Drills no longer make a lopsided table again. | That hid a fault in placement, which was fixed. |
| `SimulatedRun` is in steps, and draws more of its timeouts. Chaos has a model table, and `ModelTest` alters limits. | No step or assertion has gone. Each seed has another schedule, so the planted bugs were run again. |
| Every sixth seed has a map in pages. | The choice does not depend on how a seed fares. |
| Writers are paused while an old disk returns. | That made the simulation catch a planted bug which it had missed. |
| `ScannerTest` expects a wide row whole, not an error. | That is the new promise. A row that keeps changing must still end in an error. |
| `drill failover` after its first runs | Each change made it harder: files before the fault, a late death, fewer excused evictions. The limit of 10 s and the default hold of 20 s are the same. |
| `drill overload` after its first runs | Its targets are the same. The quiet table has its own process, so that it does not share the flooding client's pauses. A run with `--capacity` is only as good as the number given. |
| `SmallReadTest`, `HasteTest`, and cases of `WriteTest`, `LinkTest`, `BlockCacheTest` and the coordinator's `RecoveryTest` are gone. | They live on in `ReadScopeTest`, `PeerHealthTest`, `SchedulingTest`, `LinkTest` and `SlowServersTest`. In the last, one limit fell from 30 s to 5 s. |
| Three planted bugs were planted afresh. | They are the same bugs, and are caught. |

## Do the tests of the seven known losses fail on the old code?

We copied each to `8b81dd5`, changed only what did not compile there, and ran it.

| the loss | test | at `8b81dd5` |
|---|---|---|
| A clock that jumps erases writes. | `WrongClockTest.clocksThatAllJumpForAWhileEraseNothing` | The row has gone. |
| Raising a limit brings old values back. | `VersionsTest.raisingALimitBringsNothingBackAndAppliesFromThenOn` | The overwritten value is back. |
| Large scans kill servers. | `FloodTest.scansOfManyLargeVersions` | It fails, but **for another reason**: the old server, with 512 MB, refuses the value. With values of 5 MB all four floods pass there. With a heap of 1 GB the scans get no answer in 70 s, so the workload does bite. `FloodTest.scansOfRowsThatAreLargeThoughNoValueIs` was added for this. It has six versions of 5 MB, which the old server takes, and the scans then kill it. |
| A log kills its heirs. | `ReplayMemoryTest.aReplayFitsInAHeapOfFiveTimesItsMemory` | Both shapes run out of memory. |
| Full disks stop everything. | `FullStorageTest`, `FullDisksTest` | **Not run**: they need a storage that reports its space, and a refusal that did not exist. The planted bug `writes-into-the-reserve` stands in: with it two cases of `FullStorageTest` fail, because writes are taken until the reserve is used up. |
| A stranger joins, or a lost log passes for an empty one. | `StrangersTest.aServerOnAnotherClustersStorageCannotJoin`, `LostLogTest` | The stranger joins, and the read gives no error. The case of a lost end could not be carried over. |
| Wide rows | `CutRowTest`, its first three cases | A tombstone cuts the row, a family is skipped, and the pieces are of two instants. `StoreCommandsTest.aWideRowThatChangesWhileItIsPrintedIsOfOneInstant` runs `refloat get` itself, which there prints one cell of each change and exits 0. |

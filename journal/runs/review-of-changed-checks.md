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
answers could still lie wholly in it, [until later](../decisions/storage-two-racks.md). With the fix, seed 986 found a log "created after it had been fenced". That was the workload's fault: a trace showed its auditor deleting the log
just before the late creation. The log is now handed to the auditor after that check, which is otherwise the same.

## A wrong answer, found on the way

    ./refloat drill simulation --only wide --seed 84 --seeds 1      at a2e88c3: GONE_FOR_GOOD

A family keeps one version, and its limit on age is being lifted. Meanwhile a put with an old timestamp goes beneath a newer version, which hides it. The newer one then expires under the
former limit, and the hidden one appears. It was [fixed](../decisions/raising-limits.md) in `9515bbb`, and the seed passes.

## Put back

| what had been loosened | now | evidence |
|---|---|---|
| The wide run's smallest heap went from 32 to 48 to 56 MB, each time after a failure. | 32 MB | The limit that refused its changes has gone. Seeds 1 to 150 pass. |
| `SchedulingTest` read a value of 1.5 MB rather than 2 MB, for the same limit. | 2 MB | It passes. |
| A hostile client held its calls for half of the attack's length rather than 5 s. That was 0.5 s in the tests, and 2.5 s in the command that had failed. | at least 5 s | `drill hostile` passes with `--each 0s --attackers 12` in 47 s, and with `--each 5s`. The latter evicted one server, which the drill reports but does not count as a violation. |
| The file service's waits were judged from 4 or 6 s after an outage, rather than 5 s. | 4 or 5 s | 600 seeds showed no wait over its limit with 5 s. |
| The test that a newly opened shard holds up no other went with its mechanism. Only writes had a replacement. | gets have one too | `SchedulingTest` |
| No drill caught the planted bug `timestamp-forgotten` any more. | a new fault, `ClocksSetBack` | See [planted bugs](../decisions/planted-bugs.md). |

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
| `DiskSpaceTest` has other thresholds. | The reserve grew and there are more levels. Every old case has its counterpart. |
| Drills excuse `STORAGE_FULL`. | Only on the table and record of the full-disk phase, which comes last. Its drop had no time limit, and now has one. |
| `Stage` asks again when its own call is lost. | Only for two status codes, within its usual two minutes. The recorded load does not pass through it. |
| Drills no longer make a lopsided table again. | That hid a fault in placement, which was fixed. |
| `SimulatedRun` is in steps, and draws more of its timeouts. Chaos has a model table, and `ModelTest` alters limits. | No step or assertion has gone. Each seed has another schedule, so the planted bugs were run again. |
| Every sixth seed has a map in pages. | The choice does not depend on how a seed fares. |
| Writers are paused while an old disk returns. | That made the simulation catch a planted bug which it had missed. |
| `ScannerTest` expects a wide row whole, not an error. | That is the new promise. A row that keeps changing must still end in an error. |
| `drill failover` after its first runs | Each change made it harder: files before the fault, a late death, fewer excused evictions. The limit of 10 s and the default hold of 20 s are the same. |
| `drill overload` after its first runs | Its targets are the same. The quiet table has its own process, so that it does not share the flooding client's pauses. A run with `--capacity` is only as good as the number given. |
| `SmallReadTest`, `HasteTest`, and cases of `WriteTest`, `ServerBatcherTest`, `BlockCacheTest` and the coordinator's `RecoveryTest` are gone. | They live on in `ReadScopeTest`, `PeerHealthTest`, `SchedulingTest`, `ServerBatcherTest` and `SlowServersTest`. In the last, one limit fell from 30 s to 5 s. |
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

## A second review, after the balancer, repair and the cold start

Another independent review read every change to an existing test, drill, checker or planted bug from `39ee70d` to `d8cf727`, and the later edits of most tests that were new in that time.
It also read what the first review had left: four patches, eight files of the drills, and one change to `CutRowTest`.

### Put back

| what had been loosened | now | evidence |
|---|---|---|
| Every JVM may take 4 GB outside its heap, where it could take as much as its heap. That was [the cure](../decisions/requests-before-parsing.md) for failures of `drill hostile`, and it is a shipped setting. But no drill could then notice buffers that pile up. | `FloodTest` and `drill chaos` have their old limits. `drill hostile` has the 500 MB that operators are told to leave, where it had 256. | `FloodTest` and two minutes of chaos pass. So do three runs of all attacks, and six of `large-writes,mixed-extremes` for 20 s each. Three more of those passed with 256 MB, though one evicted a server. Its author saw three failures in about ten runs with 256 MB, so we did not go back to that. The drill has [since gone back](../decisions/requests-before-parsing.md). |
| The fuzzers' kept inputs were of the old formats. A sorted file's inputs must have their blocks where the seed has them, and no longer did. | Twelve samples are renewed. | The campaign on `sorted-file` found the bug below. The other eleven found nothing in a minute each. |
| `RequestScreenFuzz` no longer gave the screen an input that could not be measured, which is most malformed ones. | It gets all. | No finding. |
| `BalancingTest` kept 20 copysets for each node when the shipped number became 10. | It runs with both. | Both pass. Only the expected size of the table differs. |
| `NewOwnerTest` gave a backlog 1 s to end rather than 200 ms. | 200 ms | It passes. |

`./dev fuzz sorted-file` found, in under a minute, a file of 443 bytes that made a read allocate 32 MB. The length of a value that lies in chunks was believed, up to 32 MB, before its chunks were counted.
It took a damaged block with a right checksum, and the read still ended in an error. Since `e5d34b0` the length is first compared with the cell's list of chunks, and the tests replay that file.

### Two checks that were wrong

**`QuarantineTest.everyEmptyServerGetsATurn`** restarted three servers, and wanted three different ones among the next four heirs. It assumed that those three were then empty, but they are usually given sound shards as they return.
It failed for 77 of the seeds 1 to 100, and in each of those only one or two servers were empty at the end. So it had passed by luck, and any change to the schedule could fail it.
The new test keeps the three away until the fourth has every sound shard. It then wants each of them exactly once in three tries, which is stricter. It passes for all 100 seeds.
With the rule that the oldest empty server goes first taken out of `Quarantine`, it fails for all 100. The tests run five seeds.

**The list of the cluster's own operations** was not read during a load's last scan. All splits of that time then overlapped the last look at the table, and in a run on separate machines the search for their order gave up.
That counts as a failure, so nothing was hidden. The list is now read once more before the look, which only narrows the times that the order must agree with. We did not repeat that run.

### Weaker, and left so

- **`drill chaos` got an eager balancer, failed with it on two cores, and then lost it again.** Its load is now that of `39ee70d`, with the shipped balancer beside it, so it is no weaker than it was then. The eager drill lives on as `--eager-balancer`, with the same limits.
  But taking a load away cures nothing: [that drill has failed on two cores](../decisions/starved-restart.md#the-long-runs), and this review saw no run that shows otherwise.
- **The simulation now mends the clocks** when the cluster says that the time is in doubt and no majority of them agrees. That followed [a failed seed](../decisions/cluster-time.md), in which every clock was wrong in its own way and every node had restarted.
  The old test wanted both service and exact expiry there, which no store can give, so no replacement could be quite as strict. This one is narrow. The drill counts the majority itself, so a cluster that doubts without cause still fails,
  and the limit of 60 s and every check of answers are the same. But it records a smaller promise, not a cure: tables with a limit on age then stay offline until somebody acts.
- **The simulated months leave more classes out of their count of objects** than at first, each after a failure: remembered recoveries, two kinds of id, and immutable lists. A run of 560 days passed with the lists counted, and the size of the heap is still checked.
  A slow leak of those classes alone would be missed.
- **`UpkeepTest` gives old edits 13 s rather than 12 s**, since flushes are now spread on purpose. It also checks that they are.
- **`NewOwnerTest` gives an unanswered backlog 18 s rather than 3 s** to widen its window, which now doubles every 5 s by design.
- **The gateway's `HostileCallerTest` lets a costly read end as unavailable**, and not only as too late. With the first answer it does not show that the read is stopped at its deadline.
- **`FloodTest`'s new rows fell from 60 MB to 30 MB**, with twice the scans, since no read may take 60 MB on that heap. Its heap was halved for a while, and is again what it was at `39ee70d`.
- **A move that the load asked for is not checked** if the cluster's own move, split or merge may have touched that shard before the next look. The excuse covers only that shard and that time.

### Changed, and as strict

| change | why it is no weaker |
|---|---|
| `OperationCheck` takes the cluster's own operations. | Each must end, and each split or merge that completed must be seen. The limit on the search is the same, and reaching it is still a failure. Their splits make the check of outages finer. |
| The first look at a table is taken before the faults. | That followed a seed for which the search gave up. It leaves the checker fewer unknowns, and no fault has gone. |
| `drill fleet`, `drill coordinator-restart`, `GarbageTest` and the fill of `drill rack-loss` switch the balancer off. | They were written when there was none. The racks of `fleet` and `rack-loss` are lost with it on. |
| The simulation has a hasty balancer, and waits for a moment of rest before it looks for leftovers. | It must have come to rest within the old limit first. The file service's seeds gained two rounds of faults and an audit of copies. |
| `ExcessTest` and `ReadScopeTest` no longer expect a large value to be refused or charged to its neighbour. | They now want it served, on a quarter of the heap or within a small budget. A read that could never fit is still stopped. |
| The hostile drill's victim no longer shrinks a value that is refused. | It must now take 10 MB. There is one more attack. |
| Chaos through a gateway sends a call again if a full gateway says that it has not begun it. | That followed [a failure](../decisions/gateway-bounds.md#a-full-gateway-in-a-long-outage), and came with a change to the gateway. The call keeps its first deadline, every other error counts as before, and a refused call that did take effect would show as one write too many. No unit test makes a gateway give that answer. |
| `SealChoiceTest` passes in the rule for enough copies. | Its cases are the same, and `LastRackTest` tests the real rule. |
| Scripted coordinators ignore a file's locator when it is removed. | The path, range and size must still match. |
| `RepairOrderTest` no longer counts the copies made until no file has only one. | It checks their order on each node instead. |
| `OperationsTest` no longer expects the last family's drop to be refused. | That is now allowed. The upper limit took its place. |
| Local nodes on a starved machine get the serial collector, and other options of the JVM changed. | Every local cluster gets these, and not only drills. No heap grew, and running out of one still ends the process. |
| `StreamGuardTest`, the other fuzz targets and the remaining tests | They gained cases, or follow a changed signature. |
| `CutRowTest`, in `53ba554` | A row that is read as of one instant must now report the change of schema. The old assertion stays for a read in pieces. |
| `DrillRun`, `DrillSubcommand`, `MeasuringSubcommand`, `SimulationCommand`, `StorageDrillCommand`, `BenchCommand`, `ProcedureBench` and `StorageBench`, before `39ee70d` | They gained options whose defaults do all that was done before. An `Error`, or a cluster that cannot be removed, is now a violation. |
| Eight patches were planted afresh or given another check, and one is new. | Each is the same bug. `no-fence` now fences a log that holds no wanted edits, which only makes it harder to catch. |

### The planted bugs

All 34 were run at `b9ef886`, each with its own check, and all were caught. We read what each catch said. Without a bug, the simulation's seeds 1 to 300 and `drill storage --shape small --seed 1` passed there.

| first seed that failed | bugs |
|---|---|
| 1 | `ack-before-append`, `no-fence`, `raised-limits-bring-back`, `retries-forgotten-in-files`, `retries-forgotten-in-replay`, `shared-file-collected`, `takeover-without-fence`, `tombstone-cuts-row`, `trim-before-record` |
| 2 | `lease-from-the-answer`, `lock-not-restored`, `retry-renumbered`, `writes-into-the-reserve` |
| 3 to 8 | `tail-noted-after-seal`, `timestamp-forgotten`, `pieces-skip-a-family`, `wide-row-torn`, `manifest-before-record`, `merge-loses-bequests`, `replies-before-durable`, `silence-is-a-close`, `time-by-wall-clock`, `expiry-by-wall-clock`, `effects-before-durable` |
| 15, 22 | `children-lose-bequests`, `manifest-of-the-dead` |
| 59, 73, 222 | `no-read-lease`, `heir-does-not-wait`, `split-does-not-wait` |
| 0, of the file service | `copy-listed-before-fetch`, `old-file-disk-trusted` |
| in real processes | `seal-leaves-the-token` in 21 s, `old-catalog-disk-trusted` in 155 s, `ack-before-sync` in 511 s |

The eight changed or new patches that a simulation checks were caught again at `4f99bc0`, with this review's changes.

Three bugs of leases are rare catches, and `split-does-not-wait` came at seed 222 of 300. Another schedule may miss it, so those need a fault that is aimed better.

# Changed checks and the catalog's accounting, read at version 12

By a tester who wrote neither.

## The catalog

We read repair by placements, the digests, the batches and the shared recall. We looked for a missing copy that is never noticed, a live copy that is deleted, and a seal that is too short.
The new code had none. The one find, [a lost question to a keeper](../bugs/a-lost-question-to-a-keeper.md), is older.

| tried | result | a planted mistake that it catches |
|---|---|---|
| `DigestsTest`: in one slice, a missing copy beside a stray or garbage of the same size, while files are committed and deleted and the leader restarts. At versions 10 and 12 | All were made again, and the others deleted | A digest of lengths alone |
| The same, with one copy a byte short and another a byte long | Mended | The same |
| `RestlessFleetTest`: nodes, racks and files come and go, and the count of missing copies is compared with a pass over all files at every step | Equal, and every file that has a live copy ends on three racks | A placement is not fed again when its queue has room |
| 107 seeds of the file service before the fix, and 62 after, of which 27 and 22 during an upgrade | Passed | |

The first form of `RestlessFleetTest` passed 120 seeds, and also passed with that mistake, since each change of the fleet feeds every placement anew. It now ends with a rack's loss that nothing follows.

Only read, not staged: a leader that is deposed with parts of batches waiting (the seeds do that by chance), the turns for snapshots, and a node of the last release, which ignores digests. No test asserts that a sound disk is spared the whole listing.

## Changed checks

| check | verdict |
|---|---|
| `MaskedWaits` | The old limit was wrong in one state, and its easing was too wide. [It is replaced](../bugs/a-lost-question-to-a-keeper.md#the-limit-of-3-s), which nobody else has read |
| `RepairOrderTest`, `StoreDrillsTest`, `RandomCommands`, `ModelFleet` | As strict. `ModelFleet` no longer runs repair without batches, which the simulated scenarios do at version 10 |
| `BeatTest` | As strict for the new design. That a large call does not wait is now the client's choice, and `ServerBatcherTest` checks it |
| `FanInTest` | **Looser by the second**: three times the calls and appends, since the beat is a third as long. The same by the beat, which is what the manual states |
| `WideRunTest` | It counts patient writes, where it counted those that had waited. That shows that the path runs, and no longer that one waited, which `BeatTest` does |
| `FileNodeTest`'s two cases | The first went with its call, and the second has an equal in `AppendLaneTest` |
| `LoopConnectionsTest` | It went with its class. No test of lanes has its case of a peer that restarts |
| `RequestSchedulerTest.onAStarvedServer...` | **Weaker.** We ran the old case, and it failed with 2.88 s against 2. `4a9239c9` has since restored it and mended the product |
| `OverloadTest` | **Weaker.** It judged no wait in its first 4 s. We measured 0.58 s there, and 0.14 s later, where it allowed 0.5. Since `4a9239c9` it allows 0.75 and 0.2 s. That is still looser than the client's own guess, which refused with no wait |
| `LingerTest`, `ServerBatcherTest`, `CallStreamsTest`, `CallFramesTest`, `ScannerTest`, `WriteTest`, `QuarantineTest`, `AbandonDamagedLogTest` | As strict, by their diffs |
| `MonthsSimulation`'s census (`70491edc`) | The old check was wrong, since it depended on what the JVM had run before. Slightly looser: a leak of method handles now shows only in the heap's bytes or in its holders |
| `SameAnswersAsHBaseTest`'s standing clock (`4372b458`) | The old check was wrong, since HBase's answer was by chance. As strict, with 300 tries in place of 100. It compares with one of HBase's two answers, and a case still shows both |
| `OutsideFaultTest` (`8fee784b`) | The old check was wrong, since `own_clock` describes each member's own process. All else must still be equal |
| `1cfbe20b`'s `FenceFaultsTest` | The old test was wrong: it demanded a seal from one copy that may be old. The new one is stricter on that, and `BadSectorsTest` has the end of the wait |
| `RealThreadsTest`'s loop (`aa41ca26`) | As strict for the client: waking by itself runs only tasks that were queued, so it hides none that the client forgot. It says nothing of Netty's loop, and nor did the old one |
| `LostLogTest` | Two expected failures now assert the opposite, the stated bound. That is no fix, and is not called one |
| `SalvagedCellsTest`, `DrillSubcommandTest` | As strict |
| `StoreCommandsTest`'s exports | As strict. It leaves out eight hex digits, which `thePartsOfTwoExportsDoNotPassForOne` covers |
| The excuses of `NamedFileWatch` and `LoggedBugs` | Narrow: a path that the run itself has taken away, and one error that names it |

**Changes that no note listed.** `GarbageTest.aSteadyStream...` gained sweeps with the same limits, and its old form still passes. `ModelTest` draws a sweep in place of some flushes. `ClusterScenario` now stores every snapshot in manifests.
`ArchitectureTest` exempts `GrpcPort` and `WatchedFuture`. We found no other eased limit, seed or workload in the diff of the tests from `4aec7cd4` to `79fbb69e`.

**Still not read:** the cases that were removed with versions below 10 or with Google's adapter, and the fuzzers' seeds.

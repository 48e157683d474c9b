# The promises, checked again after the work on losses

A checker who wrote none of the code ran [the independent check](promise-check-last-round.md), unchanged, against [the frozen list of 58 promises](promises-at-0c425d1a.md).
It also listed what the documents promise now beyond that list, and read the tests and drills that had changed.

## The runs

Each run has a process for each of 19 nodes or more, and about 1,200 requests a second. Every seed was drawn at random, and none was run twice. These are all the runs.
**The machine was shared.** Each run had three cores of its own, while other builds and clusters kept the load average at 68 to 174 on 32 cores as the runs began.

| scenario | seed | acknowledged writes | unknown | operations | faults | longest outage | verdict | commit |
|---|---|---|---|---|---|---|---|---|
| racks | 831927626 | 112,520 | 2,447 | 118 | 21 | 30.9 s | all held | `b461c1f1` |
| power | 722816021 | 96,823 | 1,974 | 107 | 5 | 42.8 s | all held; LATE EXPIRY: 3248 reads, by at most 75.0 s | `b461c1f1` |
| storms | 800868462 | 95,531 | 4,293 | 114 | 108 | 20.0 s | all held | `b461c1f1` |
| gateway | 778386479 | 74,882 | 9,173 | 85 | 11 | 50.2 s | all held; LATE EXPIRY: 2821 reads, by at most 59.6 s | `b461c1f1` |
| disks | 30780386 | 121,052 | 2,289 | 232 | 19 | 40.6 s | all held; LATE EXPIRY: 3108 reads, by at most 22.9 s | `8a9f54e8` |
| mixed | 142644256 | 111,947 | 2,309 | 158 | 19 | 34.7 s | all held; LATE EXPIRY: 1368 reads, by at most 22.6 s | `8a9f54e8` |
| one-host | 595431121 | 142,662 | 2,186 | 300 | 11 | 32.0 s | all held; LATE EXPIRY: 2613 reads, by at most 30.5 s | `83746017`* |
| clocks | 649804408 | 104,632 | 3,273 | 138 | 29 | 35.5 s | all held; LATE EXPIRY: 365 reads, by at most 15.7 s | `83746017`* |
| few-clocks | 243993901 | 113,967 | 1,220 | 316 | 5 | 46.9 s | all held; LATE EXPIRY: 3441 reads, by at most 41.8 s | `83746017`* |
| racks | 812403105 | 110,516 | 2,901 | 168 | 27 | 35.9 s | all held | `aab32420` |

\* Before its last rebase. The product's code differed only in the command line and two lines of `Quarantine`.

**All ten held.** Late expiry stayed within the time for which the cluster had been off, which the check allows.
`b461c1f1` has horizons, and `8a9f54e8` adds the cluster version and S20's fix. Only the last four runs have [anchored clocks](../decisions/anchored-clocks.md), and none has a fix made after `aab32420`.
`partitions`, `pairs`, `big`, `full`, `heirs`, `starved` and the self-test were not run.

**Outages were longer than at `0c425d1a`, and we do not know why.** In `storms` the longest was 20.0 s, where four earlier runs had 4.1 to 5.6 s. In `gateway` it was 50.2 s, where two had 32 s, and the limit is 65 s.
Most of the longest follow a power cut, when all JVMs start on three cores. The earlier runs had as many cores, on another day. No old build ran beside these, so the cause may be the machine or the code.

## What is promised now beyond the list

The record of the runs above checks only the rows that say so. For the others, the checker found the tests by reading, and did not run them.

| promise | covered by | not covered |
|---|---|---|
| Whatever `eca08f7b` stored opens whole, also after a crash | `StoredClusterTest` | Real data on HDFS, where only the mark is tested |
| `eca08f7b` then refuses the data, and its Java client keeps working | `FolderFormatTest`, `VersionGuardTest` | No test runs that build or its client |
| An upgrade goes rack by rack, fails no request, and can be undone until it is finalized | `drill rolling-restart --new-build`, `UpgradeTest` | **CI does not run that option**, and no real build has a second version yet |
| Finalizing outlives crashes, and builds that do not fit stay out | `CrashAtEveryRecordTest`, `SimulatedRun`, `UpgradeTest` | |
| A request with an unknown option is refused | `UnknownFieldsTest` | |
| The export from `0c425d1a` keeps every version | | **No test** |
| A cell that was found expired never comes back, whatever any clock does | The record, for wall clocks; `HorizonsTest`, `AnyClocksRun`, `ModelTest` | |
| One monotonic clock that runs fast is outvoted | `RunningTimeTest`, `AnchoredClocksTest` | Real processes. C48 still breaks it |
| Slow disks and slow links do not stop tables with a limit on age | `RunningTimeTest`, `SlowLinkTest` | |
| Writes go on with no coordinator for as long as there is room | `NoCoordinatorTest`, `UpkeepTest` | The record has no coordinator for only 12 s |
| Several old disks are refused, but for a log's last second, and a whole copy mends the log | `OldDisksTest`, `StoreOnOldDisksTest`, `HdfsRestartTest` | That the second holds under load |
| The catalog grows and shrinks while it serves | `ResizeTest` | **A crash in mid-change**, and the commands themselves |
| The usual catalog bears a lost rack and a restart, and its leader outlasts a pause of all | `FewRacksTest`, `LocalClusterTest`, `PausedCatalogTest` | The record always has five members |
| A server whose link loses large packets is evicted | `FailureDetectionTest`, `LargePacketsTest` | A real link |
| A shard that crashes its servers takes at most 13 | `QuarantineTest` | |
| Brief stalls evict nobody | `drill false-alarms` | CI runs one of its cases |
| Shards on silent servers count as offline, and a takeover forgets no outage | `InspectionTest`, `ConsoleInBrowserTest` | |
| Alerts bear a coordinator's restarts | `deploy/alerts-test.yml` | **CI does not run it** |
| Slow syncs do not switch off balancing, and a busy shard is split | `BalancerTest`, `SplitKeyTest` | |
| A reverse scan is as right as a forward one | `ModelTest`, `ReverseScanTest`, the drills' model | The record scans only forward |
| Scans, batches and imports never go on in a namesake | Both `NamesakeTest`s, `PinnedWorkTest` | |
| A table keeps its granularity | `MillisecondTableTest`, `MicrosecondTableTest` | Rounded puts are not in the shard's model |
| An alteration that deletes cells needs `--yes` | `StoreCommandsTest` | |
| Typed files are read like clean ones, or refused by line. Any bytes survive export and import | `StoreCommandsTest`, `NodeOptionsTest`, `TypedCredentialsTest`, `Utf8TextTest` | |
| A blocking call in a callback throws | `CallbackTest` | U9 is open for other ways to wait |
| An address with an id reaches no other cluster | `StrangersTest`, `MachineCommandsTest` | |
| Through a gateway no write begins after its caller's deadline | `HeldUpAttemptTest`, `HeldUpWriteTest` | K18 still breaks it. The record has no retries by Bigtable's clients |
| The gateway refuses the scans that `bigtable-hbase` garbles. Long batches end, and scans show progress | `ForeignClientsTest`, `LongCallsTest` | `timestamp_origin` is tested only with a field that the test builds |
| On HDFS nothing is served without the superuser, under a quota, or with no way to fence | `StartupCheckTest` | |

## Changed checks

These verdicts come from reading, from `178e5dba` to `aab32420`. They cover the new rows of [the table](../changed-checks.md). **No test's numeric limit was loosened, and no fixed seed was replaced.**
No planted bug was run. They all still applied at `b461c1f1`.

### Weaker

| check | verdict |
|---|---|
| K34, `OldDisksTest` | The old case, with no delay, now asserts the loss. Frozen promise 44 has no exception for a last second, so it stays narrowed. "No design passes" says too much: the page itself names one, with more copies, and rejects it for its cost. The new cases are good |
| K38, `TwoRacksTest` | Rightly replaced: the old test read from a rack that never had the file. The new one makes sure that the loss is not silent |
| K18, `AbandonedAttemptTest` | It now asserts the late write. That is fair for an attempt with no deadline, but K18 had also been called fixed. Another tester has since reopened it, with a marked test |
| G12, `GranularityTestCase` | It asserts that the append is replaced. That rests on Bigtable's documents, and was not tried against the service. Its page says "fixed", which is true only of the put that showed twice |
| K39, `StrangersTest` | The same assertion on an easier case. The same case with plain addresses, which existing programs use, still fails and has no test |
| F60, `FileServiceRunTest` | **The mark went with no cure.** The seed has another schedule, so an open bug has no test that shows it. Its page says so |
| C91, `AnchoredClocksTest` | The old marked test passes. The new mark is on a case that **the old code got right**: late timestamps, taken in exchange for C45's early expiry |
| `MonthsSimulation`'s count of objects | **Not accepted.** The test failed, and the class that grew was exempted. `39c0b0da` has since restored the check, and changed the coordinator |
| `drill rack-loss`'s probe | As strict about answers and the 60 s, and stricter about expiry. But **its blackout cannot be compared with earlier figures**: the probe no longer queues behind the load. Quote `longest_wait_s` beside it |
| The drills' check of expiry, with `--cluster` | It measures the cluster's own lateness, and allows up to twice that. So it cannot find a cluster that was late from the start. It replaces no older check |

### As strict, or stricter

| check | remark |
|---|---|
| `RunningTimeTest`, `SlowLinkTest`, `AgeingRow`, `StoppedClocksRun` | Stricter. The cured tests keep their bodies, and an excuse is gone |
| `ClusterClockTest`, `ServerClockTest`, `SchemasTest` | The same limits and outcomes. But the rig now does part of the coordinator's polling itself, and two cases lost the server on the coordinator's machine. The whole-cluster tests carry the weight |
| `LargePacketsTest` | The fault is wider, which is also what lets the cluster see it. It is fair for a server's link. A loss only between clients and that server has no test now |
| Both cases of `QuarantineTest`; `TableAdminTest`, `QueuedAlterations`, `ClusterIdOptionTest`, `PeerPathsTest` | As strict |
| U8's filters, `MutationsTest`'s timestamps, G11, the two batches | They follow a documented change. Every moved case was found again. A put at 2000 lies on the edge of the deleted range, which is harder than 2500 |
| E19, `TestLog.crash` | As strict. Erasing the record keeps the old faults as hard as they were |
| `HostedShard`, `ModelTest` | As strict. `HorizonsTest` has the horizon that is still in flight |
| `UpkeepTest`'s log that is too long | As strict: the same limits, under the fault that it now takes |
| `--with-coordinator` | Easier by itself. With `--with-leaders`, CI has both cases every time |
| The tests that ask for five catalog members | The same clusters as before |
| The tests of formats; `SimulatedRun` | As strict. The simulation has the same 60 seeds, and more to survive |
| The planted `expiry-by-wall-clock` and `time-by-wall-clock` | The same kinds of bug. The second now spoils only timestamps |

### Changes that the table did not list

| change | verdict |
|---|---|
| `rack-loss` rehearses its probe five times on the **survivors** too. It used to warm "nothing that the recovery uses" | It can only shorten the blackout, and `--shared-probe` does not switch it off. So `--max-age 0 --shared-probe` does not quite measure as before, though the changelog says so |
| Every local `rack-loss` moves the catalog's leader out of the rack, not only `--with-coordinator` | Easier, where the rack has a member |
| On an outside cluster the probe leaves after 100 ms of silence, where it was 500 ms | Sound, but one more change to the figure |
| A server that carries the backlog gets a heap of at least 256 MB | It touches only the smallest logs |
| The tests of HBase's API, the one with a lost rack included, went from `bigtable-hbase` 2.2.0 to 2.15.6 | 2.2.0 keeps two tests. It passes G10's because its scans are refused, so promise 51, "work unchanged", no longer holds for it. The changelog has the step |
| The marks of G10, G23, G24 and S20 are gone, and so is `UnsupportedTest`'s reversed scan | Cured. The bodies are the same or stricter |
| `scripts/test-release.sh` asks for five catalog members. CI has suites in place of lanes | By their patterns, the suites leave out no test |
| `@KnownBug` names its failure | Stricter |
| Six more planted bugs were remade | The same bugs |

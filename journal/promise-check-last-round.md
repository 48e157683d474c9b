# The independent check of the promises, in the last round

It was done by a reviewer who wrote none of the product's code and none of the fixes.
[promises-at-0c425d1a.md](promises-at-0c425d1a.md) is the list of what was promised when the round began. It is saved unchanged, and the numbers below are its numbers.
The `check` that it mentions is the hunt's own program, which is not part of this project, so its link to a README leads elsewhere here.
That program runs 19 nodes in five racks as processes, sends about 1,200 requests a second through 170 s of faults, records all that clients send and get back, and holds the record against the list.
It uses none of the project's checkers. The kinds of request and fault that it lacks are now [in chaos](chaos-extras.md).

## What the list misses

The brief and the documents at `0c425d1a` also promise these. They count as promises, though the list stays as it is.

| | promise | where | checked by |
|---|---|---|---|
| a | One table's backlog holds up no other table, and a put does not wait behind another row's increment | promises.md | `SchedulingTest`; chaos with `--extras large-values,conditions` |
| b | A row is readable whatever tombstones it has | promises.md | the model in chaos |
| c | Messages may also be reordered or doubled. The list's faults have only lost and late ones | promises.md | the simulation, and nothing with real processes |
| d | No answer depends on a limit on time. One that is too short costs only failovers | promises.md, deploying.md | the simulation |
| e | A follower's map is a true one, and a whole map is no older than the request for it | promises.md | `MapTest`, `drill fleet` |
| f | Nobody is evicted for what ails most servers, or the coordinator | promises.md | `FailureDetectionTest` |
| g | A burst of operations makes no write wait over 1 s, and gets nobody evicted | promises.md | `drill split-burst` |
| h | Memory and log are bounded, and an idle shard does not pin the log. Dead cells are shed within 30 days | design.md | `UpkeepTest`, the simulated months |
| i | `lost abandon` gives up only what is lost at that moment, and one good copy that returns is enough | operations.md | `AbandonLostTest` |
| j | Repair takes files with one copy first, moving a copy never leaves fewer, and disks become even again | promises.md | `RepairOrderTest`, `CopyAudit`, `BalancingTest` |
| k | A token names its operation for a day, or until 100,000 more have ended | promises.md | for minutes only, by `--extras tokens` |
| l | A drain that rolls back moves its shards back, and a shard that an operator moved stays for ten minutes | operations.md | `DrainTest`, `BalancerTest` |
| m | What `scan --tsv` prints, `import` reads, and `table alter` changes only the limits that are given | the command line's help | the tests of `cli`; `--extras alterations` |
| n | Every metric that an alert or the dashboard names exists, and `status` names full disks and lost data | promises.md, operations.md | `ObservabilityTest`, `SecureClusterTest` |
| o | A drill that is stopped gives no verdict, and every other gives one | promises.md | the tests of `cli` |

The "checked by" column is taken from the documents. Only the runs below were made for this check.

# The independent check of the promises, in the last round

It was done by a reviewer who wrote none of the product's code and none of the fixes.
[promises-at-0c425d1a.md](promises-at-0c425d1a.md) is the list of what was promised when the round began. It is saved unchanged, and the numbers below are its numbers.
The `check` that it mentions is the hunt's own program, which is not part of this project, so its link to a README leads elsewhere here.
That program runs 19 nodes in five racks as processes, sends about 1,200 requests a second through 170 s of faults, records all that clients send and get back, and holds the record against the list.
It uses none of the project's checkers. The kinds of request and fault that it lacks are now [in chaos](chaos-extras.md).

## The verdict

**At `d4d8bdc4`, 14 of the 15 scenarios held, and promise 21 is broken.** No run after the cure for wrong clocks lost a write, applied one twice, gave a stale read, expired a cell early or kept a shard away for over 60 s.
Seven scenarios were run again at `3199c45a`, after more fixes, with the same result.
Another reviewer ran eight at `d81606af`, after the fixes to failure detection, handshakes and the time, and all held. `few-clocks` was not among them. Later commits were not checked here.

- **Timestamps are behind while most right clocks are missing (21).** In `few-clocks`, after a power cut, two of five machines have wrong clocks and a third stays away. Timestamps were then up to 15.9 s behind,
  and 11.6 s in the second run. All such answers came between that start and half a second after the clocks were mended. It is [an open bug](bug-timestamps-without-right-clocks.md). The check calls 22 broken whenever 21 is, but nothing expired early.
- **Cells expire late after a power cut of everything**, by up to 69 s in these runs. The check allows as much as the cluster has been off in all, and no more. That is [the price of the cure](bug-wrong-clocks-erased-cells.md).

## Every run

Each scenario had a fresh seed and three or four cores, on a machine that was busy with other work. Only one run, which had held, was repeated with its seed, and none was stopped. The check itself ran unchanged.
`7629735b` is from before the cure for wrong clocks, which is why `one-host` broke there.

| commit | scenario | seed | acknowledged writes | faults | longest outage | expiry late by | verdict |
|---|---|---|---|---|---|---|---|
| `7629735b` | disks | 793309501 | 123,358 | 18 | 22.7 s |  | all held |
| `7629735b` | one-host | 58198183 | 139,621 | 12 | 13.8 s |  | **broken: 1, 4, 16, 19, 21, 22** |
| `7629735b` | full | 27453348 | 59,597 | 11 | 36.4 s |  | all held |
| `3bdf0ef4` | one-host | 561968796 | 156,711 | 15 | 39.1 s | 32.1 s | all held |
| `3bdf0ef4` | clocks | 414739001 | 120,168 | 26 | 9.2 s | 17.2 s | all held |
| `d4d8bdc4` | one-host | 19244623 | 138,671 | 12 | 17.9 s | 25.8 s | all held |
| `d4d8bdc4` | clocks | 147545345 | 115,957 | 29 | 13.7 s | 25.0 s | all held |
| `d4d8bdc4` | few-clocks | 418546904 | 129,003 | 5 | 34.2 s | 33.2 s | **broken: 21, 22** |
| `d4d8bdc4` | power | 36084058 | 101,334 | 6 | 24.7 s | 55.9 s | all held |
| `d4d8bdc4` | disks | 774247596 | 123,550 | 12 | 27.8 s | 18.7 s | all held |
| `d4d8bdc4` | full | 88741821 | 65,609 | 10 | 23.2 s | 22.2 s | all held |
| `d4d8bdc4` | heirs | 753576707 | 143,504 | 17 | 10.7 s |  | all held |
| `d4d8bdc4` | racks | 579890299 | 129,245 | 27 | 5.7 s |  | all held |
| `d4d8bdc4` | partitions | 149444690 | 133,004 | 17 | 6.6 s |  | all held |
| `d4d8bdc4` | gateway | 58779632 | 100,054 | 17 | 34.9 s | 44.9 s | all held |
| `d4d8bdc4` | big | 65457090 | 52,424 | 19 | 24.2 s | 40.3 s | all held |
| `d4d8bdc4` | pairs | 835545500 | 126,071 | 28 | 29.3 s |  | all held |
| `d4d8bdc4` | storms | 129427187 | 121,215 | 142 | 13.8 s |  | all held |
| `d4d8bdc4` | mixed | 707952662 | 119,976 | 25 | 23.5 s | 18.8 s | all held |
| `d4d8bdc4` | starved | 273819281 | 110,774 | 11 | 40.4 s | 69.1 s | all held |
| `3199c45a` | heirs | 590875027 | 130,911 | 15 | 8.3 s |  | all held |
| `3199c45a` | clocks | 575147744 | 120,020 | 28 | 8.4 s | 9.1 s | all held |
| `3199c45a` | gateway | 168530538 | 106,974 | 18 | 33.2 s | 48.0 s | all held |
| `3199c45a` | one-host | 503215324 | 137,674 | 12 | 11.4 s | 18.7 s | all held |
| `3199c45a` | power | 822562376 | 102,577 | 5 | 22.7 s | 54.7 s | all held |
| `3199c45a` | few-clocks | 548965376 | 133,477 | 5 | 29.7 s | 23.2 s | **broken: 21, 22** |
| `3199c45a` | mixed | 288028459 | 108,204 | 22 | 26.4 s | 37.5 s | all held |
| `d81606af` | partitions | 476360365 | 131,901 | 16 | 10.1 s |  | all held |
| `d81606af` | racks | 48786073 | 113,286 | 25 | 46.2 s |  | all held |
| `d81606af` | storms | 124907024 | 121,023 | 142 | 11.4 s |  | all held |
| `d81606af` | clocks | 679215066 | 116,386 | 25 | 9.8 s | 22.5 s | all held |
| `d81606af` | power | 338595797 | 103,618 | 5 | 30.4 s | 55.6 s | all held |
| `d81606af` | pairs | 904441378 | 125,001 | 34 | 8.1 s |  | all held |
| `d81606af` | big | 629173077 | 56,646 | 22 | 25.9 s | 31.1 s | all held |
| `d81606af` | one-host | 914824833 | 138,717 | 14 | 10.2 s | 21.4 s | all held |
| `d81606af` | racks, again | 48786073 | 147,000 | 31 | 5.0 s |  | all held |

The runs at `d81606af` shared the machine with the whole of CI. **The outage of 46.2 s in `racks` is not explained.** It is within the promise, but that scenario's longest had been 21.2 s.
A run that holds keeps no record, so its seed was run again to get one. The timing differed, and so did the faults, and the outage did not recur.

Five of the hunt's reproductions also ran once each at `d81606af`, with real processes, and held: `rejected-link.sh` for the coordinator and for the client (K7), `ExpiredCertificate` (X5), `HelloFlood` (R1) and `SuspendedServer` (K6).
None of these runs suspends the only coordinator, so they do not try its [catching up](bug-catching-up-expired-a-put.md#attempts-to-break-it), which could then still lose a put.

These are runs of `refloat drill chaos`, on four cores unless it says otherwise. Only 993923699 was a chosen seed: it is the one that once gave wrong answers.
The nine runs on the old product are in [chaos-extras.md](chaos-extras.md#each-catches-its-bug).

| commit | options | seed | acknowledged writes | faults | longest wait after a storm | verdict |
|---|---|---|---|---|---|---|
| `557c3c91` | `--minutes 1 --eager-balancer`, just before that commit was rebased | 934475794 | 39,676 | 16 | 12.5 s | passed |
| `557c3c91` | `--minutes 2.5 --racks 3 --extras alterations,tokens,scans,rack-stays-down` | 1000436295 | 198,459 | 49 | 25.4 s | passed |
| `557c3c91` | `--minutes 0.1 --racks 4 --extras suspension,late-mounts,large-values,conditions` | 1248891009 | 132,826 | 3 | 5.0 s | passed |
| `3bdf0ef4` | `--minutes 0.7 --extras suspension,rack-stays-down,late-mounts,tokens` | 644531074 | 159,428 | 20 | 28.8 s | passed |
| `d4d8bdc4` | `--minutes 8`, on two cores with `-Xmx1g` | 993923699 | 369,315 | 129 | 42.8 s | passed |
| `d4d8bdc4` | `--minutes 2 --racks 3 --extras` | 114706816 | 208,880 | 64 | 16.1 s | passed |
| `d4d8bdc4` | `--minutes 3 --tls --gateway` | 925222753 | 161,744 | 60 | not kept | passed |
| `3199c45a` | `--minutes 1.5 --racks 4 --extras` | 972786063 | 162,700 | 34 | 12.4 s | passed |

**What this does not show.** The scenarios exercise only the promises that the list marks "record". HDFS, the brief's size, overload, hostile callers and the release were not run for this check.
One pass on two cores says little about time on a starved machine, where about one run in four used to fail. The run through gateways lasted three minutes, and those that failed before lasted eight.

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

The "checked by" column is taken from the documents. Only the runs above were made for this check.

## The hunt's reproductions

All 65 cases were run once at `dc065c27`, beside a full test run. 64 held. The other is K11's, which names [the old default layout](bug-lost-rack-and-restart-stopped-the-catalog.md) itself.

# Independent tests of the fixes at version 9

Six models that had not written the code tested it on real processes, in two rounds. They shared one machine of 32 cores with builds, at a load of 70 to 340, so their times say little.

| at | part | found |
|---|---|---|
| `3267f43f` | the core | CO2, CO3, CO5 |
| `3267f43f` | clients | CN4 to CN7 |
| `3267f43f` | the operator's tools | OT4 to OT7 |
| `67a9cd19` | seals, recovery and the coordinators' log | CO6 to CO8 |
| `67a9cd19` | undo, loads, locks and the gateway | BR1, BR2 |
| `d0bec1d1` | reads, slow links and the time | CN8 to CN10 |

Each has [its page](../bugs/README.md). Seventeen of these nineteen were caused or left by a fix, and one of them, CO6, lost acknowledged writes. Every one of those fixes had a passing test of its own.

## What held

- A rolling upgrade from `67bf8071` under checked load, back, forward and through finalizing: once on the file service and once on HDFS, at `3267f43f`. The run with TLS was stopped for time.
- About 1,600 operations on limits, undos, loads and clones against a model, amid kills.
- 1,789 writes with idempotency tokens, each sent through two gateways, amid kills, splits and merges.
- About 2,600 filtered reads of wide rows against a model.
- 830 moves and 9,699 increments through ten restarts or pauses of the coordinator.

Many fixes were only read, and none of those after `d0bec1d1` has been tested independently. Nothing ran on S3, YCSB or the shaded client.

## Recorded runs at `3267f43f`

| `rows-` | seed | verdict |
|---|---|---|
| wide | 691473535 | held |
| disks | 392972822 | held |
| calm | 11663936 | held |
| crashes, on zones | 72678122 | held |
| impatient | 367203761, 397817148 | broken by [a mistake of the judge](judges-at-version-9.md) |
| storms | 936586202 | broke the 60 s |
| power, on zones | 2867722350 | broke the 60 s |
| clocks, on zones | 2118831093 | broke the 60 s; the catalog had no leader for 80 s |
| cuts, on zones | 1456516279 | stopped for time |

The three that broke the 60 s shared four cores with other clusters, and were not repeated.

## The main job

`./refloat drill rack-loss --shape twentieth` ran in turn on an idle machine of 32 cores. Each run checked about 43 million writes, and all passed. The host was noisy, and the ranges show no difference.

| build | seeds | blackout, s |
|---|---|---|
| `67bf8071` | 700639027, 1205928256, 560730819 | 1.89, 1.65, 1.32 |
| `81bdb66a` | 1256246804, 239956160, 675056026 | 1.36, 1.79, 1.88 |

## The reproductions of losses

At `6f159efe`, 68 of the testers' 72 programs held. PC11 is broken. Those of PC8, GW1 and ST2 did not stage their cases, which is no pass.

## Other failed runs

- CI at `5211eb72` failed only in `AnchoredClocksTest`, and [a change was undone](../bugs/chaos-on-two-cores-has-no-slack.md) for that.
- CI at `67a9cd19`, on cores that it shared with all the above, was stopped after three failures. `drill failover` with the seed 154752914 kept requests waiting for 18 and 19 s, `RollingRestartTest` passed its five minutes, and `StoredClusterTest` could not finalize because a server did not answer. We count them under T1, and did not trace them.
- The gateway's model with faults and the seed 1 once gave `DEADLINE_EXCEEDED` for an invalid entry of a batch. That is not explained.
- `scripts/write-fixture 9` failed once beside CI, because cells that were meant to stay in the log had been copied out of it. Its second run wrote the fixture.

## Leads, none reproduced

- With the catalog away, two dead keepers may stop a writer that has a sound spare.
- If the new owner of an undone move misses the roll call, its epoch may be given out again.
- A put that is made while a load is staged can share its timestamp, if the shard moves.
- A deadline may run late if all machines are suspended, with no takeover.
- A snapshot that is taken while the time is in doubt is dated by one wall clock.
- Two first scans on one pinned handle may see different families of one name.
- When callbacks also call `close`, one call can return while requests are open. That was seen in 6 of 24 tries.
- In a folder that ignores case, deleting the backup `Monday` may delete `monday`.
- Two prefixes of one hung store count as two places, and so can hold every lane for copies.
- A standby logs that callers cannot find the active coordinator, and takes over, at slow starts.
- `RefloatUnderReplicated` takes any deleted file for progress of repair.

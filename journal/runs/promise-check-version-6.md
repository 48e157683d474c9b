# The promises, checked again at version 6

The reviewer wrote none of the code that was checked. [The earlier check](promise-check-after-the-losses.md) describes the method: five racks of real processes, about 1,200 requests a second,
and a record of what clients sent and got back, held against each promise by a judge that shares no code with the drills.

## What failed

- **A late write was applied behind a proxy that adds no header** (K18). This was a regression, and a changed test hid it. It is [fixed](../bugs/abandoned-attempt-lands-after-its-retry.md#the-ping), by the reviewer.
- **One run on starved cores broke the 60 s.** It lost nothing. [See below](#is-the-slow-run-a-regression).

No recorded run lost a write or gave a wrong answer.

## Every run

The machine's 32 cores had a load of 55 to 260 throughout, so times say little. An outage may last 65 s, with detection. Expiry was late only within the time for which the whole cluster had been off.

| build | scenario | seed | cores | acknowledged writes | faults | longest outage | verdict |
|---|---|---|---|---|---|---|---|
| `8dde67fe` | `racks` | 964278577 | 4, starved | 75,978 | 23 | 113.4 s | **Broke** "back within 60 s", and with it "recovery waits for no lock" |
| `8dde67fe` | `storms` | 689715316 | 4, starved | 128,046 | 145 | 22.3 s | held |
| `a7937afa` | `racks` | 753693507 | 4 | 114,149 | 28 | 22.7 s | held |
| `a7937afa` | `power` | 424574247 | 4 | 90,810 | 5 | 29.7 s | held |
| `a7937afa` | `gateway` | 146159503 | 4 | 89,741 | 14 | 42.1 s | held |
| `a7937afa` | `clocks` | 668098449 | 4 | 117,641 | 24 | 27.3 s | held |
| `a7937afa` | `one-host` | 864243243 | 3 | 135,019 | 14 | 45.6 s | held |
| `b974aba7` | `partitions` | 401809 | 4 | 125,556 | 17 | 13.4 s | held |
| `b974aba7` | `storms` | 434263616 | 4 | 128,003 | 181 | 9.9 s | held |
| `b974aba7` | `big` | 462152972 | 4 | 51,908 | 24 | 27.0 s | held |
| `b974aba7` | `few-clocks` | 369304806 | 3 | 119,723 | 5 | 36.4 s | held |

The other six scenarios were not run: `pairs`, `full`, `disks`, `mixed`, `heirs` and `starved`. No run had the fix of K18, or any later commit.

Two of the project's own drills ran at `b974aba7`, for promises that the record does not cover.

| drill | seed | result |
|---|---|---|
| `rolling-restart --new-build`, from `0c90425f`: forward, back, forward and through finalizing, with two lost racks | 588266918 | 831,676 acknowledged writes, no failed request and no violation. The longest wait was 10.4 s |
| `chaos --minutes 2 --extras=snapshots` | 108346900 | 104,273 acknowledged writes, 37 faults, 8 checks of snapshots, and no violation. The longest wait was 29.2 s |

### Is the slow run a regression?

These runs of `racks` only compare builds. `0c90425f` is version 5. The failure above stands.

| build | seed | on three cores | acknowledged writes | longest outage | verdict |
|---|---|---|---|---|---|
| `0c90425f` | 964278577 | shared by mistake with `drill hostile` | 62,565 | 191.0 s | **Broke** the 60 s, and "serving needs no coordinator" |
| `a7937afa` | 964278577 | alone, as the machine's load rose from 160 to 260 | 95,498 | 62.0 s | held |
| `0c90425f` | 964278577 | alone, as it fell from 260 to 100 | 113,934 | 18.9 s | held |

So starved cores break the 60 s in both builds, which is [T1](../bugs/chaos-on-two-cores-has-no-slack.md). Whether version 6 has less slack is **not settled**. The one pair says that it has, but the machine's load differed.
Its catalog [commits more often](../bugs/two-old-disks-look-like-a-shorter-log.md#a-record-within-a-quarter-of-a-second), which is a suspect that was not tested.

A developer also ran the first seed once on version 6. It held, and its slowest recovery took 23 s.
In the run that failed, storage calls took 1 to 3 s, and restarted servers were given over 100 shards each. The coordinator then took unopened shards from them three times in 30 s, "since others are idle", so their reading began again.

## What no check exercises

The record's load has none of the new kinds of request. It does pass through the quick verdict, held requests, the path with callbacks, the gateway's pings and the new rules for clocks, but it times none of them.

| promise | checked by | not exercised |
|---|---|---|
| A silent rack is given up in 0.2 s | `QuickVerdictTest` and `DomainWatchTest` in virtual time; `drill rack-loss` reports it | No limit on real processes. A rack that falls silent just after every coordinator has restarted took over 13 s in the failed run, a case that the manual does not list |
| Three zones bear a lost zone and a restart | `ZonesTest` and `HintTest`, for storage; a few small runs of `rack-loss --shape zones` | A whole store under both faults. Chaos with zones. Giving zones to a running cluster |
| An heir holds requests while their shard opens | `HeirsTest`, `CallRunnerTest`, every simulation | A large backlog held on a small heap. Servers of the failed run said that they had no memory for more requests |
| Blocks by columns, and the compaction of garbage, change no answer | `ModelTest`, the fuzzers, `drill steady --rows metrics` | A load of time series on real processes while nodes fail |
| Snapshots, undo and range deletes are whole | `SnapshotTrial` in the simulation and in chaos; `SnapshotCrashTest` | `DropRowRange` while gateways die. Undo giving way on real disks that fill |
| A backup has every earlier write | `BackupTest`, `drill disaster`, `S3RepositoryTest` | Faults during a backup to S3. Amazon's own S3 |
| `getAll`, and ranges of qualifiers | `GetAllTest`; `ModelTest` and one command | Either across a recovery or a split |
| A gateway begins no write that was given up | `HeldUpOnTheWireTest`, `HeldUpAttemptTest` | Any real proxy |
| Timestamps are true after a sleep; a young cell that would expire is refused | Tests in virtual time; `SleepMeterTest` | A machine that really sleeps |
| Version 5 upgrades rack by rack under load | `UpgradeTest`, the fixtures, and the one run above | CI runs no older build |

## Changed checks

[The table](../changed-checks.md) has a verdict for each. One hid the regression of K18. Two are weaker: `NewOwnerTest`, on purpose, and the file service's simulations, which no longer run at version 5.
All ten planted bugs whose patches had changed were planted at `b974aba7`, and each was caught, in 8 to 129 s. The three seeds that caught the bugs of leases pass without them.

## The arguments that no cure exists

No cure that is named here was built.

| bug | verdict |
|---|---|
| C1, C5, C6 | **Stands.** A row that was stamped ahead cannot have both its order and true timestamps, and half of the clocks cannot show the length of an outage |
| C4 | **Refuted for its own test.** We set all clocks two hours ahead, and put a client's cell every 20 s. From second 80 the server's own timestamps were 7,200 s ahead, yet it took every put until the trial ended at second 220. It could see that those cells would expire as soon as expiry followed the step. The refusal compares only with the time of expiry. Comparing with the time of timestamps too would turn this loss into an error, at the price of refusals while clocks that are later mended are wrong. A step that is smaller than the limit would remain |
| C48 | **Stands for an idle cluster, but not for one in use.** A client on another machine that keeps writing shows a steady difference of *rate*, and a suspended client shows one gap. That does not say whose clock is wrong, but it differs from the sound case, which was enough for C4. Nor must a lone machine "believe its clock or stop serving": during such a dispute it could age cells at the slower rate, which loses nothing. A writer with a slow or false clock could then delay expiry there |
| C44 | The first case **stands.** The second **has a cure,** which was built and passed its test. It was left out for its price, 1.2 ms a put, and because two clocks that stop together are outside the fault model. That is a choice, and no proof |
| K34 | **Stands for the last quarter of a second.** It does not cover "more while the catalog is down": lengths could then be recorded on file nodes that hold no copy, with no write waiting. It also assumes that every process died, though a standby that has followed the procedure log knows of its later entries. Both need two bad disks |
| K18 | Its second pair was **refuted.** The earlier build refused that write, and a clock that is far behind can be told from it. The other two pairs stand |

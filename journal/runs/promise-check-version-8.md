# The promises, checked at version 8

The reviewer wrote none of the code that was checked. [An earlier check](promise-check-after-the-losses.md) describes the method: five racks of real processes, about 1,200 requests a second,
and a record of what clients sent and got back, held against each promise by a judge that shares no code with the drills.

## What failed

- **`clocks` broke the 60 s on the frozen build,** `1f0dc719`. A client whose clock was slow waited out its timeout for puts that the cure of C4 refuses.
- **`starved` broke it in all three runs,** with outages of 107 s and, after a fix, 102 and 95 s. Earlier builds took 47 to 73 s with other seeds, so [T1](../bugs/chaos-on-two-cores-has-no-slack.md) seems to have become worse. We ran no old build beside it.
- **`racks` and `big` each broke it once,** on four cores, by one or two long reads. [The causes](#the-outages) are below.
- **Each of the four new cures had a neighbouring case** that lost a cell or gave a wrong answer. All [are cured](#the-cures-and-what-is-left).
- **One part of K34 is reported, and not mended:** a move that old disks have undone.

No recorded run lost a write or gave a wrong answer.

## Every run

An outage, or one request, may last 65 s, with detection. Each run had four cores to itself, for 19 nodes and the load, and `starved` puts the nodes on two of them. The rest of the machine was busy, and the disk was shared.
Expiry was late only within the time for which the whole cluster had been off. Only `starved` was run twice with one seed, before and after a fix.

| build | scenario | seed | acknowledged writes | faults | longest outage | verdict |
|---|---|---|---|---|---|---|
| `3ceb1275` | `clocks` | 750195010 | 107,372 | 28 | 29.6 s | held |
| `3ceb1275` | `one-host` | 59696176 | 131,139 | 12 | 16.8 s | held |
| `3ceb1275` | `racks` | 503493990 | 104,730 | 24 | 42.5 s | **Broke** the 60 s |
| `3ceb1275` | `disks` | 878521615 | 172,735 | 21 | 33.6 s | held |
| `3ceb1275` | `mixed` | 278273814 | 82,470 | 13 | 39.4 s | held |
| `3ceb1275` | `full` | 408750212 | 60,535 | 8 | 37.9 s | held |
| `f741b456` | `partitions` | 247133996 | 134,331 | 17 | 11.0 s | held |
| `f741b456` | `few-clocks` | 551692391 | 118,539 | 5 | 41.7 s | held |
| `f741b456` | `starved` | 807313371 | 61,212 | 8 | 107.3 s | **Broke** the 60 s. The last scan timed out |
| `f741b456` | `big` | 739697723 | 46,804 | 20 | 44.2 s | **Broke** the 60 s |
| `5125de3a` | `storms` | 236250143 | 107,384 | 151 | 18.6 s | held |
| `5125de3a` | `gateway` | 159660300 | 103,958 | 19 | 42.4 s | held |
| `5125de3a` | `power` | 778262812 | 101,477 | 5 | 50.2 s | held |
| `ef86033f` | `starved` | 807313371 | 52,680 | 8 | 101.8 s | **Broke** the 60 s |
| `ef86033f` | `pairs` | 85511006 | 129,300 | 31 | 8.1 s | held |
| `1f0dc719` | `clocks` | 245344853 | 113,688 | 20 | 32.0 s | **Broke** the 60 s |
| `1f0dc719` | `one-host` | 125950176 | 139,084 | 12 | 29.0 s | held |
| `1f0dc719` | `racks` | 58624727 | 116,836 | 24 | 32.9 s | held |
| `1f0dc719` | `power` | 432374658 | 101,789 | 5 | 37.5 s | held |
| `1f0dc719` | `storms` | 350727123 | 137,820 | 178 | 7.0 s | held |
| `1f0dc719` | `mixed` | 360139533 | 114,507 | 23 | 39.1 s | held |
| `1f0dc719` | `gateway` | 633091956 | 86,923 | 10 | 54.0 s | held |
| `1f0dc719` | `partitions` | 920461078 | 129,634 | 17 | 9.2 s | held |
| `1f0dc719` | `disks` | 35748540 | 114,478 | 15 | 38.3 s | held |
| `1f0dc719` | `heirs` | 459633005 | 126,069 | 13 | 14.1 s | held |
| `1f0dc719` | `big` | 280911847 | 53,380 | 16 | 36.0 s | held |
| `a6b0974a` | `full` | 497289038 | 87,289 | 10 | 34.6 s | held |
| `a6b0974a` | `starved` | 871064391 | 53,557 | 6 | 94.9 s | **Broke** the 60 s. The last scan timed out |
| `a6b0974a` | `few-clocks` | 820493185 | 110,299 | 5 | 47.4 s | held |
| `a6b0974a` | `pairs` | 335070320 | 111,211 | 22 | 28.0 s | held |
| `010b368c` | `racks` | 602837150 | 115,394 | 24 | 17.9 s | held |
| `010b368c` | `clocks` | 571794679 | 122,599 | 26 | 24.5 s | held |
| `010b368c` | `power` | 395718846 | 95,855 | 6 | 36.6 s | held |
| `010b368c` | `storms` | 535344242 | 97,954 | 144 | 15.1 s | held |

The product was frozen at `1f0dc719`. Later commits changed only the command line's messages, and how soon a client goes on after an accepted loss.
The first three seeds are those that broke at version 7. Before the first run, a mistake in our own script ended ten attempts before any had started a node.

### The outages

- **`clocks` 245344853.** One client's clock was 143 s slow for 76 s. Its own timestamps are then [refused in a family with a limit on age](../bugs/timestamps-without-right-clocks.md#a-young-cell-was-acknowledged-and-expired-early-c4).
  A request that was held up looks the same, so the client retries until its timeout of 70 s, and only then gives the reason. 82 changes waited so long, some of them behind such a put to their row. No shard was away for over 32 s.
  To take those puts would expire cells early or late, and to fail them sooner would still refuse a valid request. Nothing was changed, and the judge was given no excuse. That a later seed held does not clear this.
- **`starved` 807313371.** A coordinator was active 32 to 37 s after each of three power cuts, and was then replaced in the middle of the recovery. Twice it resigned, because it could not hear servers that were starved by their opens.
  Once a standby took over 1.1 s into its term, by a timer that had run since the term before. The last scan timed out, so a loss in the last power cut would not have been seen.
  The timer was fixed and the limit for resigning stretched, and we ran the seed again. It still broke, and one coordinator still resigned. Opening some 80 small shards took about 50 s while the clients' backlog waited, and 15 s after the last cut, which has no load.
  A fresh seed broke it too, and its last scan timed out. We did not trace that run.
- **`racks` 503493990.** No shard was away for over 42.5 s. But a scan visits its shards in turn, and one took 88 s while nine servers were killed. Fences mostly took under 0.5 s, and opening 100 to 144 small shards then took 13 to 16 s.
  We guessed that the opens were waiting behind requests. A developer's profile of that seed showed that requests took only 14% of the servers' processor time, and compiling 20%. Nothing was changed for it.
- **`big` 739697723.** A get and a scan of one wide row were sent during a cold start of 44 s. Its pieces had not all come when two more servers were killed. The get timed out after 70 s, and the scan took 86 s.
  [That limit was known](../bugs/wide-read-outlasted-its-timeout.md), and nothing was changed for it.

## The cures, and what is left

Each case below was shown by a test in virtual time, unless it says otherwise.

| bug | the case that broke the cure | its cure |
|---|---|---|
| C4 | A server stamped a cell two hours behind. The time was mended, and the table backed up. A cluster with right clocks restored it, and the cell was gone, two minutes into a limit of an hour | A restored table keeps its source's steps |
| C48 | By reading: a lead that fell and rose was counted each time, so ordinary skew would have slowed a sound machine's ageing | It counts once |
| C48 | All callers of a gateway counted as one clock. Beside one on the faulty host, a sound caller lost its cell after 15 s of 30. On a sound machine, ten callers within 4.5 s of the time made such a cell last 40 s | Each caller's clock is shown apart |
| C44 | Two machines were given up during a cut, which healed while the host was stopped. They were not asked, so a put was acknowledged 45 s behind, and was gone at the next get | Every round asks them |
| C44 | By reading: machines that have only catalog members, or nodes that count as dead, could have told | They are asked too, also while the second of two racks is silent |
| K34 | A submitted operation was lost with old disks, and its id used again. Its client was told that a snapshot had completed, which did not exist | The client compares the time of the submission |
| K34 | The procedure log lost the record of a flush, while the server lived on. The shard could never be recovered, and no loss was listed | Servers repeat their last reports to a new coordinator |

| what is left of | verdict |
|---|---|
| C1, C5, C6 | **Stands.** Wrong clocks after a short outage send the same messages as right ones after a long one |
| C4, a first limit | **The cure stands.** 24 random histories of 70 steps lost no cell and brought none back. They mixed lagging puts with splits, merges, restarts, range deletes, loads, restores, changed limits and steps of the time |
| C4, a writer or operator that is wrong alike or shows no clock | **Stands** |
| C4, a backup of a source that is still behind | **Stands.** The operator's right clock is in sight, but looks like a fast one beside a sound source, where to believe it would show expired cells. The backup stays whole |
| C48 | **Stands** while nobody is connected, and for timestamps. Readers from before version 7 send no clock; their cure is today's client. Callers behind one proxy still share a clock, so skews of several seconds among them put off expiry on a lone machine |
| C44 | **Stands** where no clock or only one ran on, and where those that did stay silent past any wait. A host whose guests have two racks' names is outside the fault model |
| K34, a server's log | **Stands.** A client that saw the write now reports it, but has not kept its bytes |
| K34, the procedure log | **Not impossible,** and rightly still a known issue. Servers that survive know of a lost move, and only report it, so its shard can stay offline. Five cuts through one move each gave the right answer or an error |
| K18 | **Stands.** In each of its three pairs the gateway gets the same bytes at the same times |

## Plain use on real processes

The record has none of the newer kinds of request, so we also drove the Java client against an exact model, one step at a time. Its rows were time series with awkward values, such as `-0`, `007` and `0.10`, under binary keys.
The steps were batches, deletes, bulk loads, range deletes, snapshots, backups, restores, undrops, splits, merges and moves. After each came gets, `getAll` or scans, with filters, limits and reverse order. Meanwhile servers, coordinators and file nodes were killed or paused.

| build | cluster | steps | faults | cells read | wrong |
|---|---|---|---|---|---|
| `52f61da4` | three racks of processes, on one core | 108 | 7 | 233,020 | none |
| `1f0dc719` | two racks of processes, on one core | 172 | 12 | 458,931 | none |
| `1f0dc719` | three machines in virtual time, also with power cuts, 39 seeds | 3,900 | 250 | 8,726,824 | none |

A first run ended after 61 right steps, because our program asked to merge the last shard with its next.

## What is promised, and what no check exercises

[The worksheet](../promises.md) lists the promises of the brief and the documents, and [the guarantees](../../docs/using/guarantees.md) restate them. The record exercises durability, exactly once, fencing, linearizable reads, scans, expiry, whole operations and the 60 s.
It cannot show the brief's size, TLS, HDFS, overload, or anything that takes over four minutes to go wrong. These are new, or still open from [version 7](promise-check-version-7.md#what-is-newly-promised-and-what-no-check-exercises):

| promise | checked by | not exercised |
|---|---|---|
| A later limit goes by a lagging writer's clock, and a restore keeps its source's steps | `LaggingWritersTest` | Real processes. Through a gateway |
| A lone machine ages cells by older clients and a gateway's callers | `LoneMachineTest` | A real older client, or a real gateway's callers: the tests imitate both |
| Timestamps are true after a host's stop, also on one rack | `OneRackTest`, `WokenHostTest` | Real processes. Any cluster of one rack under load, where each round now calls every machine |
| A client that saw a lost write or operation reports it | `StoreOnOldDisksTest`. A false alarm would break this record | Real disks that go back together. HDFS. A gateway |
| Bulk loads, range deletes and backups are whole under faults | The simulation, and the runs above | Power cuts on real processes. Faults during a backup to S3 |
| Filters change no answer | The same | A gateway's filters while nodes fail |
| A gateway begins no write that was given up | `HeldUpOnTheWireTest` | Any real proxy |
| An older version upgrades rack by rack under load | `UpgradeTest`, the fixtures, a drill | CI runs no older build, and nor did we |

## Changed checks

[The table](../changed-checks.md#those-that-were-still-called-weaker) now has a verdict for every row. Three checks are restored or tightened, two were not weaker after all, and five still are. The rest cannot come back, since they contradict another promise.

- `MonthsSimulationTest` leaves out one key for each cached block. We planted a leak of every twentieth key, and it failed, with 87 rising to 170. It passes without that.
- `SchedulingTest`'s large read and `OneRackTest`'s limit of 50 ms were replaced at version 8. Both old checks were wrong.
- The planted `pieces-skip-a-family` had become harmless, and was planted afresh. The simulation gained two staged faults. Neither removes a check.
- `./dev test fast` no longer runs whole clusters. CI does not use that suite, and runs every test that it did.
- The coordinator's `SimulatedCluster.settle` and the drills' `ExpiringRows` changed after the freeze, and are as strict.

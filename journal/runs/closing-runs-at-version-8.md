# The closing runs at version 8

These runs had two to seven cores of a machine of 32, whose other cores were full. So their times say little about a deployment. None showed a lost write or a wrong answer.
The product was frozen at `1f0dc719`, and the fixes that followed it are in none of these runs. `ba7c49dd` differs from it by a few lines for heirs. `3ceb1275` adds the version's number, and has **none of its changes**.

`rack-loss`, `failover`, `false-alarms`, `overload`, `hostile`, `zombie`, `steady`, `rolling-restart`, the simulations and [the check of the promises](promise-check-version-8.md) were run separately, and are not on this page.

## Drills that failed, or have no verdict

| commit | drill | seed | cores | result |
|---|---|---|---|---|
| `ba7c49dd` | `coordinator-restart` | 1725383136 | 5 | **Failed**, by [K19](../bugs/replay-of-ten-million-entries-is-too-slow.md#the-drill-at-version-8): the replay with no snapshot took 39.6 s, against 30. A restart from a snapshot took 6.3 s, and a takeover 3.1 s |
| `1f0dc719` | the same, to see where the time goes | 1725383136 | 7 | **Failed** with 35.4 s. We stopped it there |
| `3ceb1275` | the same | 1725383136 | 5 | No verdict, as we had allowed it only ten minutes |
| `1f0dc719` | `fleet` | 1586730997 | 7 | **Failed, and not traced.** Just after the rack's loss, the followers' process got no answer in 6 s to a request for the map, and ended. The rack's shards were served 4 s after its loss. The 1,000 cold followers had needed 37 s for their maps |
| `3ceb1275` | `fleet --servers 2000 --shards 1000000 --followers 5000 --jvm-option=-Xmx8g` | 1679748681 | 5 | No verdict. We stopped it after 213 s, when it had made some twenty of its 305 tables. The cores were full, and a healthy coordinator had been deposed |
| `3ceb1275` | `stuck-lock --flooded-tables 400` | 804989043 | 5 | **Failed**: a move was rolled back though its target lived, which by reading means that the target was suspect. It also showed that [merges starved](../decisions/tables-take-turns.md#merges-still-starved) for up to 44 s, which is fixed |
| `1f0dc719` | the same with `--shape tiny` | 1189256122 | 3 | No verdict. Other tables took **1.82 s** at p99 amid the flood, which then ended. We stopped it as the held table's 10,000 operations went at 750 a minute, which would have missed the drill's ten minutes |
| `1f0dc719` | `chaos` | 1516644669 | 2 | **Failed**, by [T1](../bugs/chaos-on-two-cores-has-no-slack.md): after a power cut and further faults, a shard took 60.7 s to answer, and some 2,900 requests over 60 s. All 101,416 writes were there |
| `1f0dc719` | `lifetime --shape tiny --minutes 0 --losses 2 --data-mb 100` | 558513961 | 4 | No verdict. Time ran out after the loss from the empty cluster, which cost 1.6 s. There were three copies again after 63 s, and the rack had its share 58 s after its return |

## Drills that passed

| commit | drill | seed | cores | |
|---|---|---|---|---|
| `1f0dc719` | `chaos --zones --extras files` | 601003890 | 5 | 83 faults and 262,995 writes. The longest wait was 35 s |
| `1f0dc719` | `storage` | 47470331 | 4 | 22 faults, 2,654 fences and 290,759 writes |
| `1f0dc719` | `power-loss --shape tiny` | 1308309375 | 4, shared | It served again after 36, 42 and 40 s |
| `ba7c49dd` | `disaster` | 635213652 | 5, shared | 243 MB were backed up in 23 s, and restored in 20 s |

## The reproductions of earlier bugs

Testers left programs that show the bugs which they found. They are not in the repository. Each ran unchanged, on two to seven cores.

- The eight programs for U1 to U5 and U7 to U9 held at `3ceb1275`. V1, V2 and V3 held at `1f0dc719`.
- Of [the hunt's 65 cases](promise-check-last-round.md#the-hunts-reproductions), 57 held at `3ceb1275`. Three ran at a time on five cores, beside two simulations. That was too many, and a cluster could take minutes to start.

Seven of the other eight were run once more, with less beside them. So the second runs differ in both code and load.

| case | at `3ceb1275` | at `1f0dc719` |
|---|---|---|
| K11 | **Broken**, as before. It names a layout of five members, which is [a known issue](../bugs/lost-rack-and-restart-stopped-the-catalog.md) | not run |
| F1, with hung disks | **Broken**: the third disk's copy was not made again within 45 s. Every row could be read | held |
| C7's many operations, E4, E7, S1's slow reader | Not staged: the cluster was too slow for the program | held, E4 at `ba7c49dd` |
| K7, both cases | Not staged: `nft` was not installed | held |

## Planted bugs

All 45 that a simulation checks were caught. We read what the catch said only for the first two below, and did not run all the same seeds without the bugs.

| bug | at `3ceb1275` | at `1f0dc719` |
|---|---|---|
| `confirm-by-a-round-under-way` | No verdict in about nine minutes of running | Caught in 44 s, by [a new fault](../decisions/planted-bugs.md#at-version-8) |
| `pieces-skip-a-family` | No verdict in 25 minutes | Planted afresh, and caught in 39 s |
| `lock-not-restored` | No verdict, twice. Seed 1 stood still at a takeover. One run used up a heap of 1.5 GB, and we stopped the other | Caught in 121 s |
| `hide-by-wall-clock` | It did not exist | Caught in 39 s |
| the other 41 | Caught. `reads-after-handover`, `writes-into-the-reserve`, `split-does-not-wait` and `heir-does-not-wait` took 9 to 14 minutes on part of a core | not run |

## Not run

- `lifetime` at its full size, which needs sixteen cores and 40 GB of disk, and `power-loss` at its usual shape.
- `capacity`, `pauses`, `split-burst` and `witness`, and any of these drills on HDFS or with TLS.
- A second or third seed of any drill.
- The four planted bugs that need real processes: `ack-before-sync`, `old-catalog-disk-trusted`, `restored-epochs-outrank` and `seal-leaves-the-token`.

## Leads

- In `fleet`, the balancer made over 2,300 moves within two minutes of the table's creation, so a new table seems to be placed unevenly on full cores. With 2,000 servers, `MovePlanner.tradeAway` was a third of the coordinator's samples. It sorts every server for each trade.
- `lock-not-restored` can make a coordinator loop without letting virtual time pass. The watchdog cannot run then, so its catch depends on the schedule.
- In `stuck-lock` on three full cores, asking for 10,000 operations one after another took over 160 s.

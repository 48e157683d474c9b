# The closing runs

These are all the runs of drills with which the last round ended, failed ones included. [The check of the promises](promise-check-last-round.md#the-closing-check) and [the costs](cost-of-the-fixes.md#the-whole-round) have pages of their own.
The machine had 32 cores and was busy with other runs. `c2ac0a69` is the last commit that changes the product. It differs from `f3b291f6` by the fixes for C93, C96 and G40.

| commit | drill | seed | cores | verdict |
|---|---|---|---|---|
| `d03a67b4` | `zombie` | 1379486135 | 5 | passed |
| | `storage` | 548146374 | 5 | passed |
| | `stuck-lock` | 1938459695 | 5 | **failed**, and was stopped after 22 minutes. Its 29 nodes were starved, and the queued operations took over the ten minutes allowed |
| | `coordinator-restart`, twice | 167257826 | 5 | **failed**, by [K19](../bugs/replay-of-ten-million-entries-is-too-slow.md): the replay with no snapshot took over 70 s, and 66.8 s. From a snapshot it took 3.9 s |
| | `rack-loss --unsplit` | 462632976 | 3 | **failed** before its fault, since all its starved servers were declared dead |
| `30d24fab` | the 33 [planted bugs](../decisions/planted-bugs.md) that a simulation checks | | | all were caught |
| `f3b291f6` | `chaos` | 458865873 | 3 | passed |
| | `chaos --tls --eager-balancer` | 759681367 | 3 | passed |
| | `chaos --minutes 8 --gateway` | 927198385 | 3 | **failed**: an expired cell was shown ([C96](../bugs/cold-start-showed-every-expired-cell.md)), and requests waited up to 67 s after a power cut, as in [T1](../bugs/chaos-on-two-cores-has-no-slack.md) |
| | `hostile` | 1323919237 | 3 | passed |
| | `power-loss --shape tiny` | 1217135700 | 3 | passed |
| | `simulation`, 1,000 seeds | from 4100000 | | **three failed**: 4100053 by [C44](../bugs/woken-machine-stamps-in-the-past.md), 4100250 by [C93](../bugs/coordinator-spoke-for-its-own-sleeping-server.md), 4100637 by [C95](../bugs/servers-suspended-together-bring-a-cell-back.md) |
| | `simulation --file-service`, 1,000 seeds | from 4200000 | | **one failed**: 4200773, by [F60](../bugs/append-waits-over-a-second-on-three-racks.md) |
| `c2ac0a69` | `chaos --minutes 8 --gateway` | 927198385 | 9 | passed |
| | `zombie` | 1467769990 | 3 | passed |
| | `fleet` | 2021384113 | 17 | passed |
| | `rack-loss --unsplit --with-coordinator` | 1705821982 | 17 | passed, with a blackout of 3.2 s from detection |

**Not run at the end:** `rack-loss --shape twentieth`, the whole `failover` table, `overload` with its three named seeds, `lifetime`, `chaos` on two cores, `stuck-lock` and `coordinator-restart` on an idle machine, and the three planted bugs that need real processes. CI runs small forms of several.

## Leads

Each was seen once or twice, or only read. None has a test, and none was seen to lose data.

- In the starved `stuck-lock`, a server's process vanished with no log and no crash file. In that second another test on the machine sent KILL to process ids that it had noted earlier, which may have been reused.
- `HdfsFaultTest.aFencedWriterCannotGoOnInANewSegment` failed once on a starved machine: no spare segment opened in 10 s. It then passed over thirty times.
- With 200 ms for each read or sync of a disk, a restart of all servers twice left shards offline for over 90 s. Quarantine was involved.
- With round trips of 400 ms everywhere, a start of everything took 76 s. With one machine dead and another behind a slow link, no coordinator was active for 55 s.
- With every copy of a segment of the coordinator's log lost, which is past the fault model, `check` said that all was well while that coordinator lived. `repair status` did name it.
- On HDFS with `dfs.replication=2`, requests waited up to 17 s around a hung disk. By reading, such a disk is found only among three copies.
- By reading, a client's `completeOnTimeout` on the future of `writeAllAsync` can reorder the changes to a row.
- By reading, a request is confirmed once for all its shards, also one that its server opens while the request waits. An increment might then count on from a value that the last owner had already hidden.

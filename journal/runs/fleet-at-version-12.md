# The fleet at full size, at version 12

Five runs of [the fleet drill](../decisions/fleet-with-files.md) at `f96fbb25`, one after another on 32 idle cores (AMD EPYC): 600 stand-in servers, 600 file nodes, 240,000 shards, 1.92 million files and 1,000 followers.

    ./refloat drill fleet --files-per-shard 8 --only-rack-loss --rest 40s --json

All passed, and no healthy server was evicted. A sixth, with both leaders, was planned and did not fit the time. No earlier build was run beside them. Stand-ins open a shard at once, so these are not blackouts.

## The losses

Seconds from the fault, for about 16,000 shards each. The last column is for the whole run.

| further options | declared dead | last fence recorded | last command | followers know heirs | coordinator's processor time | recalls | seconds that processors waited for the host |
|---|---|---|---|---|---|---|---|
| `--repair 15s` | 0.22 | 0.31 | **0.48** | 0.64 | 3.2 | 0 | 16.5 |
| its second rack, during repair | 0.22 | 0.29 | 0.32 | | 3.5 | 0 | |
| `--snapshots 5` | 0.21 | 0.30 | **0.40** | 0.46 | 2.6 | 0 | 11.9 |
| none | 0.20 | 0.30 | **0.37** | 0.44 | 2.4 | 0 | 3.3 |
| `--with-leaders` | 0.42 | 0.67 | 0.69 | 0.99 | 4.8 | 1,120 | 1.9 |
| `--with-leaders` | 0.40 | 0.57 | 0.62 | 0.89 | 4.4 | 560 | 4.3 |

- The target of 0.35 s for the last command is **missed** by all three first losses. That of 0.8 s with both leaders is met twice. The second rack came back sooner than the first, on a coordinator that had done it before.
- In a first loss the coordinator made 80 to 97 calls to relays, of 1.7 to 2.1 MB in all, and 16 to 110 commands of its own. Racks passed on 2,200 to 2,600 calls, of 3.4 to 4.5 MB.
- With both leaders, the first revocation came at 0.30 and 0.27 s, and the last recall at 0.37 and 0.34 s. So the catalog's cold successor had let the seals get that far before the coordinator declared anybody dead. It used 1.9 and 1.3 s of processor time.

## The catalog

From the run with `--repair`. All 388,000 copies of the lost rack were missed 2.04 s after the fault.

| | seconds | the leader's processor time | a mark: median, p99, longest, in ms |
|---|---|---|---|
| at rest | 40 | 47 | 5.2, 16, 55 |
| repair, which made 2,550 copies | 15 | 24 | 4.9, 12, 21 |
| a new leader's survey of all disks | 4.8 | 21 | 6.5, **48**, 68 |
| a flush of every shard | 28 | 88 | 6.5, **39**, 75 |

The p99 is under the target of 20 ms during repair, and **misses** it during the flush. At rest it was 10 to 18 ms in the five runs.

## Snapshots

Five of the whole table took 45, 34, 40, 37 and 38 s, which **misses** the target of 30 s. Each flushes every shard, which by itself took 28 s in another run. The longest query meanwhile waited 0.8 to 1.1 s.
Deleting the oldest took 12 s. A drop took 45 s and its undo 15 s, and they held a query for **4.3 and 3.4 s**. The coordinator's live heap at the end was 1.9 GB, against 0.6 GB in the other runs. We did not look into either.

## Not run

2,000 servers or a million shards; 8 million files with coordinators; 30 snapshots; real heirs.

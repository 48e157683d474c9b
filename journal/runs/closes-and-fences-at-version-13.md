# Closing checkpoints and the fence at a verdict, tested independently

A tester who had written neither looked for a lost or doubled write in [closing checkpoints](../decisions/closing-checkpoints.md) and [the changes around the opens](../decisions/after-the-opens.md). **One loss was found, and is fixed:** [an adopted close had lost its checkpoint](../bugs/adopted-close-lost-its-checkpoint.md).

## On real processes

Five racks ran `5860e02f` on four very busy cores, with `--flush-shard-mb=1`. Each of 48 writers raised its own row's counter, a quarter of the time with 40 KB beside it.
Meanwhile came splits, merges, moves, range deletes and truncations, with and without a purge. Their undos were restored, or cloned, dropped and undropped. Most faults came within a second of an operation's start.
Every returned count, every clone and a last scan had to fit one order of that row's writes and the operations.

| faults | answers checked | closing checkpoints | wrong | longest write |
|---|---|---|---|---|
| 21 kills: a server, two, the active coordinator, or one of each | 66,867 | over 150 | 0 | 2.7 s |
| 24 pauses of a rack for 0.2 to 1.3 s, mostly the active coordinator's, some with its successor killed | 87,017 | some | 0 | 3.4 s |
| 11 kills on HDFS | 34,769 | about 200 | 0 | 1.9 s |
| 15 kills and pauses at version 10, with each killed node back as `421a3865` or as this build, by chance | 45,161 | none, as it should be | 0 | 7.9 s |

In five pauses the rack's server was never evicted, but resigned and was recovered within about a second, as one that is fenced at a withdrawn verdict must. So did one with no traffic at all, 0.3 s after its pause.

## By reading only

- **An early load** is granted only by a command with the same files, the same bequests and the same contents of each log. So a flush or an edit after the draft cancels it.
- **Three lost racks** take no longer. Only machines in racks that still answer count as scattered, and their limit is at most three times as long.
- `handedOverBytes` counted a closing checkpoint's bytes, though no open carries them. So past 4 MB such shards got no draft, and an undo could split a shard needlessly. That is fixed, with a case in `ClusterStateTest`. **Not changed:** `HeirAccount` takes a move by checkpoint for a recovery.

## Not tried

TLS, full disks, bulk loads and expiring cells on real processes. Finalizing the mixed cluster, and the loss of three racks. A backup of an undo is refused, since backups are of tables.

# Independent tests of version 13, and of the fixes that followed

Three testers first had `482bd396`, which is the work after `4aec7cd4` as one commit, for about an hour. Four more each read some of the fixes, and tried for half an hour to break them. All ran unchanged processes, each on four cores of a machine whose load was over 100.
None saw a live cluster lose or double an acknowledged write. Every one found a bug.

| part | found |
|---|---|
| the core | NC1, NC2: [slow servers as heirs](../bugs/drained-servers-came-before-a-slow-one.md) |
| clients, gateways and grants | NL1 to NL6, all in limits on tenants or in grants |
| the operator's tools | NO1, NO2: [schedules deleted or left out backups](../bugs/schedule-deleted-what-was-needed.md) |
| the fixes of HBase's API and of versions | VH1 to VH4 |
| the fixes of the twin log, undo and schedules | VS1 to VS6 |
| the fixes of admission, cuts and revocation | VG1 to VG3 |
| the second fixes of schedules and of HBase's API | VL1 to VL8 |

[The index of bugs](../bugs/README.md) leads to each. Most of the last twenty-one were caused or left by a fix of the same day, though each of those fixes had a test that failed without it, and its reproduction held. The fixes that hastened something, or bounded it by a constant, were the ones that broke.

## The record of clients' requests, at `482bd396`

| scenario | seed | acknowledged writes | longest outage | result |
|---|---|---|---|---|
| `racks`, with a pause of 90 s | 445721672 | 113,998 | 40.3 s | held |
| `power` | 698432520 | 98,367 | 30.0 s | held, with the known late expiry |
| `rows-crashes` | 994760407 | 22,299 | 5.1 s | held |
| `rows-power` | 673027968 | 16,016 | 27.2 s | held |
| `full` | 692801355 | 45,179 | 23.3 s | held, with the known late expiry |
| `partitions` | 501231974 | 124,023 | 11.1 s | held |

So the outages of [up to 197 s](promises-at-the-close.md#the-last-build) did not come back on a host that withheld nothing. The other scenarios were not run, and none ran after the fixes.

The testers' own loads also held: 197,000 writes amid closing checkpoints, waves and slices; 1.7 million attempts amid overload, of which none that was called refused was stored; and 3,500 operations against an exact model. Their checkers were not tried against planted bugs.

## The earlier reproductions

At `818935ad`, 28 of the 29 cases for losses, wrong answers, security, GT4 and LM4 held, once each. TW1's program demands version 11 exactly, and so did not stage. A copy that takes 11 or later held, and a second reader found no other difference in it.
VL1 to VL6, VS1 and VS2 held on the third fix of schedules, in their testers' own programs. No tester has read that fix, nor the fixes of VG1, VG2, VS3 and VS4.

## The main job

    ./refloat drill rack-loss --shape twentieth --clients 100 --log-mb 64 --warm-up 25s --observe 5s

These ran at `9de849f5`, on 32 cores of their own. Every answer was checked and right, and no request was refused.

| blackout from the fault, s | from detection | acknowledged writes | bystanders' p99, ms | seconds that the processors waited for their host |
|---|---|---|---|---|
| 3.84 | 3.64 | 7,450,560 | 2,825 | 45.1 |
| 1.67 | 1.48 | 6,401,339 | 1,092 | 4.9 |
| 1.86 | 1.63 | 6,037,404 | 866 | 1.6 |

The brownout lasted all of the 8 or 9 s that were watched. `4aec7cd4` ran in turn with them, but our limit of 240 s ended each of its three runs before it had printed a figure, so this is no comparison.

## The seed whose table "did not come back whole"

Seed 1394214251 of the small fleet had failed a run of CI. [The old judge's sum of bytes](../changed-checks.md) explains that, though it was never shown on that seed. The drill, with its stricter judge, passed twice on that seed and on three fresh ones.

## Leads that nobody has tried

- A purging drop of over 2,048 shards whose first slice waits for a lost log. Later slices may go on acknowledging writes.
- A drain whose only target is slow may wait out its deadline.
- With `--all`, the clone of a `snapshot export` is backed up, and so may leave a backup that never expires.
- A table whose every scheduled backup was rolled back leaves nothing in the place, so `schedule restore` neither names it nor fails.
- Two clusters with one schedule's name in one place fail each other's backups that begin in the same second.
- Four slow backups of one owner take all of a shared place's turns. An owner may also back up into a folder whose name the place needs.
- To a shard all of a gateway's callers are one sender, so one may cost the others their outcomes.
- Conditions and appends examine cells that no limit counts.
- `OPEN … failed: epoch N of the shard is open here` is logged 40 to 140 times a run with no fault.
- After a file node's crash, some sealed segments are verified again at every inventory.
- A compaction for garbage now takes the whole shard if a later file has a delete by time. Nobody has timed that, or tried it on full disks.
- Thousands of `DropRowRange` calls in a day. Their undos no longer give way, and a gateway cannot purge.
- Several servers whose flushes use the reserve at once can together take more than is left.
- `MemoryMeter.pause` still gives way as the gateway's costly filters did.

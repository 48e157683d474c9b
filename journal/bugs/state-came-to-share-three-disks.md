# The coordinators' logs and snapshot came to share three disks

Ids: TW1, FS3, and the rest of N6. Status: fixed.

Found by: two independent tests at `4aec7cd4`, of the coordinator's state and of storage, on real processes.

**How it showed.** Three disks were destroyed and the coordinator was killed, long after the last fault. No coordinator started again, so every table was gone. `refloat check` had found nothing. There were four ways there:

| history | what lay on the same three nodes |
|---|---|
| An upgrade to version 11 | The only snapshot since, and the last log without a twin, which stands in for it |
| Growth from three file nodes | Everything |
| One node of four stopped for 3 s | The log had left it for the twin's nodes, and stayed there |
| Three nodes of six away in turn | Repair had copied the log's sealed parts to the twin's nodes |

**Cause.** A [side](../decisions/twin-log.md#keeping-them-apart) was heeded only when a segment was made, and nothing looked at the outcome. We had written that two snapshots would part the logs again. But a snapshot ends no segment, a quiet log fills one in six hours, and a quiet cluster makes a snapshot in four.

## The fix

Every 2 s the active coordinator asks the catalog or the NameNode where its logs and snapshots lie (`ExposureSurvey`). For each set of nodes that holds some part, it works out whether a restart could do without them: that takes one snapshot, and each later entry from either log (`StateSources`).
If it could not, and four file nodes are healthy and have room, `LogSeparation` takes one step and looks again. While both logs grow on the same nodes, their writers make new segments, which are placed by their sides. Otherwise it makes a snapshot. Snapshots take turns between the sides, and each drops what lies before the one before. In the simulation that took two or three steps.

`refloat check` makes the same survey. It waits up to 15 s for a cure that is under way, and then reports a violation. With too few healthy nodes it warns.

| option | verdict |
|---|---|
| A second snapshot after an upgrade | Cures one way in of four |
| A writer leaves any segment that is mostly off its side | Not built. In some layouts no segment can be mostly on its side, as with racks of one, three and one nodes. The writer would move for ever, or need a rule for when to stop |
| Record sides in the catalog, and have repair keep to them | Not built. It changes a format, and does not cure the reported case: with two nodes in each rack, the only copy that keeps three racks is on the other side. Repair would have to move it back later, which is what a snapshot makes needless |
| Judge the outcome, and mend it by the two means that there are | Chosen. It does not matter how the parts got there, so the balancer and slow disks are covered too |

## A second cause: the spares

With the logs apart, the new test still lost every table, in each case with four nodes. Each log keeps empty spare segments ready, and a refuge from one of its own nodes lies on just the twin's three. When those were destroyed, nothing could show that the spare had been empty. So the *surviving* log could not be fenced either. The report's control had held only because its four nodes stood in three racks, where a refuge is narrow and the catalog knows it to be unused.

- Keepers could prove a spare empty only if one of its copies was found. Now it is also enough that every copy's node answers. `spare.pml` already had that case: a destroyed copy is an old one with no entry and no token.
- Four nodes leave a spare no keepers. The procedure logs now register such a spare as unused, so the catalog must be told before it is entered. Servers' logs are as before.

I considered taking a spare for empty when all of its copies are gone and no length is on record. That needs no claim, but could silently drop the last quarter of a second.

## Tests

`StateOnThreeDisksTest` has growth, a short and a long absence, and the upgrade. Each ends by destroying three disks and restarting the coordinators. It also has the violation, the warning, and a sound cluster that makes no extra snapshot. With the survey switched off, all but that last one failed. The report's programs then held on real processes, once each: the three histories, and the upgrade.

## Cost

About ten lookups at the catalog every 2 s, or up to every 8 s on a starved machine, and a read of each new snapshot's first blocks. A cure costs up to three snapshots. If ten steps do not help, there is one a minute. With four file nodes on four racks, the procedure log cannot leave a dead node while the catalog is away, as was already so on three racks. A check can take 15 s longer. No format has changed.

The first version looked as often on a starved machine, and `StarvedStoreTest` failed for its calls.

## What is left

- The state is exposed until the cure has ended, which takes about 6 s and the time for its snapshots. Nothing mends it while no coordinator is active, or with `--snapshot-every 0`.
- `upgrade finalize` does not wait for the cure. A clean `refloat check` after it does.
- On HDFS a user who may not list the DataNodes has neither sides nor a survey. No disks were destroyed under a whole cluster on HDFS: `HdfsSidesTest` covers only the map of copies, and the move. In one run on real processes, the restart of one DataNode of four brought both logs together, and they were parted in five steps.

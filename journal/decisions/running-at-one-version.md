# Running at one version

**The problem.** A build ran at cluster versions 5 to 10. The product asked about them in some 90 places, by number, and each path that was rebuilt would have had to work at all six.
It also hid gaps in the tests. A gate that had not been told meant version 5, so the storage server's whole suite wrote uncompressed logs and files of format 2, which no finalized cluster does.
We learnt that only when five of its tests failed at version 10. Four "cold" reads were answered from the index of format 3, which shows that no block has their family.

**The decision.** A build runs at 10 and 11, and reads everything since 3. `Feature` names what a version allows. Four of its constants are for old versions, because the replay of an old log must decide as its writer did.

## How an older cluster gets to 10

| option | verdict |
|---|---|
| Refuse it, and send the operator through release 0.0.10 | The least code. But stored data must open in every later release |
| A command that raises a stopped cluster | It would have to run the catalog and replay the procedure log, which is a start under another name |
| Each node raises its own folder as it starts | One new node that is started by mistake among old ones could then never go back, and would claim version 10 to nodes of 0.0.10, which would believe it |
| **The catalog's leader and the active coordinator each raise their own log** | Chosen. It is the same record that finalizing writes, so operations that were under way already had to survive it |

A running older cluster turns new members away, so a leader of this build proves that most members were replaced. Until it has raised the counter, nobody learns a version: not from a folder, and not from a member that does not lead.
That last leak was in the first draft. A follower answered with "at least the oldest that runs", which was harmless while that was 5.

The cluster rises to 10 and not to 11, so that release 0.0.10 can still run it.

HDFS has no quorum. There a new standby leaves a running older coordinator alone, and raises the cluster only once that has stopped. The special case that deposed a coordinator of version 3 is gone.

A new catalog raises its counter to the newest version before it begins its first era, so a crash in between cannot leave it looking like an old one.

## What stays

- **Servers still answer older clients' forms of requests.** They looked like debt, but the client of release 0.0.10 sends just those until its first reply has told it the version.
- **`--lease-ms` is accepted, hidden and ignored.** A node that refused it would stay down in the middle of an upgrade.
- **The fuzzer's seed of format 2** is now 443 stored bytes, since its writer is gone.

## Read leases

No read had used one since [storage confirms them all](../bugs/lease-outlasts-a-suspension.md), but heirs still waited them out. The waits, `LeaseExpiries` and the state's two fields are gone, and the stored numbers are skipped.
One case is left to the upgrade steps. If a server of 0.0.10 still has a lease and dies under a new coordinator, nobody records the lease's end, and a coordinator of 0.1 would refuse to replay a split or drop of its shards that came before they reopened.

Three tests of commands had used the wait to make an open slow. They now slow the reading of a dead log.

## Trials

The product and its scripts lost about 800 lines, less than the 1,250 to 1,850 that the review had estimated.

`StoredClusterTest` opened all nine archives, of versions 3 and 5 to 11, with every cell. One of them was written by release 0.0.10 itself. Each older one was at 10 after its start.

The drill of release 0.0.10 upgraded a cluster to `ec9b7e3a`, went back, went forward again and finalized, on seed 1855190877. It had 555,554 acknowledged writes, no failed request and no violation, and recovered 40 shards from two lost racks.
Its 13 nodes shared four busy cores, so its waits say nothing about speed. The rise from below 10 was not tried on a real HDFS.

One simulated test of several undone splits began to fail with this change, with a shard left offline. Nothing that it runs seemed to differ but the schedule, which was not proved.

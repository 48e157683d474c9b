# An independent test of flush notes, logs' lengths, the upgrade and the catalog's size

A tester who wrote none of it tried to break these at `f27010c3`, by reading and then on real processes. No ordinary fault lost a write or gave a wrong answer.

## What was found

| | how it showed | outcome |
|---|---|---|
| What is left of K34 is only partly inherent | Three tests | [Open again](../bugs/two-old-disks-look-like-a-shorter-log.md#what-the-argument-does-not-cover) |
| `check` found nothing wrong while a flush note that could not be read yet kept shards offline. The reason was only in the coordinator's log | `NoCoordinatorTest.theCheckSaysWhyShardsWaitForANote` failed | Fixed |
| After `catalog remove`, `cluster up` went on waiting for the removed members | By hand: it was stopped after 30 s, with everything serving | Fixed, with a test in `LocalClusterTest` |
| While an added member led, a local cluster's `status` said that the catalog had no leader | By hand | Fixed. It has no test |

## The run

One cluster had three racks, three servers and two coordinators, on three cores that a build shared. `eca08f7b` made it, with a plain table and one with a limit on age.
One client of `eca08f7b` stayed connected throughout. Its twelve threads wrote 12 KB and an increment in each change, to 960 unevenly chosen rows, and held reads against what had been acknowledged.
The new build's servers flushed at 1 MB for a shard and 3 MB for a log.

1. Every node was killed under load, and started with the new build.
2. A split, a move and a compaction were begun, both coordinators were killed within 0.6 s, and writes went on for 18 s. Then, in four rounds:
   - two servers were killed, and the third 7 s after the coordinators had started;
   - a server was paused through its recovery and a file node killed, and then another server;
   - every node was killed;
   - the coordinators were started, and 4 s later all servers and two file nodes were killed.
3. The catalog grew to five. Two of its first members were then removed and left running, and one of those was restarted. A server was killed after each change, and last the catalog's leader.

All 61,153 writes were acknowledged, and all 16,311 reads were right, including a last one of every row. Recoveries read a flush note eight times. `check` found nothing.

Two earlier rounds are in those figures. The first killed the coordinators a second after the upgrade. The client made no progress until one was back, presumably as it had not yet learnt where the shards were, so that round tested no note.
The second was cut short, to give each round 7 s of calm first.

## Guesses that reading refuted

| guess | why not |
|---|---|
| A server that gives up drops its shards, and then writes a newer note without them | `abandonAll` keeps them listed |
| On HDFS a fenced server can still trim, after its notes were listed | It deletes by a path that the fence renames |
| Deleting notes uncovers an older one | The oldest go first, and reports are numbered |
| The record of a length runs ahead of a sound copy, so a healthy log is refused | It is the writer's word of what every copy has synced, and a node ignores one beyond its own sync |
| Six members that are removed from nine elect a leader of their own | The change needs five of the nine, so at most four have not heard of it |

[K38's argument](../bugs/two-racks-acknowledge-from-one.md) stands. While a rack of two is lost, there is nowhere else to write.

## Not tried

Nothing ran on HDFS: E50, A1 and the record of lengths there were only read. The real run had no old or full disks, no TLS, and no crash in the middle of a change of members.
It did not aim at the sweep, which `NoCoordinatorTest` does. Only one cluster version exists, so no finalizing was tried.

# Two old disks look like a shorter log

Id: K34. Status: open for a log's last second. A part of that is stated in [the fault model](../docs/promises.md#past-the-fault-model), and [the rest has a cure](#what-the-argument-does-not-cover).

Found by: a review, by reading.

## The problem

If two of the three disks of a log's last segment went back in time, and the third node was down, a fence sealed the segment at the old length. Nothing was listed as lost, even 90 s after the whole copy had returned.
A segment holds 16 MB, so on a quiet log that could be hours of writes. Disks that ignore syncs are the likeliest cause, since one power cut shortens them all. One old disk and one empty one did the same, which is what [F3's advice](bug-log-on-two-copies-needs-both.md) could lead to.

The coordinator compared a fenced log with its server's last heartbeat. But it kept that in memory, so a takeover or a power cut ended the check, and nothing checked the procedure log.

We had called this incurable, by the argument below. That was the wrong conclusion: the argument holds for the *last* write, and we had applied it to all.

## Options

| where each log's end is recorded | verdict |
|---|---|
| In the procedure log, about once a second | Not built. It cannot protect the procedure log itself. And it comes too late: after a restart the catalog's repair seals open segments within seconds, with no coordinator, so the short length would be final before anybody compared it |
| An epoch on each disk, as BookKeeper's cookie | Not built. It catches a snapshot, but not a disk that dropped its cache |
| In the catalog, by a call from each writer | Not built. It is 1,200 more calls and commands a second at 600 servers |
| **In the catalog, from the file nodes' heartbeats** | Chosen |

A writer already tells the copies what is acknowledged, for the sake of followers. Each node now repeats that in its heartbeats until a reply says that it is durable, so a change of leader loses none.
Twice a second the leader logs one command for all segments (`AcknowledgedLengths`). `SealChoice` takes nothing shorter, whether a fence or repair asks.

So the short length is never sealed. The fence fails with "those disks have lost writes", and tries again. When a whole copy returns, everything comes back by itself. If none does, the log is listed as lost after the usual minute, and `refloat lost abandon` settles for what is left.
The coordinator's check stays, since while the coordinator lives it also covers most of the last second.

On HDFS the writer sets an attribute of the segment's file twice a second (`AcknowledgedLength`). HDFS's own `fsync` with a length looked like the natural record, but by reading, one that arrives late can shorten a block that is being closed.

## What it costs

No append waits. A write is on record after at most 50 ms for the writer's word, 250 ms for a heartbeat, 500 ms for the next command, and a commit.

| busy logs | one command | the catalog's log | between snapshots | replay of all that |
|---|---|---|---|---|
| 600 | 14 KB | 29 KB/s | 15 minutes | 1.6 s |
| 2,000 | 48 KB | 96 KB/s | 4.5 minutes | 2.7 s, and 3.7 s on a cold JVM |

The sizes and the replay were measured on the state machine alone, with 500,000 files and twelve segments to a log, in processor time on a busy machine. The rates follow from them. No cluster of that size has run with this.

Snapshots used to follow every 100,000 commands, which at this size would have let the log grow to gigabytes. A command now counts as one change for each 256 bytes, so a snapshot follows 26 MB of them, and the log is purged up to the snapshot before.
The catalog of an idle cluster is no longer idle: each member syncs twice a second. The procedure log does not grow at all.

A procedure log that is short on *all* of its disks now stops the coordinators, where they used to go on from an earlier state with no word. No command goes on without that log.

## Tests

`OldDisksTest` has two old disks across a power cut, three, F3's advice, and a catalog that was down during the write. `StoreOnOldDisksTest` has a whole store, with a server's log and with the procedure log. Those all failed with the comparison taken out.

## An earlier fix

The third node did not have to be down. Once two restarted nodes had answered, a fence waited for the third only twice as long as they had taken, and 25 ms more. A sound node that needed a quarter of a second for a sync was passed over, and its entry was lost.

When all that have answered have restarted, a fence now waits a whole call's time (`--call-ms`, 3 s) for a node whose heartbeats arrive. `OldDisksTest.butNotWhileTheThirdNodeRunsOnASlowDisk` found five entries of six without that.
It costs up to those 3 s for a fence, and only after two of a segment's nodes have restarted while the third is slow. A longer wait would let one slow disk, or one cut link, keep shards offline after every power cut.

## What is left

Take a log on the nodes A, B and C, and two histories. Both end with a power cut, straight after the last write, after which C's rack stays down.

1. Five entries were written. The disks of A and B are sound.
2. Six were written and acknowledged. The disks of A and B are then put back to their state in the first history.

The server and the coordinator have lost their memory, and every disk that can be reached holds the same bytes in both. So a fence does the same in both. If it waits for C, then the first history, which has only crashes, keeps shards offline
for as long as a rack is down, and the brief allows 60 s. If it goes on, the second loses an entry. The brief promises that a write survives crashes, and the second history needs two disks that break their word, so we keep the promise that it makes.

This holds for any design, not just ours. To refuse, a fence must see some difference between the histories. The sixth write can have left a lasting mark only on the disks that it waited for, and all of those are old or away.
A number that a disk must show at its start, kept by the catalog, is such a mark only if each write waits for it too: the disks are put back to the moment just before that write, when their numbers were right.

So to bear two old disks and a lost rack, each write must wait for three disks outside every one rack. That is four copies on four racks, or five on three, and it cannot be had on three file nodes at all.
Every write would wait for those further machines, and a third old disk would bring the same fault back. Waiting longer for C cures nothing either, since C's rack may stay down past any wait that the 60 s allow.

Recording more often would shorten the second, but not end it. While the catalog cannot commit, the time is longer. To stop writes then would turn every outage of the catalog into one of all shards.

`OldDisksTest.twoThatLackOnlyWhatIsNotYetOnRecordPassForAShorterLog` is the second history. `UnusedSparesTest` has power cuts like the first.

## What the argument does not cover

[An independent tester](independent-test-of-durability.md) agreed with it for the very last write, while C stays away. The code loses more than that. None of these cures is built.

| what happens | a cure | test, expected to fail |
|---|---|---|
| *One* machine that is put back to a snapshot with its memory still takes itself for a witness. The shortest witness decides, so it cuts off what is not yet on record, even though two whole copies answer | Take the longest copy heard. A fence under load would have to copy more often, and the model in `segment.pml` must change with it | `SealChoiceTest.oneRestoredMachineDoesNotOutweighTwoWholeCopies`, on the choice alone |
| A write that is a quarter of a second old is lost, though the catalog was sound. Only the time of a few messages and a commit is inherent | Report and record at once, with one command in flight. The catalog's log would grow faster | `OldDisksTest.aWriteIsOnRecordAfterAQuarterOfASecond` |
| Ten writes, made over ten seconds without a catalog, are lost, and nothing is listed even after C has returned with all of them. From then on the two histories do differ | Store the writer's word of what is acknowledged with each frame, and report a copy whose word is past the seal. That is a new format | `OldDisksTest.aLossIsReportedWhenAWholeCopyReturnsAfterTheFence` |

While the coordinator lives, its own check turns most of the first two into an error for a server's log. Nothing does so for the procedure log.

# Two old disks look like a shorter log

Id: K34. Status: fixed, but for writes that are not yet on record. [That rest](#what-is-left) is stated in [the fault model](../../docs/using/fault-model.md#what-no-system-could-do).

Found by: a review, by reading.

## The problem

If two of the three disks of a log's last segment went back in time, and the third node was down, a fence sealed the segment at the old length. Nothing was listed as lost, even 90 s after the whole copy had returned.
A segment holds 16 MB, so on a quiet log that could be hours of writes. Disks that ignore syncs are the likeliest cause, since one power cut shortens them all. One old disk and one empty one did the same, which is what [F3's advice](log-on-two-copies-needs-both.md) could lead to.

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
The leader logs one command for all segments (`AcknowledgedLengths`). `SealChoice` takes nothing shorter, whether a fence or repair asks.

So the short length is never sealed. The fence fails with "those disks have lost writes", and tries again. When a whole copy returns, everything comes back by itself. If none does, the log is listed as lost after the usual minute, and `refloat lost abandon` settles for what is left.
The coordinator's check stays, since while the coordinator lives it also covers most of the last second.

On HDFS the writer sets an attribute of the segment's file twice a second (`AcknowledgedLength`). HDFS's own `fsync` with a length looked like the natural record, but by reading, one that arrives late can shorten a block that is being closed.

## What it costs

These figures are for the first design, with two commands a second. [There are more now](#a-record-within-a-quarter-of-a-second). No append waits. A write is on record after at most 50 ms for the writer's word, 250 ms for a heartbeat, 500 ms for the next command, and a commit.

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

A review at `67bf8071` saw that 3 s left most of the 60 s unused. With no witness, the fence now asks such a node again for 12 s. `OldDisksTest.norWhileItsSyncTakesLongerThanACall` lost its sixth entry without that.
A start can pay this twice, for the coordinators' log and the servers'. A node that is silent is still not waited for, since every start with a rack down would pay.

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

One machine that is put back to a snapshot with its memory is the same case when *both* other nodes are silent: it is just as it was before the write, and a fence must end with two nodes down.

Recording more often shortens the time, but does not end it. While the catalog cannot commit, [other disks keep the record](#keepers-while-the-catalog-is-down).

`OldDisksTest.twoThatLackOnlyWhatIsNotYetOnRecordLoseNoEarlierEntry` is the second history, and `whatWasAcknowledgedAQuarterOfASecondEarlierIsOnRecord` asserts the stated bound at five phases. They replace an expected failure that demanded the sixth entry. `UnusedSparesTest` has power cuts like the first.

## What the argument does not cover

[An independent tester](../runs/independent-test-of-durability.md) agreed with it for the very last write, while C stays away, and showed three ways in which the code lost more. Each had a failing test, and each is now cured.

### The longest copy decides

*One* machine that was put back with its memory still took itself for a witness. The shortest witness decided, so it cut the log short although two whole copies answered.
Now the longest copy that is heard decides, and until two witnesses have spoken a fence waits a call's time for every node that is not known to be silent. `segment.pml` has such a machine, and the old rule as a planted mistake.

The price is that a fence must copy the segment when only one node has the last frame. That node may answer from memory while its disk cannot supply the bytes. Only then does the fence fall back to a shorter witness,
and not if any copy knows of more that was acknowledged.

### A record within a quarter of a second

A node now sends its heartbeat early when it has news, and the leader logs what it hears at once. Each then rests for 75 ms, or for a quarter of a millisecond for each file node if that is more, which bounds the leader's load.
A quiet log's write is on record after the writer's 50 ms and a commit, and a busy log's after at most 150 ms more.

We also ran it with next to no rest (1 ms) and one command in flight. `bench storage --seconds 2` ran in turn on three cores of a busy machine, with cold JVMs and one writer of 200 bytes:

| rest | appends a second | nodes' processor time for an append | the same, over the client's |
|---|---|---|---|
| 75 ms | 434, 91 | 3.1 ms, 14.0 ms | 1.3, 2.4 |
| 1 ms | 140, 63 | 15.4 ms, 35.7 ms | 4.4, 6.2 |

The machine was much busier in the second pair. In both, a Raft commit for every few appends cost more than the appends did, and the time would still not be zero. So the rest stays.

It is not free either. With five new members on that machine, 100 appends a second raised the catalog from 0.27 cores to 0.57, and the five file nodes' heartbeat threads from 0.02 to 0.07.
That is for thirteen commands a second where there were two, and does not grow with the rate of appends. Warm members were not measured. [There are now eight](../decisions/preparing-the-fence.md#the-record-of-lengths).

### A copy that returns is asked

Ten writes made without a catalog were lost, and nothing was listed even after C had returned with all of them. That C is longer than the seal proves nothing, since a plain power cut leaves frames that were in flight. It must know what was *acknowledged*.

| where a copy keeps the writer's word | verdict |
|---|---|
| A trailer after the last frame | Not built. The next append overwrites it, so a power cut under load would often tear it, and every check of a copy's size would need an exception |
| A file of its own, synced with each append | Not built. It doubles the syncs |
| **In each frame's header** | Chosen. Numbers never used their upper 16 bits, so it costs no byte and no sync. No frame follows a log's last, so it says nothing of that |
| **A file of its own, only while the catalog is late** | Chosen for that last frame (`UnrecordedLengths`). A sound cluster seldom writes it |

A seal names the copies that had no say in it. The catalog keeps them (`UnheardCopies`), even after the log is deleted, which a recovery does within seconds. The leader asks each when its node is back.
If it knows of acknowledged entries past the seal, the log is listed as lost, the alert fires, and the copy is kept until an operator has run `refloat lost abandon`.
The entries are not put back: the shards have since taken other writes, and answered without them.

`OldDisksTest` has ten writes, one last write, writes straight before the power cut, and a write in flight that must not be reported. The second failed without the file, and the third without the headers.
What no node had been told before its power went, or for under half a second in the case of the last frame, looks like a write in flight and is not reported.

## Keepers, while the catalog is down

[A second reader](../runs/promise-check-version-6.md#the-arguments-that-no-cure-exists) showed two more gaps in the argument. An outage of the catalog can last for minutes, and other disks are up meanwhile. And a standby that survives has read entries that no disk in reach still has.

| option | verdict |
|---|---|
| Stop writes while the catalog is down | Not built. Every outage of the catalog would be one of all shards |
| File nodes keep all lengths always, in place of the catalog | Not built. A length cannot ride on another file's sync, so each keeper would sync as often as a member does now. And every fence would have to wait for keepers, where now the command that marks the log brings the lengths |
| The writer sends lengths to keepers | Not built. It does not know whether the catalog hears its copies' nodes |
| **Each copy's node sends them, only while the catalog is late** | Chosen. A sound cluster sends and syncs nothing more |

The leader gives each node a list: the next twelve nodes of a ring in which zones and racks take turns, and then the catalog's members (`KeeperRing`). A member needs no quorum to keep a length, so three file nodes with one member left are covered too.
The catalog is *late* once a heartbeat has gone unanswered for 40 ms, or the leader says that its last command has taken 60. Where heartbeats are always slow the 40 ms grow, up to 250, since keepers would only add to the load.
The node then sends its lengths every 120 ms, down the list until four have saved them (`LengthSpreader`).
A keeper treats them as its own: it saves them, and reports them until they are recorded.

A fence can come before those reports, or the catalog may not hear a keeper. So a seal asks every node and member (`LengthRecall`) unless two witnesses have spoken, the catalog hears them, and its leader has been recording steadily for two seconds.
A keeper forgets a length once it is recorded, which may fall between the fence's mark and its question. So the catalog also passes over a seal that is shorter than its record.

A follower reports each length that has stopped growing (`FollowedLengths`), and its own fences go by what it has seen. We first thought of passing the standby's position to its fence. That is too little, since repair or another coordinator may seal first.

`UnrecordedLengthsTest` has these cases. At version 6, which turns all of this off, each of the first eleven sealed five entries of six.

What is left is the argument above, with "catalog" replaced by "every disk that was told". In the first quarter of a second none has been. Later it takes the three copies, the catalog's quorum at the time of the write, and every keeper besides.
Whatever number of keepers is chosen, a fault that takes them all leaves the machines in reach as a plain power cut would. A node also gives up if its twelve file nodes and all members are down together, though a larger cluster may have others.

At first a fence gave a member only 100 ms, and an independent check lost an entry whose one keeper was 200 ms away. With no witness, every keeper now gets a call's time (3 s), as a third copy does.
So a restart while a rack is still silent takes those 3 s longer, once for each coordinator. Beside one witness the wait is 1 s, and beside two 25 ms, since those must then have been restored with their memory. A keeper that is later counts as away.

## A client that survives

[A third reader](../runs/promise-check-version-7.md#the-cures-and-what-is-left) saw that the two histories differ in one more place. A client that outlives the power cut knows of the sixth entry, and was still given the older answer with no word.

| option | verdict |
|---|---|
| Clients report lengths before the seal, as a standby does | Not built. After a power cut the catalog seals by itself, and clients cannot call it. A seal that waited for clients would hold up every recovery, and could never know that it had heard them all |
| Each request shows the heir its client's last edit in that shard | Not built. A shard would have to remember where every earlier owner ended, through splits and merges, and every request would grow |
| A client's report takes the shards offline for everybody | Not built. Its word cannot be checked, so any reader could stop any table. The seal is final by then, so it would save no write |
| **The client compares, reports, and refuses its own requests** | Chosen. No write and no recovery waits for anything more |

From version 8 every reply names its server's incarnation, and how far that log is acknowledged. Replies to reads do too, so a client that has only *seen* the write is covered. The client keeps the highest (`Receipts`).
The coordinator records where each fence ended, in the record that reassigns the shards, and sends new ends with all news of a map (`ReceiptChecker`). So a client knows of a short fence before it knows the heir.
It then fails its requests for the tables that it used on that server, and reports the log each second. `refloat lost list` shows it, and after `refloat lost abandon` the client goes on.

We looked for neighbouring cases:

- A server that restarts at its old address may get its old shards, and answer before the map has come. The first answer of a new incarnation therefore waits for one call to the coordinator, unless the old one's end is known, as it nearly always is.
- A dead server's reply can arrive after the news of its fence. The client keeps the ends, and compares then too.
- The coordinator can change before a client hears, so the ends are in its snapshots. It keeps the last 4,096, for at least a day. (With the number as the only bound, `MonthsSimulationTest` rightly saw them growing.)
- An independent reader of the first draft found two more. A deposed coordinator can fence a log that has been deleted, and tell of an end of 0, so a client only withholds answers until the active one has confirmed the shortfall.
  And a short procedure log would have used a fence's number twice, so each term begins its own range.
- The *procedure* log can be the short one, so that a completed truncation or bulk load is undone. A client shows each new coordinator its last 1,024 operations.
  At first it showed only the last that it had seen completed. But the reader then awaited one that was merely submitted, and was told the outcome of another that had got its id. A submission's reply now has its time, which tells them apart.
  This call goes out as soon as the client hears of the new coordinator. Only restarted servers' answers wait for it, or every takeover would cost such clients a turn of the busy core.
- For the procedure log only the coordinators need die, and then the *servers* know more. The reader lost the record of a flush, after which the server trimmed its log, and its shard could never be recovered, with nothing listed.
  A server now keeps each report of files or of a manifest until that coordinator has outlived it by a second, and otherwise repeats it to the next (`FileReports`). Reports were numbered already, so nothing is lost at all.
  A lost move, split or merge cannot be repeated like that, since only the coordinator knew the rest of its record. Heartbeats carry a server's highest epoch, and one that the coordinator has never given out is listed as a loss. From version 9 [a lost move is adopted](undone-move-left-its-shard-offline.md). After a lost split or merge, the shards can stay offline.

`StoreOnOldDisksTest` rolls every disk back, under a writer, a reader and an operator. With the comparison taken out, each got the older answer. Its cases of a lost submission, flush and move each failed without their cure too.

The write itself is still lost: the client has not kept its bytes, and if it had, putting them back after other writes would be another wrong answer.
A client that never saw the write cannot tell its answers from those of the first history. And if every client that saw it has ended, the argument above holds for every machine.

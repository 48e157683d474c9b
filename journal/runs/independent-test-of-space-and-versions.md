# An independent test of space, versions, backups and exports

At `8372ccef`, by a model that wrote none of it. Real processes shared four busy cores, so no time here says anything about speed.

## What broke

| id | what | found by |
|---|---|---|
| TS1 | [A rewrite that had no room stopped all merges, and then the shard's writes](../bugs/rewrite-without-room-stopped-merges.md) | reading, then the simulation |
| TS2 | [The parts of two exports passed for one](../bugs/dropped-lines-go-unnoticed.md) | a suspicion of its author's, staged |
| TS3 | [One failed rewrite gave most of the ballast to another program](../bugs/rewrite-gave-the-ballast-away.md) | real disks |
| TS4 | [A restore was rolled back to spare an undo, which was deleted all the same](../bugs/rolled-back-restore-still-cost-the-undo.md) | real disks |

All four are fixed. The simulation's storage could have shown neither of the last two: its files take no room until they are committed, and it has no ballast and no margins.

## What held

**Release 0.0.10 and this build at version 10.** Ten real nodes began on 0.0.10. Then only the servers were new, then all but the servers, then all, and then none again, each time after `kill -9` and without load.
In the three middle stages the new client tried an append, two deletes by time, a comparison, a table of any milliseconds, an attribute, read-only and disable. Each was refused.
Bulk loads from both clients, splits, snapshots, clones, backups, drops with undrops and range deletes went through. Release 0.0.10 then showed the same 3,607 versions, found no violation, and restored, verified and deleted the new build's backups in an adopted place.

**The rise to 10 with crashes.** The stored clusters of versions 3 and 5 to 9 were each killed whole three times, within 0.4 s of the catalog's finding a leader, of the coordinator's takeover, and of its becoming active. Each then showed every cell, at version 10, with no violation. No kill is known to have fallen between two of the catalog's steps, which are submitted together.

**Rewrites on full disks**, on three tmpfs disks.

| case | result |
|---|---|
| Three servers each had 46 MB to rewrite, with room for one | Two rounds failed together. All were done within 75 s of the deletes, with a server killed meanwhile, whose shards served again within a second. Every row was right |
| Another program kept taking the last byte, and the rewrite could never fit | Two lost servers, a restart of every node and a drop went through, with every row |
| A restore that was larger than the room | Refused at once |

**A load behind a compaction that is stuck for five minutes** waits, with the table's lock. Writes go on, it can be cancelled, and a split and another load then succeed. That is now a case of `BusyShardsTest`.

**An export saved again in 41 ways** was given to `import`'s reader. Eight gave the same cells, among them CRLF and blank lines, and 33 were refused with the line's number. None was misread. With a first sample, the trial had proved nothing: saving it again changed its quotes, so every variant was refused like its reference.

**Fixes taken out again.** Without BK6's trial write one test fails, and without PC7's demand for an index four do. `norDoesAnExportThatAnotherProgramHasCutOrChanged` fails at the cut at byte 0 without OP7's fix, and at byte 30 without N20's.

**By reading only.** The sweep keeps what it kept before `FileHolder`, and looks in none of the procedure logs' folders, so it cannot take the twin. A late flush of a cancelled load cannot shorten a handover, which counts its edits. `backup adopt` beside a `delete` leaves no entry in any order.

## Changed checks

All of the replaced tests that were compared are as strict, or test what no longer exists, but for three.

- The check that space in files of format 2 comes back unasked had no successor. The stored clusters' files are too small for a survey, so `OldGarbageTest` uses one that release 0.0.10 flushed at version 5. Its case of expiry fails if a survey ignores that a file has no summary. Its case of deletes was not seen to fail.
- `ForgottenCoordinatorTest` had lost its case of a build without versions, rather than turned it round. It has it again.
- `FullDisksTest.twoFullNodesAmongManyStopNothingAndKeepTheirReserves` allows a full node 500 bytes instead of none. That is looser, but a spare's note needs it.

## Not tried

HDFS, a real S3 server without conditional writes, a place that is being copied, more than three file nodes, and the cost of surveys after a rack's loss.
A rewrite that can never fit is still tried about once a minute, and takes the disks to their last 8 MB each time.

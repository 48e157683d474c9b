# Writes stop when there has been no coordinator for long

Id: S20. Status: open.

Found by: a tester of reads and writes, by reading. The developer then showed it by a test.

## What a user sees

While no coordinator is active, a shard takes writes until it has had about a quarter of its server's heap of them, or 256 MB if that is less. A server takes them until it has had twice its heap, or 4 GB if that is less.
Further writes are refused as overload, and time out. Reads go on, and nothing is lost. Start any of the listed coordinators, and the writes go on at once.

A large server that takes a megabyte a second has an hour. One very busy shard can get there in seconds.

## The cause

A flush counts only once the coordinator has recorded its file. Until then the next owner would not know of the file, and would have to replay those edits from the log.
So the limits on what a recovery must replay count flushed edits too, until they are recorded (`Upkeep.overloadOf`, `Upkeep.overload`).
The documents named only the server's limit, and the manual said without a limit that writes go on.

## Why it is open

Those limits are what brings a dead server's shards back within 60 s. Without them, a server that died during a long absence of coordinators would leave a log of any length, and one heir would have to replay all of a shard's part.
The brief promises the 60 s, so we kept the limits. Small heirs have [needed 25 s for 400 MB](recovery-memory.md#what-we-measured) of log that was not split ahead, and none is split ahead without a coordinator either.

Two smaller changes were considered, and neither is a cure:

- *Count only the edits that are in no file.* That is two lines, and writes would go on. But the log could not be trimmed, since only recorded files stand in for it. It would grow until the disks were full, and so would the next recovery.
  A refusal that ends as soon as a coordinator starts would become an outage that goes on after it has started.
- *Drop only the shard's limit.* Writes would stop all the same, at the server's limit, and then one busy shard would have stopped every other shard of its server.

A cure must let the next owner find flushed files without the coordinator's record, as by noting them in the log. That changes who decides which files a shard has, and which files the sweep may delete.
A mistake there loses acknowledged writes, and this bug loses none, so it was not tried.

It breaks the promise that [reads and writes go on while there is no coordinator](../docs/promises.md#promises-that-other-evidence-must-show).

## The test

`UpkeepTest.writesGoOnForAsLongAsThereIsNoCoordinator` shows it, and is expected to fail.

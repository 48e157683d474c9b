# A suspended server returned overwritten values

Id: K6. Status: fixed.

Found by: the independent hunt at `0c425d1a`, among the weaknesses that the journal had recorded.

**How it showed.** A server's machine was suspended, its shards went to an heir, and the heir acknowledged new values. When the
server woke, it answered reads with the old ones. The hunt's reproduction is `SuspendedServer`.

**Cause.** Each append let the server answer reads for 50 ms, by its monotonic clock. That clock stands still while a machine is
suspended, so the woken server thought that it had some of its lease left. A hypervisor can stop the wall clock too, so no second clock would help.

**Fix.** The default lease is 0, and [by now no lease spares a confirmation](lease-outlasts-a-suspension.md). After it has read, a server asks storage whether its log is still unfenced, and answers only then.
Reads that come while one such question is under way share the next (`FenceCheck`).

- The file service has a new call, `Confirm`. A file node answers it from memory, if the token for the log's current segment is still good. Every copy must say
  yes, since a fence can end after reaching one. Nothing is written or synced, so full or hanging disks do not matter.
- If there is no yes within 100 ms (the limit on a copy's lag), the server appends an empty entry instead. That is what leaves a slow node, and what learns of a fence.
  It is also what happens with file nodes of an older version, and always on HDFS.
- Those entries count as 64 bytes of log each. Before, an empty entry counted as nothing, so one unflushed edit could have held on to half an hour of them.
  Now flushing, splitting ahead and trimming treat them like any trickle of writes.
- When storage has next to no room, there are at most twenty such entries a second, as with the old lease. On a full HDFS they go into what is left of the log's last block, which by arithmetic lasts about an hour, since each takes 512 bytes there. After that, reads fail too.
  That was tested in the simulation only.

**Twins that were looked for,** by reading. An unmet condition is logged like any change. "No such family" and scans go through the same confirmation.
The waits of heirs and of closed shards are for a dead owner's lease, and there is none to wait for now. The coordinator answers only after an append
that followed its work, and the catalog's leader only after a poll of its members. Neither uses a clock for that.
One use remained, and has since been cured: a woken server that was not replaced had the cluster's time too early, and could
[return cells that expired while it slept](suspended-server-has-an-old-time.md).

**Tests.** `ReadLeaseTest.asShippedAServerWhoseClocksStoodStillAnswersNoStaleRead`, and the three after it.
`SharedStorageContract.aFencedWriterIsNeverConfirmed`. `LogWriterFaultsTest.aWriterIsConfirmedWithoutAnyDiskButOnlyByEveryCopy`.
The simulation draws leases of 0, 50, 200 and 3,000 ms as before. With 0, half of a server's pauses now stop its clocks and timers too.
The first test was seen to fail with the old default, and the one on piling up without the 64 bytes. A new planted bug, `clock-trusted-without-a-lease`, is caught at seed 5, and the four older ones of leases are still caught.

**Rerun.** `SuspendedServer` had no stale read in six suspensions.

**Cost.** The default of `--lease-ms` went from 50 to 0, and the file nodes' protocol has one more call. Every read waits for one or two
round trips to three file nodes, or on HDFS for a sync. A file node that falls silent holds reads up for about 100 ms. Recoveries no longer wait 50 ms.

Gets of one small row, with all nodes and the client on four cores of a busy machine, in two runs each. HDFS was not measured.

| gets a second | lease of 50 ms | no lease |
|---|---|---|
| one thread | 2,300 to 2,400 (0.4 ms each) | 810 (1.2 ms each) |
| 64 threads | 45,000 to 47,000 | 20,000 to 21,000 |

## Attempts to break it

An independent reviewer read every path that answers a client, and every way in which a segment is sealed: by a fence, by repair, by its writer, as an unused spare, and by `lost abandon`.
Each answer that a client believes is confirmed after it was read, or is itself a durable edit. A restarted file node has no tokens, whatever its disk holds. No stale value was found.
`lost abandon` can end a segment without reaching any copy, if all of their nodes count as dead. A server that still reaches them all could then confirm, just as it could append. That is beyond the fault model.

The simulation passed 150 fresh seeds from 88100000, and the planted bugs of leases are all still caught, the last at seed 131. Seed 37 failed: a woken server [brought an expired cell back](suspended-server-has-an-old-time.md).

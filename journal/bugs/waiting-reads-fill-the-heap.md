# Reads that waited kept flushed memory tables alive, and the server ran out of heap

Id: S1, K5. Status: fixed.

Found by: the independent hunt at `0c425d1a`.

**How it showed.** One client read large values over a slow link while another wrote to the same shard. The server died with an `OutOfMemoryError`, and then
its heir did. The hunt's reproductions are `SlowReaderKillsServers` and `LargePutsKillServer`.

**Cause.** A read took hold of its shard's memory tables, and then waited for the memory budget, for up to a minute. Meanwhile those tables were flushed, and
no longer counted, so writers filled the same room again. Each waiting read kept another set alive.

**Fix.** There are two parts.

- A read never waits for memory while it holds memory tables. It lets go of them, waits for half as much again as it had needed, and begins again
  (`ReadScope.beginAgainForMemory`). So a slow reader cannot make the server refuse other people's writes either.
- A read that waits for storage does hold them. The server counts such tables until their last reader has left (`PinnedMemtables`), also if their shard has been
  closed, and the limit on memory tables then pushes back on writers. Work that needs only files, such as warming the cache, holds only files.

**Tests.** `CostlyReadTest.aReadHoldsNoMemoryTableWhileItWaitsForMemory` and `SchedulingTest.flushedTablesThatWaitingReadsHoldCountTowardsTheServersMemory`.
Both were seen to fail without the fix. `FloodTest` has a heap of 256 MB again, and also runs its five floods at once.

**Rerun.** `SlowReaderKillsServers` held through 5 GB of puts. `LargePutsKillServer` held for ten rounds on 256 MB; in the five whose output was kept, all 144 requests succeeded. One run each.

**Cost.** When memory is short, a read may do part of its work a few times, and reserves up to half as much again as it needs until it is done. A read that
may wait takes one more lock, twice. `FloodTest` takes about twice as long.

**What is left.** A read that fetches from several files side by side still holds those files while it waits for memory. That can delay the end of a compaction until the read's deadline.

## Attempts to break it

The limits on memory were also reached together, with real processes. A server with a heap of 256 MB took puts and gets of 10 MB from eight clients, and small gets from four, until it refused requests for lack of memory.
Meanwhile it inherited about 200 MB of unsplit log. It lived, no request failed, and no small value was wrong. The same held twice on full disks, without the puts.
The dedup tables were not full in these runs, and they had only 20 shards.

An independent reviewer read the fix, and ran `FloodTest` and `BusyWideRowTest`. Nothing was found.

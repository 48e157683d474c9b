# A busy shard was never compacted between frequent loads

Ids: CO15, BP2. Status: fixed in part.

Found by: an independent test of the core at `99824313`.

**How it showed.** A load came every two seconds into a shard that also took puts. After 60 loads it had 120 files and 61 MB, for 1 MB of rows.

**Cause.** Edits that are handed over at a load are older than its file, so compactions wait for the first flush. That came only after 5 s, and the next load came sooner.

**Fix.** The flush comes at once if a compaction is waiting for it. Other shards keep the 5 s, which let their clients' backlog go first. The opening wakes the scheduler, whose next look may be a second away. The bug came with [the handover](truncation-pauses-busy-shards.md).
Each load still cancels a compaction that is running, so one that takes longer than the pause between two loads waits for a longer pause. An independent test at `09933493` saw eleven times the live data that way (BP2). That is open, and `alsoBetweenLoadsWithNoPause` is expected to fail. A load could wait for a compaction that earlier ones have cancelled.

**Tests.** `BusyShardsTest.aBusyShardIsCompactedBetweenLoads…` ended with 4 MB of files for 200 KB of rows without the fix, and now has under twice the rows. Its first draft counted tiny files: 118 without the fix and 20 with it, against a guessed limit of under 20. It now asserts the promise, which is about bytes.

**Cost.** That flush competes with the backlog.

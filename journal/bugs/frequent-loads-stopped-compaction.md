# A busy shard was never compacted between frequent loads

Ids: CO15, BP2. Status: fixed.

Found by: an independent test of the core at `99824313`.

**How it showed.** A load came every two seconds into a shard that also took puts. After 60 loads it had 120 files and 61 MB, for 1 MB of rows.

**Cause.** Edits that are handed over at a load are older than its file, so compactions wait for the first flush. That came only after 5 s, and the next load came sooner.

**Fix.** The flush comes at once if a compaction is waiting for it. Other shards keep the 5 s, which let their clients' backlog go first. The opening wakes the scheduler, whose next look may be a second away. The bug came with [the handover](truncation-pauses-busy-shards.md).
Each load still cancelled a compaction that was running, so one that took longer than the pause between two loads never ended. An independent test at `09933493` saw eleven times the live data that way (BP2).

**The second fix.** The flush before a load says what it is for. A shard that still has a loaded file answers it only when no compaction or survey is due or running, and runs those at full speed. It begins none after 30 s.
The coordinator could have waited for a number of loaded files instead. But only the server knows whether they overwrite each other, and whether its policy will ever merge them.
The first try let the close overtake the report of the compaction that it had waited for, so the output became a stray. And a survey did not call for the early flush, as a compaction does.

**Tests.** `BusyShardsTest.aBusyShardIsCompactedBetweenLoads…` ended with 4 MB of files for 200 KB of rows without the fix, and now has under twice the rows. Its first draft counted tiny files: 118 without the fix and 20 with it, against a guessed limit of under 20. It now asserts the promise, which is about bytes.

**Cost.** That flush competes with the backlog.

`alsoBetweenLoadsWithNoPause` demanded under twice the rows at the instant of the last commit, when that load's file and the one that it overwrites must both be there. It now demands under two and a half times after every load, and under twice two seconds after the last.
A load into a shard that is behind takes longer.

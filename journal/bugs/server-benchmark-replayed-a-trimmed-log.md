# The server's benchmark replayed a log that had been trimmed

Id: S30 (a fault of a benchmark). Status: fixed.

Found by: a developer, who ran `ServerBenchmark`.

**How it showed.** At its last step the heir refused to open the shards, with errors such as "edit 5263 follows edit 0".

**Cause.** The server was right. A server [splits its log ahead](../decisions/recovery-splitting-ahead.md) into runs, reports a manifest of them, and then trims the log that they cover.
The benchmark plays the coordinator, and handed the heir what was left of the log but not the manifest. The heir saw that the first edits were missing, and refused to serve part of a shard's history.

To be sure, we once handed over the manifest too, as the real coordinator does. The log began at entry 14,104, the manifest covered everything before 16,882, and all 400 shards opened.

**Fix.** The benchmark measures the replay of a whole log, so its servers now do not split ahead. It passes, with its check unchanged: the heir replayed all 2,130,000 edits, in 1.8 s on three cores.

**Test.** The benchmark itself, which failed before. It takes half a minute and is not among the tests. `SplitAheadTest` covers recovery with a manifest.

**Cost.** None for the store. The benchmark's figures for writes leave out the work of splitting ahead.

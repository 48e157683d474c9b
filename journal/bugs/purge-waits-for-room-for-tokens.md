# A purge frees nothing while its tokens have no room

Id: CO20. Status: fixed.

Found by: an independent test of the core at `c383f078`, on real processes.

**How it showed.** After 150,000 puts with idempotency tokens and a flush, another program left 20 MB on each disk. `truncate --purge` completed, but 90 s later nothing was freed and storage was still full, in both runs. Without tokens the space was free in 8 s.

**Cause.** The old files stay until the shard's first flush has taken over their write history. That file has no cell, but up to 8 MB of tokens, and `DiskReserve.admitFile` refuses a file of over 1 MB on exhausted disks. By reading, `delete-range --purge` has the same fault.

**Options.** Two were rejected by reading. To renew the table whenever disks are exhausted would forget the tokens, so a retry could bring a deleted write back. To admit files of 8 MB would let every flush and compaction take the room that is kept for logs. Storage would have to know which files free others.

**Fix.** It is now [told that](../decisions/making-room.md). The first flush after rows were cleared may use as much of the reserve as the cleared files have.

**Test.** `HeldUpOperationsTest.aPurgingTruncationMakesRoomThoughItsShardRemembersManyTokens` was the expected failure, and passes. The same steps pass without tokens.

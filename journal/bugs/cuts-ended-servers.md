# A reader ended servers by asking for cuts, and saw deleted keys

Id: GT1, GT5. Status: fixed.

Found by: an independent test of the gateway and of roles at `4aec7cd4`.

**How it showed.** Threads of one `read-only` client called `cutKeys(table, key, 256)` on a table with keys of 4,000 bytes. The shard's server, with 1 GB, ran out of heap within a minute, and so did its heir (GT1).
And one call gave a reader the keys of 180 of 200 deleted rows, in a disabled table (GT5).

**Cause.** `cutKeys` reused the call by which a coordinator finds a split key. That was written for a few trusted calls. It let 8,192 run at once, each with 4,096 samples and no deadline, and worked on after the coordinator had given up.
Its keys came straight from the files, and passed none of a read's checks.

**Fix.** `ReadersCuts` cuts one shard of a server at a time, with at most 1,024 samples, and stops when the coordinator's call would time out. At most 256 calls wait, so the choice of a split key always gets in. Whoever is not served gets no keys, as for a shard that is moving.
Each cut is then moved to the first row that a scan returns, before the next cut. That scan goes through the server's own door for clients, so one place still decides what is deleted, expired or disabled.

**Not built.** To call `Shard.scan` directly would have been shorter. But a read that hides an expired cell records that for good, and only the clients' door first checks that the server's time is right.
To share one sampling among all who ask needs a key for the shard, the parts and the files, and the turn bounds the memory without it.

**Cost.** A reader who floods a server with such calls leaves other callers without cuts, so their jobs are less parallel. Over 64 parts there are fewer than 16 samples for each, and 4 at the most parts. A cut that is followed by more deleted rows than one page passes is left out.
The scans count as a nameless caller's. No format or message changed.

**Tests.** Both of `ReadersCutsTest` were seen to fail without the fix. The tester's two cases were run once more, and held: no node ended in 92,047 calls, and a put to another table took at most 442 ms.

**Not changed.** A shard's own bounds are keys that any reader can list, and a split may choose that of a deleted row.

# Small operations killed every coordinator, and tokens were forgotten early

Id: C7, K31. Status: fixed.

Found by: the independent hunt at `0c425d1a`.

**How it showed.** With heaps of 256 MB, 10,000 merges behind a hold, of shards with keys of 4 KB, ran the coordinator out of memory. So did 60,000 requests that
were all refused, with long names and tokens. They were in the procedure log, so every successor died too (C7). And a token was forgotten after 100,000 later operations,
so that a retry then ran its operation a second time (K31).

**Cause.** Live operations and outcomes were bounded by number, not by size. Each queued operation had its own copy of its locks' names, which held whole keys.
A snapshot held all of the engine's part again in one buffer. And a token lived only as long as its outcome.

**Fix.** All of it now has a share of the heap (`Retention`).

| what | share | with 256 MB, about | when it is used up |
|---|---|---|---|
| live operations | 1/6 | 20,000 usual ones | new submissions are refused as overload |
| outcomes | 1/16 | 28,000 usual ones | the oldest is forgotten, but not its token |
| tokens, kept for a day as digests | 1/8 | 350,000 | new submissions are refused as overload |

Recoveries and the balancer's operations have no token, and are never refused. A retry whose outcome is gone gets its old id, and is then told that the
operation ended too long ago. A lock of a shard whose key is over 64 bytes is named by a hash. The snapshot is written and read in chunks of 64 KB.

**Tests.** `TransactionsTest.aTokenIsRememberedHoweverManyProceduresEndAfterIt` and
`OperationsTest.theLocksOfShardsWithLongKeysHaveShortNamesThatStillTellThemApart` failed on the code before the fix. The three tests of `MemoryTest` failed with
the shares made endless. The hunt's reproductions `QueuedLocks` and `ManyOperations` now hold.

**Cost.**
- A coordinator takes about 1,400 operations a day from clients for each MB of its heap. After a flood of that many, it refuses more until the oldest tokens are a day old, or until it is restarted with a larger heap.
- In a heap under 1 GB, outcomes are listed for fewer than 100,000 operations.
- The snapshot has a new format, and the old one is not read.
- The benchmark of procedures now keeps tokens for a second, since no heap holds a day of its rate.

## Attempts to break it

An independent reviewer read the change, and found nothing. These are sums, and not runs:

- `drill stuck-lock` queues 10,000 operations and `drill split-burst` 4,000. The least default heap, 256 MB, holds about 20,000, and 27,000 outcomes.
- `drill coordinator-restart` submits about 400,000 operations for its ten million entries. Their tokens need a heap of 320 MB, which is the default on a machine of 8 GB.
- `drill fleet` has heaps of 4 GB, which hold 100,000 live operations and five million tokens.

A retry whose outcome is forgotten is not run again. `Admin.run` then fails with `NOT_FOUND` and an *unknown* effect, which is true.
Nobody has filled all three shares at once. When the tokens' share is full, a drop or `lost abandon` is refused like any other operation.

# An independent review of the store

The reviewer wrote none of `procedure`, `coordinator`, `server`, `shard` or `client`, and read them against
[the promises](../promises.md). The method was reading; nothing here was measured on real processes. No way was
found to lose or double an acknowledged write. Each finding below has a test that failed before its fix.

## Three changes to fault tests

| change | verdict |
|---|---|
| `f7c0cc9`, a log split takes a moment under the crash harness | Stricter in one way and weaker in another. Steps now see a shard being recovered, but the old schedule, in which a recovery is over before a waiting step looks, was no longer tried. `CrashAtEveryRecordTest` now runs both |
| `598c924`, slower fences in the duel test | Stricter. Every old case remains, with the same assertions |
| `2a2e848`, the workload on mixed rows | At least as strict. Checks and seeds are unchanged. Deletes stay near 3 in 8 of those writes, and each now removes something and is looked at by the next write. What was given up, deletes of absent rows, could show nothing |

## Found and fixed

| what went wrong | now | test |
|---|---|---|
| A server that had been replaced said "no such family" with no lease, so a valid request could be called wrong | that verdict needs the lease, as data does | `ReadLeaseTest` |
| One change that incremented many cells of 10 MB read them all into memory. The client would take it to each heir in turn | it reads about 32 MiB at most, and is then invalid | server `ExcessTest` |
| Retry memory was capped for each shard only. 400 shards could take 12 times the spare heap | the largest are halved once all together pass an eighth of it | the same |
| A stamp of 2^63-1 could become a shard's horizon, which is stored, and which no later stamp could pass | refused. The limit moves with the clock, since a fixed one has the same flaw | the same |
| One call with a false generation made a process refuse every coordinator until restarted | each incarnation keeps its own highest generation | the same |
| A report of files that the coordinator called invalid was sent for ever, blocking all later ones and in the end all writes | the incarnation ends, and is recovered from its log | the same |
| A batch of countless empty items got a refusal for each | one error, above 100,000 items | the same |
| A report over 28 MB deposed the coordinator, and its sender would try each successor. Honest servers could get there: 512 compactions with keys of 4 KB | servers send about 1 MiB at a time; over 12 MiB is refused. So is an endless address in a join | both `ExcessTest`s |
| A batch of opens could outgrow a message in the same way, and never arrive | batches are cut by size too | `PendingCommandsTest` |
| A table of a million shards was accepted on any cluster, durably, whatever memory that takes | at most 10,000 for each server | coordinator `ExcessTest` |
| Heartbeats were the one thing posted to the engine with no bound | 20,000 may wait | the same |
| A server that answered calls but sent no heartbeats was never evicted, though it could report neither a stalled log nor a flush | evicted after 15 s, unless most are mute | `FailureDetectionTest` |
| Terms of under 5 minutes never swept | the sweep goes by the log's clock, which runs on between terms | `GarbageTest` |
| Dead names were kept for ever | forgotten with their recovery, 256 recoveries later | `ServerRegistryTest` |
| A leader that could not begin looped for ever, leaving a log each time | the runner stops with the reason after five tries | `BeginningTest` |

Two things were untested and proved right: the refusal of operation 100,001, with a recovery still going through
(coordinator `ExcessTest`); and client timestamps with limits on versions and age, through recovery, split and merge
(`VersionsTest`). The recorded load still uses neither.

## Examined and found sound

- Takeover with the taker paused at each step; late truncation by a deposed process; a missing log.
- Read leases across a second death, a change of coordinator, and a close.
- Trimming against an edit that is being added, a flush that is not yet recorded, and a discarded shard.
- Deletion: counts of shared files through split and merge; the sweep's stale image; late outputs of splitters.
- Inherited pieces. Split and merge flush first, so a shard never holds one epoch's pieces twice for one row.
- Late, doubled and reordered commands; answers to orders that have been withdrawn.
- Most logs stalled for good: nobody is evicted, but appends fail in the end, and the servers resign.
- The client's count of attempts in doubt, and its new stamp after `FORGOTTEN`.

## Left open

- Replay checks that an epoch's edits have no gap, and that the edit before its first piece is no later than the latest
  checkpoint in the shard's files (`WalReplayTest`). That misses a lost first piece if a compaction has since written a
  later checkpoint. A lost last piece, or only piece, is never noticed: nothing records where an epoch ended, and that
  takes new formats. No path that loses a piece was found: this is a missing second line of defence.
  (Since then, heartbeats say [how far a log must reach](../decisions/storage-cluster-identity.md#a-log-that-is-missing-or-short).)
- A client's request is now [screened before it is parsed](../decisions/protocol-screening-requests.md), but a node's is not. There is no
  authentication: a hostile peer can exhaust a node's heap, or fill the coordinator's 100,000 waiting requests.
- Reads of very large cells are bounded one by one, but not all together in bytes. Nor are queued creations of tables.

# A truncation keeps thousands of busy shards closed

Id: RV4. Status: fixed in part.

Found by: an independent test of recovery at `67bf8071`.

**How it showed.** A table of 18,000 shards on three servers was truncated under 1,000 writes a second. Its first shards were closed for 70 s, and requests failed. With 12,000 a read waited 41 s.

**Cause.** The flush takes minutes, so every shard has new edits by its end. Each close then writes a file, and none reopens before the last has closed.

**Fix so far.** The operation is [rolled back after 45 s](healthy-shards-stayed-closed.md), which is within a request's timeout.
A first limit of 30 s was tried with 12,000 shards on three cores: a read waited 30.6 s and no request failed, but a truncation that had completed before was rolled back.

**What is left.** The pause should be that of a split. These were considered, and none was built:

| idea | against |
|---|---|
| Flush again until little is left | Shards are flushed at about 90 a second, and dirtied ten times as fast |
| Hand the last edits over, as a split does | Heirs would have to replay outcomes without rows, which needs a new stored form. All handovers share 16 MB, which about three times this load would fill |
| Close and reopen a few shards at a time | The range would no longer go at one instant |

**Test.** `HeldUpOperationsTest.aTruncationOfManyBusyShardsPausesThemOnlyBriefly` is expected to fail.

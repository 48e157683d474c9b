# Returned values pushed other clients' outcomes out of a shard's memory

Id: TC1. Status: fixed.

Found by: an independent test of cluster version 11's appends.

## How it showed

One client sent 600 appends that each returned 100 KB. Another had 20 increments under way, whose replies were lost. Then the shard's server was killed.
All 20 ended as `FORGOTTEN`, with an unknown effect. Nothing was applied twice.

That is [R3](poisoned-stamps-stopped-other-clients.md#what-is-open), which was stated as a limit because it took a hostile writer. It now took only HBase's `Append`, which returns its value by default.

## Cause

A returned value is remembered with its outcome, so 128 of the largest fill a shard's 32 MB. A client lets go of none while any earlier request of its own is open, as one to a lost rack is for a minute.
A living server makes that caller pay. But a replay knows no senders, and a checkpoint has one horizon for all.

## Fix

If values take over a third of the memory, the oldest *values* go, and their changes stay known as applied. No horizon rises. Only a retry of such a change is told `FORGOTTEN`.
No stored form changed: a change that reads values and was applied has at least one, so an outcome with none has lost them.

| option | why not |
|---|---|
| Have the client with the most bytes pay, in a replay too | Its horizon still goes into the checkpoint, and others' changes that never arrived then count as forgotten |
| Always drop values first | A memory that is full of old, small outcomes would drop values of a second ago |
| Refuse appends while the memory is full | One stuck request would stop its client's appends on healthy shards |

None of the three was built.

**What is left.** A change with an idempotency token that has no start time, and whose values were dropped, is stamped anew until it times out. Gateways send no such change.

A change that only returned values also passed for a delete on full disks, and logged up to 256 KB into the reserve. It is now refused there.

Tests, seen to fail without the fix: `RetryTest.returnedValuesThatFillTheMemoryCostNoOtherChangeItsOutcome`, and a line of `FullStorageTest`.

# An append that was reported as refused was stored

Ids: HB4 and VH3. Status: fixed in part.

Found by: an independent test of HBase's API at `4aec7cd4` (HB4), and one of the first fix at `a6bb0034` (VH3).

## What a user saw

A batch appended to 600 values of 200 KB, and their server was killed. Up to 15 appends failed with `DoNotRetryIOException`, which promises that nothing has changed, and all of those were stored.

## Cause

There were two. A shard remembers [32 MB of returned values](returned-values-pushed-out-retries.md) for retries, and one batch had 120 MB out, since it counted only the bytes that it sent. So some retries were `FORGOTTEN`.
And `Failures` gave that the exception of a refusal, though its effect was unknown.

## Fix

A failure whose effect is unknown is a `SocketTimeoutException`, whatever its code. That now holds for an admin's questions about no one table too.

A batch now sends its appends in waves that return at most 16 MB (`AppendWaves`). It expects each to be as large as the largest that the batch has got back, and until then as large as any can be, which allows 64.
A fixed 64 for every wave would have cost small appends a round trip for each 64. To read the value back after a `FORGOTTEN` would be wrong if another append had followed.

**VH3.** The first fix ended a whole part of the batch after those 64 appends. A delete before that cut hid no put after it, so a batch of 66 small actions revived a deleted cell. Now only the appends wait, and a row's puts and deletes are gathered as if there were no waves.
To keep every row's markers for the length of a batch would have missed deletes with no timestamp.

## Cost

One more round trip for a batch of over 64 appends that return their values.

## What is left

The [stated limit](../../docs/using/data-model.md) can still be reached by several large batches to one shard, or by one whose later values are far larger than its first. A failover then gives a timeout with an unknown outcome, which is true. No client can know a value's size before it is returned, or what other clients have out.

## Tests

`FailuresTest` for the exception, `BufferedMutatorTest` for VH3, and `BatchStepsTest` for what a batch has out. Values that grow within a batch are its expected failure.

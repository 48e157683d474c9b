# An append that was reported as refused was stored

Id: HB4. Status: fixed.

Found by: an independent test of HBase's API at `4aec7cd4`.

## What a user saw

A batch appended to 600 values of 200 KB, and their server was killed. Up to 15 appends failed with `DoNotRetryIOException`, which promises that nothing has changed, and all of those were stored.

## Cause

There were two. A shard remembers [32 MB of returned values](returned-values-pushed-out-retries.md) for retries, and one batch had 120 MB out, since it counted only the bytes that it sent. So some retries were `FORGOTTEN`.
And `Failures` gave that the exception of a refusal, though its effect was unknown.

## Fix

A failure whose effect is unknown is a `SocketTimeoutException`, whatever its code. That now holds for an admin's questions about no one table too.

A part of a batch now has at most 16 MB of appends' values out. It expects each to be as large as the largest that the batch has got back, and until then as large as any can be, which allows 64.
A fixed 64 for every part would have cost small appends a round trip for each 64. To read the value back after a `FORGOTTEN` would be wrong if another append had followed.

## Cost

One more round trip for a batch of over 64 appends that return their values. A delete before that cut hides no put after it, unless it is of the last row and has a timestamp of its own.

## What is left

The [stated limit](../../docs/using/data-model.md) can still be reached by several large batches to one shard, or by one whose later values are far larger than its first. A failover then gives a timeout with an unknown outcome, which is true.

## Tests

`FailuresTest` for the exception, and `BatchStepsTest` for what a batch has out.

# One caller's stamps left other clients unable to write to any table

Id: R3. Status: open.

Found by: the independent hunt at `0c425d1a`.

What first showed is fixed. What is open is described at the end.

Each change carries a *stamp*, which is roughly its client's time. A shard's *horizon* is the highest stamp whose outcome it has forgotten, and it takes only changes above that as new.

**How it showed.** A hostile writer sent one table five valid changes, with the highest stamp that a shard accepts: 2^62 ms ahead of the cluster's time. An ordinary client wrote there once.
Later the cluster's time fell back by some seconds. From then on every write of that client, to any table, was `INVALID`.

**Cause.** The five changes filled the shard's memory of outcomes, so their stamp became its horizon. A client that is told of a horizon raised all its later stamps above it.
They then ran just under the limit, and just over it once the time had fallen back.

**Fix.** A client still raises all its stamps for a horizon of up to 2^61, which covers any clock and leaves as much room again. A higher one is heeded only for the shard that told of it.
And a shard always accepts the stamp just above its horizon, whatever the time.

**Tests.** The client's `WriteTest.aHorizonAtTheLimitOfAllStampsIsHeededOnlyByItsOwnShard`, and `RetryTest.aStampJustAboveTheHorizonIsAcceptedAlsoAfterTheTimeHasFallenBack`. Both failed without the fix.
The hunt's reproduction `PoisonedStamps` now holds.

**Cost.** No format or message changed. On a shard that was attacked in this way, a client learns the horizon anew after each move, for one more round trip.
If the reply to that one write is lost too, it ends as unknown.

## Attempts to break it

An independent reviewer read the new stamps against the shard's memory of outcomes. A stamp is raised only while no attempt is in doubt, so no change can be applied twice.

There is one more cost on a shard that was attacked. Every client then uses the stamp just above its horizon, so when its memory of outcomes is full it forgets all of them at once, and not only the oldest.
A write whose reply is lost at that moment ends as unknown.

## What a user sees

While a hostile writer sends one shard changes under thousands of client ids, another client's write to that shard ends as unknown if its reply is lost. Nothing is applied twice, and no answer is wrong.
Stop that writer, or with TLS revoke its name.

`DedupTableTest.aWriterWithManyIdsAndHighStampsPushesOutNoOtherClientsOutcome` shows it, and is expected to fail. The memory of outcomes is bounded, and knows callers only by the ids that they choose.

## Why it is open

When that memory is full, a shard can forget an outcome or refuse a change, and it cannot tell a thousand honest clients from one caller with a thousand ids. Each small change that we considered is no better, or worse:

- *Forget the highest stamps first.* The horizon would rise above every honest stamp, which is the first half of this bug again.
- *Refuse stamps that are far ahead.* The same flood with true stamps pushes out the oldest outcome just as well. And honest clients whose clocks are wrong would be refused.
- *Refuse changes while the memory is full of recent outcomes.* The hostile writer would then stop all of the shard's writes, where now it makes a rare one end as unknown.

A cure needs a share of the memory and a horizon for each certificate, in the log and the checkpoints. That changes both formats and the rule that keeps a change from being applied twice, and does nothing without TLS.
"Unknown" is a true answer, and a mistake in that rule would give false ones, so it was not tried.

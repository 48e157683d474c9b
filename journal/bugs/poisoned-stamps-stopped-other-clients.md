# One caller's stamps left other clients unable to write to any table

Id: R3. Status: fixed in part. The rest is open.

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

## A share for each caller

While a hostile writer sent one shard changes under thousands of client ids, the shard forgot other clients' outcomes first. A write of theirs whose reply was lost then ended as unknown.

Each change now comes with its `Sender`: its connection, its machine and its certificate. When the memory is full, the narrowest of those that has over a third of it loses its oldest outcomes. Others lose only what is over five minutes old.
And a client that is remembered has a horizon of its own, which only the loss of its own outcomes raises.

Neither is stored. The sender only chooses what is forgotten, and never what counts as new, so a retry from another address cannot be applied twice. We rejected a horizon for each sender for that reason.

`DedupTableTest.aFloodPushesOutOnlyItsOwnOutcomes` was seen to fail without the share, for each kind of sender. `noTokenOrChangeIsTakenForNewWhoeverSendsItAgain` checks safety under random senders.
The cost is 40 more bytes for each client in each shard. A busy caller may also get only a third of the memory, if others have filled the rest within five minutes.

## What is open

The log does not say who sent a change, and a checkpoint has one horizon. So others' writes can still end as unknown if the flooded shard is recovered or moved while their replies are lost, and so can a client's first write to it.
A flood with high stamps also has the shard refuse idempotency tokens that have a `start_time`, since those cannot be stamped anew. Nothing is applied twice. Stop that writer, or with TLS revoke its name.

The expected failure, `DedupTableTest.aWriterWithManyIdsAndHighStampsPushesOutNoOtherClientsOutcome`, has no senders, as a replay has none.
A cure needs the sender in each edit, and in checkpoints each client's horizon and one for tokens. That was not built. Each smaller change is no better, or worse:

- *Forget the highest stamps first.* The same flood with true stamps does as much harm.
- *Refuse stamps that are far ahead.* Honest clients whose clocks are wrong would be refused.
- *Refuse changes while the memory is full of recent outcomes.* The hostile writer would then stop all of the shard's writes.

### An attempt that failed: refuse only the flooder

If a flood never filled the memory, nothing would be forgotten, and no format need change. So we had `admits` refuse a machine that held over a third of a memory that was half full. With a memory of 1 MB:

| case | result |
|---|---|
| a flood with high stamps, and then a move | held. The horizon did not rise |
| the same three times | the third move lost the honest outcome, and left the horizon at 2^61. After a move the flood belongs to nobody, so its sender gets another third |
| one flood, and the server's budget halves the shard's memory | the horizon was 2^61 |
| one honest machine with short-lived clients | refused after 1,457 of them |
| one honest client with one change that does not end | refused after 198,176 more |

So it only puts the harm off, and refuses honest writers where today their oldest outcomes go unmissed. It was taken out again.

The change of format was not tried. It would not be a whole cure either. A client that a shard has never seen, and a token, can only be judged by a horizon that they share with others.
That could be one for each certificate, but then a retry under another name would be applied twice.

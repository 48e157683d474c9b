# Through a gateway, an abandoned attempt can land after its retry

Id: K18. Status: open.

The gateway's own part in this is fixed. What is left cannot be, as long as Bigtable's clients send no token.

## What a user sees

A Bigtable client gives up on a delete or a put, and sends it again. If the network, or a paused gateway or server, has only held the first attempt up, it can still take effect later, and undo what was written in between.
Give each attempt a deadline of over 70 s and each put a later timestamp than the last, or use Refloat's own client, whose retries are applied exactly once.

## What was fixed

**How it showed.** We reproduced it in virtual time. One gateway is cut off from the store. Its caller gives up on a delete after 10 s, sends it through another gateway, and then writes a new value.
When the first gateway could reach the store again, it deleted the new value.

**Cause.** The gateway went on sending a write for up to 70 s, though its caller had left. So any outage that was longer than the caller's deadline could do this.

A twin: in a batch, the entries of a row that must be read first went on after one whose outcome was unknown, so that one could land after them.

**Fix.** When a call ends in any way, its writes are given up, and never sent again (`Table.abandoningWritesWhen`). A copy that is still on its way to a shard is refused there
if that gateway has meanwhile told the shard that it has finished with it. In a batch, nothing follows an entry of the same row that has failed, unless that one was itself at fault.

**Tests.** The first three of `AbandonedAttemptTest`. All failed without the fix.

**Cost.** A write whose caller has left is now less likely to be applied. It was never promised to be.

## Why the rest has no fix

Take two histories. In one, a delete is held up on its way to the gateway, its caller sends it again and writes a value, and then the first arrives.
In the other, the caller deletes, writes the value, and really deletes again. The gateways receive the same bytes in the same order, since a request has no id, and its deadline is given only as the time that is left.
The last delete must be applied in the second history, so it is in the first. The caller's cancellation travels behind the request, and comes too late.

Between a gateway and a server, a deadline on the cluster's time could narrow the window further. We did not build that, since it would leave this case as it is.

`AbandonedAttemptTest.anAttemptThatTheNetworkHeldUpIsNotAppliedAfterItsRetry` shows it, and is expected to fail.

## Attempts to break it

An independent reviewer broke the fix in two ways. Both are fixed, and each test was seen to fail without its cure.

**Operations were left out.** A gateway that was cut off went on submitting a `DeleteTable` for 70 s after its caller had left. It could drop a table that had been made again and filled meanwhile.
The submission now stops with the call, for creations and alterations too. Test: `AbandonedAttemptTest.theDropOfATableIsNotSubmittedOnceItsCallerHasGivenItUp`.

**Abandoned writes escaped every bound on memory.** This was new with the fix. Such a write failed at once, so neither the gateway nor the client counted it any more. But it stayed in its lane's queue
behind any write that still waited, or in a call to a slow server. In the test, all of twenty abandoned values of 1 MB were still held. So impatient callers could have filled a gateway's heap, though we did not run it that far.
A lane now sweeps them out once they are an eighth of its queue, and one that is in a call fails only when that call has ended. It is still never sent again. Tests: the last two of `AbandonedWriteTest`.

By reading, exactly-once holds: an abandoned write keeps its number, and its effect is `NONE` only if no copy is in doubt. The first test of `AbandonedWriteTest` checks the effects.

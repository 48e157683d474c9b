# Through a gateway, an abandoned attempt can land after its retry

Id: K18. Status: open.

Found by: the independent hunt at `0c425d1a`, among the weaknesses that the journal had recorded.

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

The gateway could ask the caller's connection whether it still waits, with a ping, before it writes. But the caller may give up just after it has answered, and the gateway may be paused just after it has heard.
Only the shard can make the last check, and it needs something that the caller knew when it *began* the attempt, such as an id or an absolute deadline. Bigtable's clients send neither.

`AbandonedAttemptTest.anAttemptThatTheNetworkHeldUpIsNotAppliedAfterItsRetry` shows it, and is expected to fail.

## The part between a gateway and a server

The copy that is held up may also be the gateway's own. The gateway answers `DEADLINE_EXCEEDED` after 70 s, or its caller leaves, while that copy is in the network or in a paused server.
The shard refuses it only if the same gateway has since sent it a write, at a time when it had no older request open. We went through four ways to close this part, on paper, and built none.

| way | what it leaves |
|---|---|
| The gateway answers no error until it knows the outcome | The caller's own deadline, or a broken connection when the gateway dies, starts the same retry. A gateway can hold back neither |
| The gateway cancels the write at the shard | The cancellation must cross the link that holds the write up, and a dead gateway sends none |
| The write carries a deadline on the cluster's time | A caller may cancel and retry long before its deadline, and a server with a wrong clock would still take the write |
| The gateway first fetches a version of the row, and the shard applies the write only if that is still the version | This does stop every copy that is held up *after* the fetch. A gateway that is paused just *before* it gets a fresh version, and the write lands as before |

The last is the only one that closes anything. It would cost a second round trip for every write, a version for each row that survives moves and deletes, and writers to one row who refuse each other.
And a caller could rely on nothing more than now, because when its deadline passes it cannot tell on which side of the fetch its attempt is.

**The window has since been narrowed.** A change tells its server how much longer its sender will wait, and a server begins none that has waited longer, for a processor or for storage.
A gateway gave its own 70 s there, whatever its caller's deadline, so a busy server could begin a write a minute after its caller had tried again. It now gives what is left of the caller's deadline.
`AbandonedAttemptTest.theStoreIsToldOnlyTheTimeThatTheCallerHasLeft` fails without that. The cost is that a server turns down a write with a short deadline sooner, and serves it before those with longer ones.
Four ways in which a write was still begun after that deadline were [closed later](bug-write-begun-after-its-deadline.md).
Time in the network, or in a server that is paused before it has read the request, is still counted by nobody. A cancellation before the deadline is not passed on, since the call to the server carries other callers' writes too.

## Attempts to break it

An independent reviewer broke the fix in two ways. Both are fixed, and each test was seen to fail without its cure.

**Operations were left out.** A gateway that was cut off went on submitting a `DeleteTable` for 70 s after its caller had left. It could drop a table that had been made again and filled meanwhile.
The submission now stops with the call, for creations and alterations too. Test: `AbandonedAttemptTest.theDropOfATableIsNotSubmittedOnceItsCallerHasGivenItUp`.

**Abandoned writes escaped every bound on memory.** This was new with the fix. Such a write failed at once, so neither the gateway nor the client counted it any more. But it stayed in its lane's queue
behind any write that still waited, or in a call to a slow server. In the test, all of twenty abandoned values of 1 MB were still held. So impatient callers could have filled a gateway's heap, though we did not run it that far.
A lane now sweeps them out once they are an eighth of its queue, and one that is in a call fails only when that call has ended. It is still never sent again. Tests: the last two of `AbandonedWriteTest`.

By reading, exactly-once holds: an abandoned write keeps its number, and its effect is `NONE` only if no copy is in doubt. The first test of `AbandonedWriteTest` checks the effects.

# Through a gateway, an abandoned attempt can land after its retry

Id: K18. Status: the late write that is left is open. The refusal of a slow clock's prompt write is open.

Found by: the independent hunt at `0c425d1a`, among the weaknesses that the journal had recorded.

An attempt that its caller gave up on the way to the gateway is never begun, since the gateway [pings the caller first](#the-ping). [What is left](#what-is-left) needs a proxy, or a second delay.

## How it showed

A Bigtable client gives up on a delete or a put, and sends it again. If the network, or a paused gateway or server, has only held the first attempt up, it can still take effect later, and undo what was written in between.

## What was fixed

**How it showed.** We reproduced it in virtual time. One gateway is cut off from the store. Its caller gives up on a delete after 10 s, sends it through another gateway, and then writes a new value.
When the first gateway could reach the store again, it deleted the new value.

**Cause.** The gateway went on sending a write for up to 70 s, though its caller had left. So any outage that was longer than the caller's deadline could do this.

A twin: in a batch, the entries of a row that must be read first went on after one whose outcome was unknown, so that one could land after them.

**Fix.** When a call ends in any way, its writes are given up, and never sent again (`Table.abandoningWritesWhen`). A copy that is still on its way to a shard is refused there
if that gateway has meanwhile told the shard that it has finished with it. In a batch, nothing follows an entry of the same row that has failed, unless that one was itself at fault.

**Tests.** The first three of `AbandonedAttemptTest`. All failed without the fix.

**Cost.** A write whose caller has left is now less likely to be applied. It was never promised to be.

## The wrong guess

We argued that the rest had no fix, because clients send nothing that they knew when an attempt began. We had read the requests and not their headers.
Google's Java client, and so `bigtable-hbase`, sends `bigtable-client-attempt-epoch-usec`. With `grpc-timeout` that is an absolute deadline, on the caller's clock.

## From the caller to the gateway

This was the first cure. Its refusals are now only for callers behind a proxy, and for attempts with no time left.

`CallerClock` keeps, for each connection, the least difference between an attempt's arrival and its stated beginning. Whatever an attempt shows above that is taken off its timeout. The hard part is when the least may *rise*.

| rule | what goes wrong |
|---|---|
| Trust the caller's clock | A caller that is behind by its timeout is refused for ever |
| The least of the last minute | After an idle minute, and on a new connection, a late attempt is its own measure and passes |
| Learn from each refusal | Of two attempts that were held up together, the second passes |
| **Start from equal clocks, and rise only on proof** | A caller whose clock is behind may be asked once to come again |

There are two proofs. No attempt was sent before its connection was made, which clears a caller whose first write follows its connecting. And an attempt that seems to have spent over half of its timeout is answered `UNAVAILABLE`, with `RetryInfo` and a routing cookie that holds the gateway's time.
The client then repeats it at once, even an increment, and returns the cookie, which bounds the new attempt's age. `CallersClockTest` shows that with the real client, whose program sees no error.
A library too old for cookies is believed once all its attempts have seemed late for 3 s. Until then it sees errors, and two long delays in a row can deceive it. `HeldUpAttemptTest` has the cases.

## From the gateway to the server

A server counted a change's timeout from when it *read* the request, so time in the network or in a paused server was free. Now each reply to a gateway has a reading of the server's monotonic clock.
The next request says when it was sent by that clock, and `TransitTime` takes the difference off its timeouts. No wall clock is involved, and the server keeps no state.
A gateway without a reading from the last 10 s is refused with one, which costs a round trip. Refloat's own clients do not take part. `HeldUpWriteTest` pauses a server with a delete in its socket.

## What is Bigtable's own

Take two histories. In one, a delete is held up, its caller sends it again and writes a value, and then the first arrives. In the other, that first delete is another caller's, and still awaited.
A request has no id, so only its deadline can tell them apart. We held that it cannot in these cases, of which only the first stands whole:

- The caller gave up *before* the deadline, because its connection broke or it cancelled. `AbandonedAttemptTest.anAttemptThatIsGivenUpBeforeItsDeadlineDoesNotLandAfterItsRetry` shows it.
- The client does not say when it began, as with Node's and with every change to a table. The timeout then counts from the arrival at the gateway.
- The clocks mislead: the caller's is set forward just before the attempt, a proxy puts callers with different clocks on one connection, or the receiving machine is suspended so that its monotonic clock stands still.

## What has a cure

[An independent test](../runs/independent-test-of-plain-use.md) found a case that the list lacks. A connection starts from equal clocks, so a clock that is *steadily* ahead hides as much delay in the connection's first write.
A real gateway applied a delete that had a timeout of 5 s and was 6 s old, from a clock 10 s ahead. With a right clock it refused it. `HeldUpAttemptTest.theFirstAttemptOfACallerWhoseClockIsAheadIsNotAppliedAfterItsDeadline` shows it.

The argument also assumed that only the caller's clock can bound an attempt's age. Neither of these needs it, and the gateway had neither:

| cure | covers | cost |
|---|---|---|
| Ask a connection's first write to come again with a cookie, unless the connection is new | The clock that is ahead. Done for every write, also clocks that jump, and proxies | A round trip for each write so treated. It breaks clients whose retries are off |
| Send an HTTP/2 `PING` when a write arrives, and begin it only after the answer | Node's client and changes to tables. A caller that has given up has sent its reset before that answer. It does not reach through a proxy that ends HTTP/2, and leaves the way from the gateway to the server | A round trip, and gRPC's server has no public call for it |

### The cookie was built, and breaks a working client

The commit "Ask a connection's first write for proof of its age" dropped the assumption of equal clocks for callers that announce cookies. A first write was taken to be as old as its connection, unless a cookie proved it younger.
The known bug's test then passed, as did the other seven of `HeldUpAttemptTest`.

But announcing cookies is not returning them. With `setSimpleTimeoutNoRetriesDuration`, Google's Java client still announces them, and makes no second attempt that could carry one.
With a right clock and a timeout of 10 s, it read a row, waited 5 s and wrote five times. All five writes got `UNAVAILABLE`, where none does today. "Start a connection from equal clocks again" took the cure out, and `SingleAttemptTest` keeps that client working.

Today's rule fails the same client if its clock is *behind*. An hour behind, with a timeout of 4 s, it read a row, waited 3 s, and had five of five writes refused over 6 s. The ping has fixed that.

No other rule on a write's headers and arrival can do better. These two callers connect at 0 s, and the same bytes arrive from each at 20 s, with a timeout of 20 s:

| caller | sent at | stated beginning | the gateway must |
|---|---|---|---|
| Right clock, retries off | 20 s | 20 s | apply it |
| Clock 20 s ahead | 0 s | 20 s | refuse it |

We weighed three variants on paper.

| variant | why not |
|---|---|
| Ask only once on each connection | The first caller still gets an error, and of two writes that were held up together the second passes |
| Believe a caller after 3 s without a cookie | The first caller gets errors for 3 s, and two long delays in a row deceive the gateway |
| Measure the clock on reads too | It leaves a connection whose first call is the write. Behind a proxy, one reader whose clock is ahead would get the first caller's writes refused |

### The ping

Only a question that the caller's *transport* answers can tell those two apart without the program's help. So `GatewayCall.beginChange` waits for the answer to a `PING` that left after the request was whole.
A caller that has given up has written its reset by then, and TCP delivers that first. gRPC's server has no call for a ping, so `Http2Pings` writes it through Netty and offers it in the connection's attributes.
One is under way on a connection at a time, and the writes that arrive meanwhile share the next. An answer counts only at the end of the read that brought it, in case a client writes it ahead of a reset.

It also settles a clock that is far behind. An attempt that seems older than its connection is no longer refused: either its reset comes, or its clock was wrong. `SingleAttemptTest` has that case.
`HeldUpOnTheWireTest` holds up the bytes of the real Node and Java clients, and delivers a delete half a second before its reset.

We had hoped to delete the clock and the cookie. The clock stays because it tells the server how much time is left. The cookie stays because a proxy that ends HTTP/2 answers pings itself. It is used for calls with a proxy's headers, and for any other that has no time left.

At first those others were taken, with a fresh timeout. [An independent check](../runs/promise-check-version-6.md) showed that a write from a right clock then landed after its deadline behind a proxy that adds no header, where it had been refused before.
The price of refusing it again falls on a client whose retries are off, and whose clock is behind by more than its timeout but less than its connection's age at its first write. It gets errors, as it did before the ping.
`HeldUpAttemptTest` has the two side by side, with the same bytes at the same times, and the second is expected to fail. We looked at learning the clock from reads, or from lateness that lasts.
Neither is safe: a steady backlog before a proxy makes every call late by the same amount, and that is just when callers give up and try again. An error loses nothing, so the refusal stays.

## What is left

In each row the gateway gets the same bytes at the same times, answers to pings included. It must apply the first, so it applies the second.

| must be applied | lands late |
|---|---|
| A prompt write through a proxy, from Node's client or a clock that is right | One that was held up before the proxy, with its reset, from Node's client or a clock that is ahead by as much |
| A prompt write on a new connection, from a clock that is behind | One from a right clock that was held up before a proxy, which then made a new connection for it. This is known from reading |
| A prompt write with 20 s, from Node's client, which then takes 5 s to reach its server | The same after 19 s on its way to the gateway. Its caller still waits at the ping, and gives up a second later |

The last is a caller that cancels at a moment which the gateway cannot know, like the first case of [Bigtable's own](#what-is-bigtables-own).
Pings at short intervals would not tell that pair apart either: a caller that was frozen for 19 s and then writes looks the same, and Node's is whenever its program computes.
`HeldUpAttemptTest` keeps the first row as the known bug.

## Other ways that we weighed for the part between a gateway and a server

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
Four ways in which a write was still begun after that deadline were [closed later](write-begun-after-its-deadline.md).
A cancellation before the deadline is not passed on, since the call to the server carries other callers' writes too.

## Attempts to break it

An independent reviewer broke the fix in two ways. Both are fixed, and each test was seen to fail without its cure.

**Operations were left out.** A gateway that was cut off went on submitting a `DeleteTable` for 70 s after its caller had left. It could drop a table that had been made again and filled meanwhile.
The submission now stops with the call, for creations and alterations too. Test: `AbandonedAttemptTest.theDropOfATableIsNotSubmittedOnceItsCallerHasGivenItUp`.

**Abandoned writes escaped every bound on memory.** This was new with the fix. Such a write failed at once, so neither the gateway nor the client counted it any more. But it stayed in its lane's queue
behind any write that still waited, or in a call to a slow server. In the test, all of twenty abandoned values of 1 MB were still held. So impatient callers could have filled a gateway's heap, though we did not run it that far.
A lane now sweeps them out once they are an eighth of its queue, and one that is in a call fails only when that call has ended. It is still never sent again. Tests: the last two of `AbandonedWriteTest`.

By reading, exactly-once holds: an abandoned write keeps its number, and its effect is `NONE` only if no copy is in doubt. The first test of `AbandonedWriteTest` checks the effects.

## The exact rules

The gateway begins a write, or a change to a table, only after its caller has answered an HTTP/2 ping. Every gRPC library does that by itself, and it costs a round trip. So an attempt that was given up on its way is never begun.
It goes on pinging, and holds a write back while its caller is silent. A change to a table or backup is rolled back if its call ends unanswered before it commits. It commits only while its gateway lives. A drop or a change of families also waits while its caller is silent, and is rolled back after 5 s of that.
A change whose commit is already on its way to the log completes although its caller has left, and behind a proxy that answers the pings so can one that is still waiting. After such an error, look at `refloat op list` before you write again. [Undoing a drop](../../docs/using/snapshots.md) brings back every acknowledged write.
A first attempt can still come late in these cases:
- It was given up *before* its deadline, as when a connection breaks. It can still reach a server for about half a second, or longer over slow links. One that is queued inside a server can land until that deadline.
  It does not land after a retry that has the header `bigtable-attempt`, as those of the Java and Node libraries do, unless a proxy answers the pings.
- It was held up before a proxy that ends HTTP/2, or both before and behind the gateway, and its age is unknown. The deadline then counts from the arrival at the gateway.
  Java's client tells a write's age if its clock is right, and Node's does not. Have such a proxy set `x-forwarded-for`, `forwarded` or `via`.

A caller's clock may be wrong, but one that is behind makes a write look as if it had been held up on its way. The gateway then answers `UNAVAILABLE` with a routing cookie. The client repeats the write at once, and the cookie proves that the repeat is fresh.

| the write comes | it must be repeated if it seems to have used |
|---|---|
| through a proxy that sets one of the headers above | half of its timeout |
| in any other way | all of its timeout. If it seems over 2 s late, half is enough, and so is such lateness for 3 s on end. A connection whose caller does not repeat the write meets those two rules only once |

A library too old for routing cookies may see that error for 3 s. A client whose retries are off sees it until its clock is corrected, which is [a known issue](../../docs/known-issues.md#others).

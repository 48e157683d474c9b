# A paused gateway applied a delete after its retry

Id: GW10 (N22). Status: fixed for a pause, and for every retry that is marked as one, except behind a proxy. The rest is open.

Found by: an independent test of the gateway at `67bf8071`, with real processes.

**How it showed.** A gateway paused for two seconds, and a TCP balancer moved its callers to another. They repeated their deletes and wrote their rows again. The first gateway woke, and removed those rows.

**Cause.** One answered ping vouched for a write until the caller's deadline, though a caller whose connection breaks tries again at once.

**Fix.** An answer is now a lease of 300 ms from the *question*, which `CallerPresence` renews every 100 ms. The client asks for it as each copy of a write leaves, and gives a copy that lacks it no time, so no server begins that one.
The write keeps its number, so it is still applied once. For a pause after that check, a server refuses a copy that was on its way for over 250 ms. That allowance doubles with each such refusal, and the lease grows by three times the last round trip, so slow links and callers are still served.

| weighed on paper | why not |
|---|---|
| Send the lease as the write's timeout | Servers go by deadlines, so such writes would pass all others, and a queue of 300 ms would refuse them all |
| Begin the write anew after each lease | It would get a new number, and could be applied twice |

**What that left** belongs to [K18](abandoned-attempt-lands-after-its-retry.md#what-is-left). A first attempt can reach a server for about half a second after its caller has left, and one that is queued inside a server can be begun until its deadline. A proxy that ends HTTP/2 answers pings itself.

No lease closes that. A caller can answer a ping, lose its connection, and have its retry applied through another gateway, all before the first copy reaches the server. The server then sees just what it would if the two were different callers' writes.
A shorter lease, or a cancellation sent after the copy, only narrows the window. An idempotency token closes it.

**Tests.** `AbandonedAttemptTest.aWriteIsNotAppliedLongAfterItsCallerLastAnsweredAPing`, which was seen to fail, and `HeldUpWriteTest.norLongAfterItsCallerHasLeft`.

**Cost.** Up to ten pings a second for a call that changes something and lasts. A write waits while its caller is silent. The bound on the way to a server needs cluster version 9.

## A retry now fences its row

We had called the rest unavoidable, since the server "sees just what it would if the two were different callers' writes". It need not. Google's Java and Node clients number their attempts in the header `bigtable-attempt`.
That does not say *which* call is repeated, but it says that some caller gave up a write to that row before now. Every other caller can prove that it is not that one, by answering a later ping.

From cluster version 10, each copy says when its caller last answered, and a retry says when it reached its gateway. `RetriedRows` refuses a copy whose answer is older than its row's last retry, and the gateway sends it again with a newer one.
The check is made as the change begins, so it also covers one that was queued in the server. Both times are put on the server's monotonic clock, each erring to the safe side.
Nothing is stored. A shard's opening counts as a retry of all its rows, and so does the latest retry for which a server had no more room.
That starved a busy row's other writers, so a retry now [turns away only like changes](retries-starved-a-busy-row.md).

| weighed on paper | why not |
|---|---|
| Have a retry wait until the first attempt's lease has ended | The lease grows with the round trip, and a server's queue is not bounded by it |
| One time for each shard, or a small table of hashes | One retried batch would have the whole queue refused, just when a server is overloaded |
| Take every write for a retry | A copy that is sent again has an answer of up to 100 ms ago, so on a busy row it would never get in |

**What is left.** A retry without that header, as one that a program makes itself, fences nothing. The argument above holds for it, and `AbandonedAttemptTest` shows that the attempt lands once.
A proxy that ends HTTP/2 answers pings for a caller that has left, so behind one a marked retry fences nothing either. `HeldUpWriteTest.norAfterAMarkedRetryBehindAProxy` is the expected failure.
The gateway could ignore a known proxy's answers, and go by the call's arrival. But every write that waited for a shard to open, or met another's retry, would then fail for good, and libraries do not repeat increments or conditional writes.

**Tests.** `HeldUpWriteTest.norAfterItsRetry`, with and without a new owner, and `AbandonedAttemptTest.theStoreIsToldWhenTheCallerLastWaitedAndWhenItTriedAgain` were seen to fail without it. `RetriedRowsTest` has the rule's edges.

**Cost.** A gateway's write that meets a retry of its row, or waits in a server for its shard to open, is sent again 50 ms or more later. A server takes a lock twice for each write from a gateway, and keeps up to 3 MB of retried rows.

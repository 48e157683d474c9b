# A paused gateway applied a delete after its retry

Id: GW10 (N22). Status: fixed for a pause.

Found by: an independent test of the gateway at `67bf8071`, with real processes.

**How it showed.** A gateway paused for two seconds, and a TCP balancer moved its callers to another. They repeated their deletes and wrote their rows again. The first gateway woke, and removed those rows.

**Cause.** One answered ping vouched for a write until the caller's deadline, though a caller whose connection breaks tries again at once.

**Fix.** An answer is now a lease of 300 ms from the *question*, which `CallerPresence` renews every 100 ms. The client asks for it as each copy of a write leaves, and gives a copy that lacks it no time, so no server begins that one.
The write keeps its number, so it is still applied once. For a pause after that check, a server refuses a copy that was on its way for over 250 ms. That allowance doubles with each such refusal, and the lease grows by three times the last round trip, so slow links and callers are still served.

| weighed on paper | why not |
|---|---|
| Send the lease as the write's timeout | Servers go by deadlines, so such writes would pass all others, and a queue of 300 ms would refuse them all |
| Begin the write anew after each lease | It would get a new number, and could be applied twice |

**What is left** belongs to [K18](abandoned-attempt-lands-after-its-retry.md#what-is-left). A first attempt can reach a server for about half a second after its caller has left, and one that is queued inside a server can be begun until its deadline. A proxy that ends HTTP/2 answers pings itself.

No lease closes that. A caller can answer a ping, lose its connection, and have its retry applied through another gateway, all before the first copy reaches the server. The server then sees just what it would if the two were different callers' writes.
A shorter lease, or a cancellation sent after the copy, only narrows the window. An idempotency token closes it.

**Tests.** `AbandonedAttemptTest.aWriteIsNotAppliedLongAfterItsCallerLastAnsweredAPing`, which was seen to fail, and `HeldUpWriteTest.norLongAfterItsCallerHasLeft`.

**Cost.** Up to ten pings a second for a call that changes something and lasts. A write waits while its caller is silent. The bound on the way to a server needs cluster version 9.

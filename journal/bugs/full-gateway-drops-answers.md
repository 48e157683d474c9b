# A full gateway ended prompt calls, and even finished ones, as unknown

Id: E7, K17. Status: fixed.

Found by: the independent hunt at `0c425d1a`.

**How it showed.** `drill chaos --minutes 8 --gateway` failed, because some calls ended with an unknown outcome just as the shards came back, though no gateway had failed.

**Cause.** An outage fills a gateway's memory with waiting calls. To make room it then evicted any call that was waiting for its caller, however briefly. Every healthy call does that twice:
while its request arrives, and while its answer leaves. The first kind had not begun, and was not told so. The second had succeeded, and its answer was thrown away.

**Fix.** There are two parts.
- A call can be evicted only once it has waited for 10 s in all, for its caller or for a processor. One that holds more than 32 KB and has written nothing gets less time, in proportion:
  a scan that holds 2 MB gets 0.16 s. So callers who never read still cannot keep others out with a few large reads. If no call is overdue, the one that asks for memory is refused.
- A call notes when it first does something with an effect. One that is evicted or finds no memory before that, and has answered nothing, is told that it "has not begun", so it is safe to send again.

**Tests.** The three of `FullGatewayTest`, in virtual time. All failed without the fix.
`HostileCallerTest` passes unchanged. The hunt's reproduction `GatewayDropsAnswers` now holds.
`drill chaos --minutes 8 --gateway --seed 927198385` passed its one run, on four cores, with 315,497 writes and a longest wait of 16 s. We did not run seed 280174317.

**Cost.** Callers who do not read keep their memory for up to 10 s, during which new calls may be refused.
A scan that has begun to answer and then finds no memory still ends with a plain `UNAVAILABLE`, after which Bigtable's clients resume it.

## Attempts to break it

An independent reviewer read all of the gateway's handlers. Each calls `beginChange` before its first effect, and that takes the same lock as the ending of a call, so "has not begun" is true.

By reading, the cost is a little higher than the fix's description suggests. A call that has written gets the whole 10 s whatever its size. So a caller who may write, appends to values of many megabytes and never reads the answers
could keep a gateway full with a few calls every 10 s. Others were then refused as "not begun". Evicting those answers sooner would bring this bug back for honest appends.

**That was fixed later, by refusing the one who holds the memory.** One caller's calls may together hold three quarters of it, and its new calls are refused from five eighths. A caller is a certificate's name and a machine.
One call that is nearly alone may still have all. `FullGatewayTest.aWriterWhoNeverReadsItsAnswersKeepsNoOtherCallerOut` was seen to fail without that.

The cost is that a gateway with a single caller, or behind a proxy that hides its callers, uses a quarter less of its memory. Two hostile callers together can still fill it, as any two floods can.

**A tester broke that last fix,** with real processes. A caller that was over its share first ended other callers' waiting calls, which gained it nothing, and was then refused. Another client's reads of 8 MB never finished.
Such a caller now ends only its own calls: `FullGatewayTest.aCallerThatIsOverItsShareEndsNoOtherCallersCall`.

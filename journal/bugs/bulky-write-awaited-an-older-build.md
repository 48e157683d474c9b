# A bulky write waited for a go-ahead from an older build

Id: VG2. Status: fixed.

Found by: an independent test of [the queue for bulky writes](large-writes-had-no-queue.md), which caused it. No release had it.

**How it showed.** A server was upgraded, took some writes of 600 KB, and went back to `4aec7cd4`. The next such write had no answer after 80 s, if its client also put 100 KB or read 600 KB twice a second.

**Cause.** The client remembered that the port had a queue, sent only its headers, and waited for a go-ahead that the older build never gives. The wait was meant to end as a stalled call does, after 5 s. But a call is stalled only if nothing to that peer makes progress.

**Fix.** The wait has a limit of its own, of 5 s, where a port answers within 2 s (`PeerCalls.unlessLate`). The write then counts as refused with no effect, since none of it was sent, and its retry goes unasked.

**Not built.** To send the bytes on the same call after the wait would save the retry. But a port that does have a queue could then refuse the call as unread just as its handler takes it.

**Cost.** A go-ahead that is over 5 s late for another reason also has the write sent again, beside the queue.

**Test.** `WaitForGoAheadTest.aWriteThatGetsNoGoAheadIsRefusedUnsentAndItsRetryDoesNotWait` was seen to fail without the limit.

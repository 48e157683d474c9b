# A full heap or a stack overflow strands other threads' requests

Id: CN26, CN27, CN29. Status: fixed in part.

Found by: an independent test of the clients at `c383f078`, on real processes.

## What a user saw

Eight threads wrote and read while another filled the heap for up to a second (CN26), or overflowed its stack 100 times or more inside `writeAsync` (CN27).
In some runs their calls never ended, even after `close`. After overflows, the whole client and its `close` could hang. After a full heap, a client could miss a later split, so that its puts timed out (CN29).
No wrong value was seen. So [the fix of CL15](full-heap-ended-the-timers.md) was incomplete.

## Causes and fixes

| cause | how we know | fix |
|---|---|---|
| A request is admitted and completed by steps that nothing repeats. `CombiningLock` runs those on any caller's thread, and drops one that throws | By reading | `write`, `writeAll`, `get` and `getAll` wait by the JVM's own clock, with no alarm. They give up 3 s after the timeout, and a write's effect is then unknown |
| An overflow just as the lock is taken or released keeps it for good | With that class alone, 291 of 300 overflows kept it | The caller first descends 64 frames, so that it overflows before it has the lock. With 32, 64 or 128 frames, none of 300 kept it, in each of four modes of the compiler |
| The watch of a map is one chain of questions and answers, and so is a session of watches | By reading | When a request is routed again or times out, a question that is 8 s old is asked again, unless a live session holds it. Only the first answer is applied. A session that has not called for 8 s is made again |

We did not drop a silent map and fetch it anew, since data must flow while no coordinator answers. Nor do we repeat a step that threw, since it may have run in part.

## Tests

These were seen to fail without the fixes:

- `LostAlarmsTest.aBlockingCallEndsThoughNothingElseInTheClientRuns` and `aMapWhoseWatchWasLostIsFollowedAgain`
- `CombiningLockTest.aThreadThatOverflowsItsStackDoesNotKeepTheLock`
- `ManyTablesTest.aSessionThatHasStoppedCallingIsMadeAgain`

## Cost

The descent takes about 90 ns for each submission or turn. A client whose own timers are over 3 s late can call a write's effect unknown though it had none.

## What is left

Steps can still be dropped. A future then never ends, and nor does a scan, whose page may rightly take many timeouts. `writeAll` takes one timeout for each change that was dropped. The calls of `Admin` have no second deadline.
The cure would be to keep each request on the books until its caller's future is done, which we have not tried.
Two tests of `CombiningLockTest`, which throw those errors themselves, are expected failures.

A lost watch is noticed only after 8 s. A request for a shard that the map shows as offline is not routed again, so it revives the watch only as it times out. `LostAlarmsTest.soItIsForARequestWithAShortTimeout` is an expected failure.

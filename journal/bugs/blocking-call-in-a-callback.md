# One blocking call in a callback stopped requests for 70 s

Id: U9. Status: fixed.

Found by: trying what users of like systems have met.

## How it showed

`table.writeAsync(change).thenApply(done -> table.get(key))` failed after 70 s with "no server answered". Of 16 reads by a separate client in that process, 8, 0 and 4 waited as long in three runs.
The callback ran on an event loop that the whole process shares, and waited for an answer that only that loop could deliver.

## The options

| option | verdict |
|---|---|
| Complete every future on an executor | Any callback would work. But each request would pay a hand-off between threads, and the executor would need no bound. Built in the end; see below |
| Refuse on Netty's threads | Misses the timer's thread, and an application's thread that runs others' completions in `CombiningLock` |
| Mark the thread while it completes a future | Chosen at first. It is the same on any thread, and in the simulation |

Blocking calls looked at the mark before they sent, so a refused write had no effect. The futures also refused `join` and `get`, which are the same mistake.

A callback that blocked on something else, such as a lock, a sleep or a future from `allOf`, was not noticed. With `allOf(...).join()` over 30 reads, [the 70 s were still there](../runs/independent-test-of-plain-use.md).

## The cure

No list of ways to block is complete, so the mark is gone, and `CallbackThreads` completes the application's futures. We were wrong that each request would pay for that.
A blocking call has no callbacks, so the network's thread still wakes its caller directly, as it does for the gateway (`Table.awaited`). The rest share one thread, which wakes once for a burst of answers. A lone asynchronous request does pay one more wake.

When a completion has waited 5 ms, another thread joins until the queue is empty. While none ends, the number that join doubles, so a thousand callbacks that all block are all running within 0.1 s.

Tests: `CallbackTest`, and on real sockets `StoreCommandsTest.aCallbackThatWaitsForAllOfItsReadsGetsThem`, which was the known bug.

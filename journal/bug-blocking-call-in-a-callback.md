# One blocking call in a callback stopped requests for 70 s

Id: U9. Status: open in part.

Found by: trying what users of like systems have met.

## How it showed

`table.writeAsync(change).thenApply(done -> table.get(key))` failed after 70 s with "no server answered". Of 16 reads by a separate client in that process, 8, 0 and 4 waited as long in three runs.
The callback ran on an event loop that the whole process shares, and waited for an answer that only that loop could deliver.

## The options

| option | verdict |
|---|---|
| Complete every future on an executor | Any callback would work. But each request would pay a hand-off between threads, and the executor would need no bound. Not built or measured |
| Refuse on Netty's threads | Misses the timer's thread, and an application's thread that runs others' completions in `CombiningLock` |
| **Mark the thread while it completes a future** | Chosen. It is the same on any thread, and in the simulation |

Blocking calls look at the mark before they send, so a refused write has no effect. `ReplyFuture` also refuses `join` and `get`, which are the same mistake.

A callback that blocks on something else, such as a lock, a sleep or a future from `allOf`, is not noticed. With `allOf(...).join()` over 30 reads, [the 70 s were still there](independent-test-of-plain-use.md). The first option would cure that. One that is added after its future has completed runs on the caller's thread, and works.

Tests: `CallbackTest`, and for the known bug `StoreCommandsTest.aCallbackThatWaitsForAllOfItsReadsGetsThem`.

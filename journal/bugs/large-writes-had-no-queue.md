# A large write was refused until it timed out

Id: LM4, CI6, DS6, N42. Status: fixed.

Found by: a review of why CI failed on a busy machine, and an independent test of the system's limits at `4aec7cd4`.

**How it showed.** 44 clients each wrote 10 MB at a time to one server of 4 GB. Writes timed out after 30 s while 45 to 112 later ones succeeded. They ended as unknown, though they had only ever been refused.
In `FloodTest.allAtOnce` a single write was refused for 70 s.

**Cause.** A server has room for a few such writes, and refused the rest. Two earlier fixes ([S21](large-writes-were-passed-again-and-again.md), [X12](announcements-starved-large-writes.md)) had newcomers make way for whoever had been refused longest.
But the room then stood empty until that caller came back, so the rule had to be limited, and among those who had waited for 5 s there was no order at all.
And the client took every `RESOURCE_EXHAUSTED` for "perhaps applied", since a reset has that code too.

## The fix

A write with a change of 512 KB or more sends only its headers. The port answers with its own when the write's turn has come, and the bytes follow (`QueuedWrites`). `LargeRequestFairness` is deleted.

- The connection whose last turn is longest ago goes next (`BulkyWriteQueue`). A call waits for up to 2 s, and is then asked again. Its place is kept, and nobody waits for it meanwhile, which ends N42.
- A turn lasts until the server has given the request's memory back, so the rooms further in seldom fill. If one is full all the same, the connection's next write goes first and alone, once.
- A turn stops keeping others out when its bytes fall behind the pace that would take 5 s, and after 5 s in any case.
- The two refusals that come before parsing have no effect (`NoRoom`). A call waits for at most half of its changes' time, so a timeout usually finds a write refused, and not on its way.

## What was not built, and wrong guesses

- *To leave the request unread, and let flow control hold it,* as the review proposed. Each stream may send 8 MB unasked, so 44 waiting writes would pass the bound on unread bytes, which closes connections.
- *To hold the call until its turn.* A client takes a call for lost after 5 s without a sign. Asking again needs no new sign, and renews the write's route and its timeout.
- *To gate this by the cluster's version.* We wrote that first. But a client learns the version from a server's reply, which a client that is only refused never gets. So the port offers its queue in the trailers of each bulky call, refused or not.
- *To end a turn with its call.* A server answers in parts after 20 ms, and still holds the request.
- *A trailer that says "no effect".* A call on a shared stream has none, and older servers would not send it. The refusals' words serve for both.

## Tests

`BulkyWriteQueueTest` has the order, and `LargeRequestAdmissionTest` the offer and the go-ahead on a real port. They test new classes, so they cannot run without the fix. The client's `OverloadTest.aWriteThatWasOnlyRefusedUnreadTimesOutWithNoEffect` was seen to fail without it.

The 44 clients were run once more, with the whole cluster on four cores. All 1,219 writes succeeded in 100 s, the slowest after 7 s.

`FloodTest`, unchanged, on four cores of a busy machine. Each row is single runs, and other work on those cores varied.

| beside it | before the fix | after |
|---|---|---|
| nothing of ours | not run | passed twice, in 86 and 96 s |
| 4 busy loops | passed in 192 s, with 42 s for the 48 writes | passed in 168 s, with 26 s for them |
| 12 busy loops and a build, which left the cluster under one core | not run | **two cases failed** |

In the last row the server's log shows the clients taking strict turns, at about 1.7 s for each write and its read. So 48 of them cannot end in 70 s. In `allAtOnce` a read timed out. One of those writes still ended as unknown, and we did not trace which attempt left the doubt.

## Cost, and what is left

A bulky write takes one more round trip. Batches of small changes do not wait, and are refused as before. Nothing that is stored changed.

A client's first bulky write to a server is sent unasked, as are all those of an older client. They take their chance beside the queue, and no longer have others make way for them.
After a server goes back to an older build, a client's next bulky write to it waits for 5 s and is sent again.

A caller that takes turns and sends nothing costs each round a quarter of a second for each of its connections. Writes that a server holds, as while their shard opens, can keep other tables' bulky writes waiting for 5 s.
A write that is shed, or refused for full memtables, has used its turn. Bulky reads and the chunks of a load have no queue, and have lost the old order too.

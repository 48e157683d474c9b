# Which writes may wait, and what a client does under overload

## Who is patient

A server takes in patient writes once in 10 ms. A program that waits for each write would then make a hundred a second, so the client must say who waits. The blocking methods are easy. But `writeAsync(change).join()`, a chain of callbacks and a window behind a semaphore wait just as much.

| option | verdict |
|---|---|
| Every write with a future is patient | Slows such programs tenfold, with no sign of why |
| Patient only if hundreds are outstanding, as before | A quiet client has one out, and it is the quiet ones that need the beat |
| Impatient if it follows an answer within 1 ms | So do most writes of any client that makes thousands a second |
| Notice `join` and `get` on our futures | Exact, and right also if the program thinks between writes. Blind to `allOf`, callbacks and semaphores |
| Notice that it follows an answer promptly, and had nothing out or gets back to the same count, eight times in a row | Sees all of those. By chance it happens too seldom to matter |

We took the last two (`WatchedFuture`, `ClosedLoops`), and judged the others by reasoning. A verdict holds for a second, and a wrong one costs only time. `LingerTest` has windows of 1, 10 and 300, batches, and random traffic.
Two cases are known to be judged wrongly: a window that is bounded in bytes, with rows of many sizes, looks patient, and an evenly paced writer to one server may look like a loop.

## How long they gather

The old pace held back every request of a client with hundreds outstanding, reads too, and followed a beat that servers announced. Now only patient writes linger, in lanes of their own.
They wait until eight have gathered for their server, and at most 0.4 ms for each outstanding request beyond eight, up to 30 ms. With eight writes the call is a small part of their cost, so waiting longer gains little.

With 100 clients and 100,000 writes a second to 30 servers, one client writes to one server every 30 ms. Nothing gathers within 10 ms, so each write is a call. Holding every write for 30 ms would halve the calls, and we did not want to pay that.

We first meant to keep following the server's beat, and to send 2 ms before it. That needs an alarm for each call, and gains nothing for a client that has one write in a beat.

## Overload

The client used to guess at overload, lane by lane. That needed 32 answers in a window, so it failed with short timeouts and with many quiet clients. Now [the server decides](../../docs/operating/monitoring.md#overload), and the guess is deleted.

- Each call says how long its items have waited for this server, and how many new ones were made. An item that has waited for anything else, such as a recovery, says so and is never shed.
- A refusal names the share of new requests that the server wants. The client refuses the others itself (`Rations`).
- A shed request is tried again from a budget, to which ten answers add one retry, up to ten. Under lasting overload a retry only takes a newer request's place, so the budget is small.
- A write that may have been applied is always tried again, since a refusal could not say that it had no effect. So are the parts of blocking batches and scans, which a refusal would only make their programs repeat.

`OverloadTest` of the drills has the old scenarios, with the real client before a server's real door. We did not run `drill overload` with this change.

## A server that is gone

| fault | before | now |
|---|---|---|
| It takes no connection | Each shard had a scout with its own back-off: 723 tries in a second for 100 shards | All wait in its queue, and one is tried every 8 to 250 ms: under 15 |
| It is silent | Calls stayed open for 7.5 s after its shards had left, and each client had three other servers ping it, again and again | Once no request relies on them, they count for nothing |

The tries are counted in simulation. For the second, a rack's loss at `tiny` with 50 clients was profiled once with each build. The clients' searches had taken 35 ms a second for 8 s, and the servers' about as much. Afterwards they ended within 4 s.
In both runs the clients' optimising compiler took more than all else that the recovery cost them, 1.5 s within 6 s. The first refusals seem to undo the compiled path of a request. That is not cured.

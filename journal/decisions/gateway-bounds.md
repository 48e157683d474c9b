# The gateway: bounding callers that we did not write

## The problem

Our own client announces its large requests, keeps to a credit, and fetches a scan page by page. Bigtable's clients do none of that, a scan is one stream of any length,
and a filter is a small program. Still no request may end the process, and none may be half understood.

## Memory

A read's size is known only when it has arrived: the same get may bring 10 bytes or 256 MB.

| option | |
|---|---|
| Reserve the worst case first | A handful of gets would fill any heap |
| Wait for memory once the size is known | The reply is already on the heap while it waits, and calls that each hold a part can wait for each other for ever |
| **Pay on arrival, and drop the reply if there is no room** | Chosen. Nobody waits, and Google's clients try again after `UNAVAILABLE` |

So there is one budget (`CallMemory`). A request is paid for as its bytes arrive, and again for the objects that it will become, before it is parsed. A page is paid for on the client library's
own thread, and a large row piece by piece, for which the library gained a listener. Refusing only the newcomer would let callers who never read keep everyone else out. So calls that are waiting for their caller,
or for a processor, are evicted first, [once they have waited for too long](../bugs/full-gateway-drops-answers.md). An evicted scan is told `UNAVAILABLE` and is resumed by its client. That status queues behind what the caller has not read, so if the memory is
wanted a second time the stream is reset.

Reading our own code again, we found a hole: a compressed request was counted by the bytes that had arrived, and could grow a thousandfold before anything saw it. It is now paid for piece by piece as it is unpacked.

## Regular expressions

RE2/J matches in linear time, and we took that for the whole answer. It is not. Unlike RE2 it has no limit on a program's size, so `((a{1000}){1000}){1000}` fills any heap while it compiles.
It recurses over the pattern. And linear time is still the pattern's size times the value's. So `RegexScreen` estimates the program's size first (a test holds the estimate against the real size on random patterns),
a stack overflow is caught and is the caller's error, and the text that is matched counts the work as it is read. Every few milliseconds the call gives up its processor, and stops if its caller has gone.

We first gave the processor up with `Thread.yield`. With sixteen costly patterns running, a plain write then got no answer for a minute. Our reading is that a carrier thread prefers the virtual threads that it already has to one that is
handed in from outside. A sleep of no length comes back from outside too, and with it `HostileCallerTest` was served amid the same attack, but [only by luck](../bugs/costly-filters-starved-the-gateway.md).

## Nothing is ignored

Protobuf skips a field that it does not know, so a filter from a later version of the API would silently be no filter. `StrictParser` walks the bytes before they are parsed, and holds every field against one list of those that
the gateway acts on. A list of the *unsupported* ones would have been shorter, but would let a new field through on the day that the library is upgraded.

## Its jars

Google's messages are 3.5 MB of jars. They are an add-on, [as Hadoop's are](hdfs-time-and-jars.md#hadoops-jars), so no other node has them on its class path or in its start-up cache.

## A full gateway in a long outage

The independent check ran `drill chaos --minutes 8 --gateway --seed 927198385`. After the whole cluster had been away for 26 s, 84 of the probes that must be answered ended with an unknown outcome within milliseconds. The record keeps no status,
so the cause is from reading: each waiting call holds 8 KB, the drill's gateways have 128 MB each, and a full gateway answered `UNAVAILABLE`, which "may have been applied".

Refusing is right, since memory must be bounded. But the refusal said less than the gateway knew, so a caller could not safely send a check-and-put again. A new call is now refused before it can have any effect, in words that say so,
and while an eighth of the memory is still free for the calls that have begun. The drill's transport sends only such calls again, within their first deadline, so the record also checks that they really had no effect.

That did not cure the drill. [Both runs after the change failed](../runs/promise-check-balancing.md#the-repeats), with one and with eight such probes, and no wrong answer. The record should keep each error's text before anyone guesses again.
[The cause was found later](../bugs/full-gateway-drops-answers.md).

## The exact rules

**Memory.** All calls together may hold a third of the heap, up to 400 MB unless `-XX:MaxDirectMemorySize` is raised. A request counts twice while it arrives. A heap of 1 GB bears rows of 256 MB, if their cells are large.

- A scan fetches its next page only when its caller has taken the last. Pages are smaller while memory is short.
- The last eighth of the memory is kept for calls that have begun. One caller, which is a certificate's name on one machine, must also leave free a quarter of what other callers do not hold. [All the machines of one name](../bugs/one-name-filled-a-gateway.md) leave a sixteenth.
- When there is no room, the gateway ends calls whose callers have not taken 64 KB in 10 s. It ends them sooner if they hold over 32 KB and have written nothing. If there is no such call, it refuses the new one.
- Such a call gets `UNAVAILABLE`, after which clients try again. If it has neither written nor answered anything, the error says that it has not begun. A call that could never fit gets `RESOURCE_EXHAUSTED`.

**Watching it.** `/ready` answers once it has reached a coordinator. Beside every node's metrics it has `refloat_gateway_call_seconds` and `refloat_gateway_errors_total` by method,
`refloat_gateway_memory_bytes` and `refloat_gateway_memory_limit_bytes`, `refloat_gateway_shed_total` for calls that were ended for lack of memory, and `refloat_gateway_conflicts_total` for atomic changes that began again.

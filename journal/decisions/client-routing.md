# A request has one state machine, and a server's queue one owner

## The problem

A request was 21 mutable fields that six classes shared under one lock. What to do after a refusal was spread over nine reasons, four flags of a refusal and four of a lost call.
The lock was the limit for reads, so `DirectReads` went round it, with queues and a timer of its own. It ran other callers' work on any application's thread, which is why [a full heap or stack stranded requests](../bugs/errors-of-the-jvm-strand-requests.md).
And an alarm rang every 5 ms while any request was out, so a quiet client paid for a timer with each request.

## The design

| part | its one job |
|---|---|
| `RequestMachine` | A pure function from a request's state and an event to its next state and one action |
| `Setback` | Turns every refusal and lost call into an effect and a next action. A new kind of refusal is one more case |
| `Turn` | Carries actions out, under the lock of each request. It hands attempts and results on once for all |
| `ServerQueue` | Owns one server's lanes and calls. It reads a mailbox on the thread of that server's connection |
| `ServerBatcher` | Every rule by which a request waits for others |
| `OutstandingRequests`, `Watchdog` | List each request until its caller is told, end it at its deadline, and start over after an error |
| `OverloadGuess` | The client's guess at overload. It has [since been deleted](patient-writes-in-the-client.md#overload) |

A request changes threads once, from its caller to the connection's loop, which had to wake for the call anyway. An idle client's router sets no alarm. A quiet one sets one a second, and ticks only while a lane holds something back.
One monitor is still shared, for the list and the numbers, and is held for a few assignments. A write's number and the lowest number that is unanswered must be taken together, or a shard could be told to forget a write that is about to leave.

| option, judged by reasoning | verdict |
|---|---|
| One thread owns the whole router | Two more wakes for each request, unless all connections share its loop. Then a client is as fast as one core |
| One mailbox, read by whichever network thread is free | The old lock under a new name, and it was the limit |
| A lock for each server's queue, taken by callers | Callers would again send others' requests, on stacks that may be nearly full |
| A request belongs to one queue at a time | Every deadline, close and late reply would have to chase it from queue to queue |
| **A lock for each request, and an owner for each queue** | Chosen. Any thread may give a request an event, and queues drop the attempts that no longer count |

We expected to save 800 lines. The client's main code grew by about as many, with the watchdog, `Promise` and the pacing of batches.

## What went wrong on the way

- **Replies were mailed like everything else.** A loop then read all its sockets before it ran any task. The gateway drops a page that it has no room for as it arrives, so pages piled up, and `HostileCallerTest` ran it out of heap. A reply is now dealt with at once.
- **A turn woke its callers before it sent the next call,** and each new write woke the loop, even if it then only waited. See below.
- **A lost watch of a map was noticed only by the watchdog's round.** `ManyTablesTest` wants it within 200 ms of a refusal, so a request in trouble also looks.

## Measurements

Three servers and three file nodes shared 32 virtual cores with the client, with 600,000 rows of 180 bytes, uneven keys, and every answer checked. The builds took turns, three times, for 2 to 4 s a load.
The cores waited for the host for 270, 45 and 7 s in the old build's runs, and for 87, 60 and 3 s in the new one's, so only the last pair was quiet. The client's time includes its loops' polling.

**The new build here is the first one, before the first two faults above were mended.**

| load | old: thousands a second | new | old: client's µs for each | new |
|---|---|---|---|---|
| lone get | 0.9, 1.1, 1.6 | 0.9, 1.2, 1.6 | 269, 287, 508 | 310, 329, 415 |
| gets, 8 threads | 8.6, 13.8, 20.5 | 8.1, 11.1, 21.4 | 207, 231, 175 | 254, 290, 174 |
| gets, 64 threads | 45, 68, 89 | **55, 56, 73** | 70, 63, 55 | **84, 86, 68** |
| lone put | 0.51, 0.45, 0.77 | 0.53, 0.53, 0.76 | 356, 471, 223 | 321, 293, 209 |
| puts, 64 threads | 18, 13, 21 | 18, 14, 24 | 72, 99, 67 | **97, 105, 115** |
| scans of 50, 64 threads | 18, 25, 31 | 28, 29, 32 | 155, 163, 134 | 147, 147, 130 |
| rows in batches, 16 threads | 395, 457, 493 | 403, 422, 505 | 4.6, 4.5, 3.9 | 4.9, 4.7, 3.7 |
| 10,000 puts a second, one client | | | 79, 79, 77 | **103, 104, 101** |
| the same, 300 clients | | | 318, 276, 255 | 278, 249, 258 |

The losses had two likely causes. The old path flushed the next call before it woke the callers whose answers had made room for it, and the new one did not. And one client's writes made 1.9 to 2.3 context switches each, against 1.4.
Now a turn sends first, and a `Gathering` tells callers that a lane will not leave yet, so that they leave their mail without a wake.

With both, `1f8d6c22` and `421a3865` took turns on 32 quiet cores. That pair differs in more than the client, and the two changes were not timed apart.

    ./refloat bench ycsb --records 200000 --each 10s --threads 64 --only A,C

| | `421a3865` | `1f8d6c22` |
|---|---|---|
| gets, thousands a second | 50.5, 50.4, 54.5 | 48.6, 53.6, 52.4 |
| the client's µs for each | 117, 113, 114 | **128, 122, 126** |
| half gets and half puts, thousands a second | 32.1, 31.7, 31.4 | 30.8, 31.7, 33.0 |
| the client's µs for each | 198, 195, 204 | 204, 197, 192 |
| seconds that the cores waited for the host | 1.4, 0.9, 1.1 | 1.3, 5.3, 1.2 |

So the rates are as they were, and a get costs the client a tenth more, most likely for the loss of direct reads. One client's asynchronous puts were not timed again.

## Checks

`RequestMachineTest` gives one write 20,000 random lives, and compares its stamp, table and reported effect with a record of its copies. `RealThreadsTest` is for the races that a simulation cannot show.
The planted bug `retry-renumbered` is still caught, at its first seed.

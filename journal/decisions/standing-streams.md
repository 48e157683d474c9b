# Streams that stand, and what a quiet client costs

## The problem

With 300 clients a write cost the client 166 µs and a server 149, of which the shard was 5%. Small calls already shared streams. But a stream's deadline was also its calls' timeout, so it was replaced every 2.5 s.
A client that calls one server twice a second thus opened a stream for every fifth call, and for nearly every read. The old stream stayed open for 5 s more, and an open stream that says nothing was pinged every 0.75 s.

## The design

- **A stream stands for five to ten minutes,** or until it has been unused for one. One alarm times all its calls out, and rings about once in a timeout.
- **A timeout ends the stream** once its other calls have ended. So gRPC still frees what waits for a silent peer, which was the reason for the old design.
- **A connection counts unanswered calls, and not open streams.** An idle stream brings no ping.
- **A call that a coordinator holds brings no ping** until its hold has passed, unless another peer is silent.
- **All clients of a process share one thread for callbacks,** and a lone answer sets no alarm.
- **A loop does not poll after a patient write,** and there is one loop for four processors, where there were two for each.

Four rules had relied on the renewal without saying so. We found them by reading, before any test did.

| rule | what a standing stream would have done | now |
|---|---|---|
| Cluster and versions are checked in a stream's headers | A caller would go on for minutes after either end had learned that they must not mix | Each end looks at each call whether it has learned anything |
| A port asks for a new connection before a certificate expires | Calls would stay on the old one until it was cut | A stream whose connection has had `GOAWAY` takes no more |
| Handlers leave listeners on their call's context | Those of `Copies/Follow` would keep their frames for minutes | Each call has a context of its own |
| A full port closes idle connections first | None would be idle | The end after an unused minute |

## Measurements

The machine had a load of 50 to 400, and `drill steady` on four of its cores measured mostly compilers. So a throwaway program had real clients write at random times to twelve ports that only answered, every 10 ms.
One request in 21 was a get. Each process had two cores, and the ports had only the quick compiler. Times are of all threads but the compilers. A wake is a voluntary context switch.
**These cores were slow and shared, so trust ratios and counts.** The builds took turns.

| 150 clients, 3,000 requests a second | client's µs | its wakes | ports' µs |
|---|---|---|---|
| before | 305, 273, 299 | 4.2, 4.5, 4.5 | 340, 318, 340 |
| only standing streams, and no pings for idle ones | 234, 218, 211 | 3.7, 3.8, 3.7 | 183, 181, 176 |
| and [patient writes](patient-writes-in-the-client.md), with their second connections | 193, 188, 273 | 3.6, 3.6, 3.2 | 162, 158, 216 |
| and one callback thread, fewer loops, and no pings for held calls | 195, 177, 216 | 3.0, 3.1, 2.8 | 167, 162, 185 |

So the streams gave a quarter in the client and nearly half in the ports. The last row's changes were not timed apart. They spare half a wake, and their gain in time is within the noise.
With polling forced on, 20 clients and 6,000 a second, they took the client from 163 to 134 µs, in one pair of runs.

| other loads | before | after |
|---|---|---|
| 32 threads in blocking gets: thousands a second; client's µs | 30, 40, 38; 57, 48, 50 | 53, 26, 37; 36, 67, 53 |
| 600 clients, 2,000 a second, four cores for both, one run | [a standstill](../bugs/clients-searched-themselves-to-a-standstill.md) | 444 µs and 4.6 wakes in the client, 359 µs in the ports |

Blocked callers make as many wakes as before, 1.2 for each get. Their times say only that nothing large was lost.

## The roofline

A write in a call of its own needs one send and one receive at each end, and one wake of the client for its answer. A C program that does only that took 29 µs in the client, on quicker cores.
With 100 clients and 5,000 a second, our client took 172 µs and 2.1 wakes under a profiler:

| part | % |
|---|---|
| sleeping and waking: the loop twice, the callback thread, and the caller | 42 |
| the send and the receive | 18 |
| routing, protobuf, HTTP/2 and futures | 33 |
| calls to coordinators, and alarms | 7 |

So we are at about three times the floor of these cores, and **the aim of a third of the old cost was missed in the client**. It fell by a third, and the ports' share by half. Wakes are what is left.
They fall by themselves as a process gets busier: with 8,000 a second there were 1.9.

A client that is almost idle still takes some 0.8 ms a second, by the difference between two loads. By reading, each second it makes 0.9 calls to coordinators, a keep-alive ping for every ten connections, and about ten alarms. It compares clocks only with a node that is alone.

## Considered, and not built

| option | why not |
|---|---|
| A patient write wakes no loop, which looks once a millisecond | At most a seventh of the client by the profile, and only in a busy process. A quiet one would pay an alarm in place of the wake |
| The caller's thread writes to the socket | It would spare one wake of three, but each queue would lose its one owner |
| A loop sleeps outside `epoll` between beats | A read is out on most loops most of the time |
| Coordinators' held calls on shared streams | Their replies are large, and their cancelling is relied on |

## The price

A client that is cut off from the coordinator, and only then is told by a live server that its shard has moved, finds another way up to 3 s later than before.
Our first version waited those 3 s also when a server had failed. `drill failover --only coordinator/cut-from-clients` then had a longest wait of 5.7 s, so a silent peer now ends the exemption.

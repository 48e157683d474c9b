# A busy client looks at patient writes on a tick

## The problem

A client process took 80 µs for a write at 25,000 a second. A quarter of that was waking: its loop for the write, the loop for the answer, and the thread of callbacks. Another 6% was the search of a skip list for the row's shard.

## The design

The connections for patient writes are in an epoll set of their own, which is a member of the loop's (`NestedSockets`). While a loop has more than a thousand such writes a second, it takes that member out, and no patient write wakes it. It looks at both once a millisecond (`PatientTicks`).
Reads, blocked callers and retries still wake it at once. A quiet client never ticks.

| option | why not |
|---|---|
| The loop sleeps outside epoll while no read is out | A busy loop has a read out most of the time |
| Loops of their own for patient writes | Each server would have two queues, with two opinions of whether it can be reached |
| Ticks for as long as a patient write is out | A lone write would cost fifteen wakes in place of two |
| All clients of a process keep one server on one loop | It helps only a process with many clients, which is our drill |

Netty has no method for its set's descriptor, so we read the field. `PatientTicksTest` fails if a release renames it.

Rows are now located in an array of eight bytes of each start (`SortedStarts`). It may be out of date, so its answer is checked, and the skip list has the last word. [Blocks of such arrays](client-at-600-servers.md#the-map) have since replaced both.

## What it gave

With 6,666 writes a second over four loops, which is just above where ticking begins, the loops' wakes fell from 6,460 to 4,420 a second and the client from 118 to 108 µs. That is one pair of runs, with the array, and with the compiler still at work.

## Six hundred servers

A process of twenty clients met its limit of 20,000 descriptors on a real cluster. It then took six cores, answered nothing for minutes, and did not say why. So we ran real clients against 600 ports that only answer, with 240,000 shards, on four cores for both.

| 13 clients, 12,500 writes a second | |
|---|---|
| once warm | 61 to 68 µs a request, or 0.85 cores |
| of which 15,600 quiet connections | keep-alive pings 7%, the streams' alarms 4%, the watch on paths 3% |
| flat out, by a mistake of ours | 64,000 to 83,000 a second, on 3.4 cores |
| making a connection | about 2 ms |
| with 10,000 descriptors, after the changes below | all was answered, at 66 to 86 µs |
| 100 ports and 1,000 descriptors, which is too few even for one each | a third waited, the log said why, and the process took 0.6 cores |

Nothing that is done for a write grows with the number of servers.

- A patient connection is made only while the process's connections are under seven eighths of its limit, and gives way to a first connection after that. One that cannot be made is passed over. They also give way [when the program's own files have taken the rest](../bugs/second-connections-kept-the-last-descriptors.md).
- A lack of descriptors counts as a server that takes no connection, so requests wait in its queue. No other way is searched for meanwhile.
- gRPC looked up even numeric addresses, each on a thread of a pool with no bound. That probably explains the process's 1,300 threads. We saw 22 to 40, and 7 afterwards.
- Patient connections are pinged every 40 s, and not every 10.

**Not cured: all at once on too few processors.** A hundred clients that began together with ten servers, on four cores for all 27 processes, had a p99 of 42 to 52 s at only 500 writes a second, before these changes and after. With the watch on paths turned off it was 24 s. So searches for other ways double it, and compilers and handshakes are the rest.

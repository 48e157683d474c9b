# Where the processors of `twentieth` go

This follows [the runs with a hundred clients](twentieth-with-many-clients.md), with the same command and the same kind of machine. *Wait* is how many seconds its processors waited for the host's.
**No large cost was found that a small change removes. The machine is still full before the fault, and every target is missed.**

## By thread

Each thread's time was read from `/proc` every four seconds. These are the last eight seconds before the fault, in the two runs of the default options that had a quiet host.

| threads | cores |
|---|---|
| servers' loops for clients, which also run the writes, the reads and the log | 8.0; 8.1 |
| servers' beat loops, which receive, parse and answer writes | 2.9; 3.1 |
| servers' workers | 0.9; 0.8 |
| the optimising compilers of the two servers that take the fill | 0.8; 0.7 |
| splitting ahead | 0.5; 0.5 |
| file nodes' appends | 2.1; 2.0 |
| file nodes' confirmations, clocks and other calls | 1.6; 1.6 |
| clients' loops and other threads of the library | 4.4; 4.5 |
| the drill's senders | 1.1; 1.2 |
| coordinators and the catalog, by the drill's own figure | 1.5; 1.5 |
| **all, with what is not listed** | **26 to 27** |

In the earlier runs, collectors took about 0.3 cores in all. Compilers took 6 to 9 in the first seconds of the load, and about 1 from the fifteenth on. The nodes have only the quick compiler, and [their rehearsal](../decisions/recovery-rehearsal.md) has no sockets, so the transport begins cold.

The threads never got more than about 28 cores once the load was steady, though requests queued. We suspect Linux, which stops looking for an idle core for a waking thread when a machine is 85% busy. That was not tested.

## By method

`perf` sampled the whole drill once, while other work had over half of the machine. That run never became steady, and was stopped. So the shares below are of four servers under `drill steady --shape tiny --clients 100`, with the same compiler and the same rate for each. A write cost them 174 µs, and those of the whole 150.

| part of a server | % |
|---|---|
| running writes, of which the reads of increments and conditions are over a third | 16 |
| system calls | 15 |
| taking in and running gets and scans, without their confirmations | 11 |
| the quick compiler's stubs for virtual calls, and its making of lambdas and comparing of records | 9 |
| parsing writes | 4 |
| putting file nodes' clocks before the rule of time | 3 |
| merging a beat's calls | 2 |

The rest is as flat as [it was before](../decisions/direct-sockets.md#the-roofline).

## What is refused

The drill now gives `refusals_by_cause`, over its whole length. In twelve runs, 84 to 100% of refusals were a server's shedding, or the ration that a client keeps after it. Nearly all the rest were of clients whose own loops were behind.

The load is uneven: a twentieth of it goes to one hot spot. A server took 0.46 to 0.49 cores on average, and the busiest 0.6 to 0.9.
A full machine shares its processors by thread, so we think that the whole shortfall lands on the busiest servers. We did not count refusals by server.

## What each change gave

| change | by itself | kept |
|---|---|---|
| gRPC no longer searches every jar for OpenCensus for each connection | 12,000 connections took a client 16.9, 19.9 and 17.9 s of processor time, against 22.0, 21.1 and 23.9. It was done in 8.3, 10.6 and 8.5 s, against 10.9, 10.5 and 11.8, on three cores | yes |
| Huge pages for a drill's own process | Clients took 61, 61 and 59 µs a write, against 74, 66 and 61. The trial also had the two changes of the next row, and the ranges touch | yes |
| A heap of 6 GB for the drill, and nodes' compilers ahead of their other threads | Collectors and compilers took about as much as before. The blackouts were worse: see below | no |
| An answer that another thread has queued is written at the socket, even if its stream has later calls (`46534330`) | We expected 1% of a server, and saw nothing | no |
| `--server-option=--gather-ms=30` | See below | as an option |

Huge pages are a setting of the drill, and not the store's own gain.

### A longer beat

One build ran with both settings in turn. Every answer was checked, and none was wrong.

| `--gather-ms` | 10, the default | 30 |
|---|---|---|
| blackout from the fault, s | 4.96; 2.49; 3.09 | 3.18; 1.68; 1.88 |
| p99 before the fault, s | 0.87; 0.84; 0.63 | 0.27; 0.28; 0.29 |
| median before the fault, ms | 205; 56; 59 | 59; 65; 56 |
| bystanders' p99, s | 3.3; 1.7; 1.9 | 1.4; 0.86; 0.90 |
| µs a write: clients, servers, file nodes | 67, 150, 42; 60, 156, 44; 62, 157, 44 | 61, 147, 37; 65, 153, 39; 62, 149, 40 |
| a server's appends a second | 67; 84; 83 | 46; 60; 53 |
| refused before the fault | 121,111; 13,958; 112,405 | 60,171; 98,235; 187,318 |
| wait, s | 188; 28; 6 | 100; 5; 2 |
| seeds | 1206005302; 463250615; 1681306345 | 411335193; 419671007; 1636932911 |

**On a full machine the longer beat is better in each pair, and costs no latency.** It also had the quieter host in each, and more refusals in two. It saves only 4% of the nodes' time.
The default stays, since on a machine with room it would add up to 20 ms to each patient write. A beat that stretches only while processors are short would have both, but gives up the bound that the option states.

### A backlog from before the fault becomes the blackout

The host was very busy during the trial of the JVM's options.

| | as shipped | huge pages, larger heap, compilers first |
|---|---|---|
| blackout from the fault, s | 2.7; 4.6; 7.1 | **21.6; 18.6;** 5.6 |
| the last open was recorded after, s | 1.5; 2.5; 2.2 | 1.5; 1.6; 1.7 |
| p99 before the fault, s | 3.1; 2.4; 1.7 | 29; 8.6; 1.9 |
| median before the fault, ms | 504; 446; 357 | 105; 123; 217 |
| refused before the fault | 260,820; 284,878; 34,979 | 5,712; 28,317; 2,992 |
| wait, s | 262; 632; 229 | 658; 346; 278 |

In the two worst runs most requests were quicker, few were shed, and the shards were open in time. So some server probably had a long queue, and its new shards' first requests stood at the end of it.
[Shedding](../decisions/shedding.md) takes a backlog to be passing for 15 s, and the drill's timeout of 70 s makes it more patient still. **We have not shown that the shipped options are safe from this.**

**The run of 21.6 s failed its checks, and our script cut off which check.** 35 of its requests had run out of time on a server with no memory for more requests. Its seed is lost too.

## Blocked callers

`bench ycsb --records 200000 --each 10s --warm-up 12s --threads 64 --only C`, with every value checked.

| thousands a second | `261d578e` | just before `de1fce32` |
|---|---|---|
| load, which is single puts | 10.7; 11.0; 11.1; 11.7 | 12.8; 11.7; 13.2; 14.0 |
| C | 58.6; 53.3; 50.8; 69.0 | 50.2; 57.1; 57.3; 63.0 |
| wait, s | 16; 7; 5; 1 | 15; 11; 2; 1 |

So no loss in C can be seen: the medians are 56 and 57. Single puts are as they were at `5860e02f`, and nothing was done for them. Each takes 0.9 ms of processor time over all roles, half of it in servers, in a load that begins cold.

## What stands in the way

- A write costs 275 µs, and the threads get about 270 for each. The aim of 16 cores needs two fifths less, and no part above is that large. That takes a smaller program, or the optimising compiler with minutes to warm up.
- An heir's new shards share its queue with its old ones.
- A new connection still costs about 1.5 ms in the client, a third of it compiling, and 1 ms in the server. While many are being made they seem silent, so each gets a ping and a bare connection of `CutWatch`. Clients of one process could share those.

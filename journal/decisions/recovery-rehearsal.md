# Rehearsing recoveries

A real loss is nearly always the first that a process sees. In [a profile](recovery-on-busy-processors.md), an heir spent about as long on compiling, interpreting and linking as on the recovery itself.

| option | verdict |
|---|---|
| The start-up cache's method profiles, with `-XX:+AOTCompileEagerly` | No gain that we could see. A method is compiled only once all the classes that it met in training are initialised, and a recovery's are not. |
| Lower thresholds for compiling | No gain. Code that has never run is still not compiled, and more is compiled during the loss. |
| A server opens copies of its own shards | It has the truest data. But a new server has none, writes cannot be played, and a bug could reach real storage. |
| A scratch log and file on shared storage | It would warm the file nodes too. But every tool that lists, sweeps or salvages would have to know of them. |
| **A toy cluster inside the process** | Chosen. |

The toy has two real coordinators, real servers and the real client, on storage in memory and a network with no sockets. So it cannot touch data, and it follows every change to the protocol with no work.
In each play a server is suspected and then lost, and two heirs take its shards, under a backlog of gets, scans, increments and conditions, on a table with expired cells. A split, a merge, a move and a takeover follow.
A server plays that five times with 96 shards, and a coordinator twice with 192, since the JVM compiles a method only after some 250 calls.

It runs once, soon after the start. Before each play it waits until three trials in a row have each got most of a core. Its log lines and metrics are dropped, and a failure ends only the rehearsal.
It uses the node's own classes of `Environment` and `Metrics`, since a second class behind those interfaces would slow every later call.

The start-up cache's training now also loses a whole rack. Before, each coordinator linked 28 to 38 classes between the fault and the fence, and each server 10 to 13. Now most link none or one.

## What it gained

The first script, in which eight servers in turn inherited 40 shards, was measured at `eightieth` with 4,000 writes a second, in one profile each, over the seven heirs:

| | without | with |
|---|---|---|
| compiling, from the first command until the last answer | 51 ms in each 100 | 20 |
| interpreting | 39 | 17 |
| from the first command until the last opening | 703 ms | 392 |

That script took 20 s on those full cores, and about 5 s of processor time. One with six plays of 144 shards took 18 s of processor time, so we cut it down. The final script's cost and gain were not measured alone.

## What we got wrong

- The first script never went through `Prepare`, since its one server had every shard.
- It rested as long as it worked, whatever else went on. On starved cores it ran for 51 to 131 s, right through real recoveries, in three runs that broke the limit of 60 s: racks with seeds 503493990 (85.8 s) and 964278577 (79.9 s), and power with 652421535 (71 and 79 s).
  Hence the wait for an idle core. Those seeds had not been run again when this page was written.

## What is left

- A process that never finds an idle core stays cold. Clients and file nodes do not rehearse.
- Small local clusters turn the rehearsal off, so our own fault drills run without it.

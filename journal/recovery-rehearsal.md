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
In a server, eight servers in turn inherit 40 shards, under a backlog of gets, scans, increments and conditions, on a table with expired cells. A coordinator plays three losses of 256 shards. Both end with a takeover.
The JVM compiles a method after some 250 calls, so the script is about ten times a real heir's work.

It runs once, 12 s after the start, and rests as long as it works. Its log lines and metrics are dropped, and a failure ends only the rehearsal.
It uses the node's own classes of `Environment` and `Metrics`, since a second class behind those interfaces would slow every later call.

The start-up cache's training now also loses a whole rack. Before, each coordinator linked 28 to 38 classes between the fault and the fence, and each server 10 to 13. Now most link none or one.

## What it gained

At `eightieth` with 4,000 writes a second, in one profile each, over the seven heirs:

| | without | with |
|---|---|---|
| compiling, from the first command until the last answer | 51 ms in each 100 | 20 |
| interpreting | 39 | 17 |
| from the first command until the last opening | 703 ms | 392 |

The rehearsal took 20 s on those full cores, and about 5 s of processor time.

# A successor that is warm and connected

## The problem

With 600 servers, the last heir was told 2.8 to 3.2 s after a rack's loss if that took the active coordinator and the catalog's leader, and 1.8 s if both successors had led before.
A standby had never called a server, so it made 560 connections in its roll call. It had run the code of a recovery only for three servers and 192 shards, and spent 3 s compiling.
In its first moment it also called every server twice and every file node once, on the core's thread. It told every server of itself, and each at once sent it all that had been waiting.

## The design

- **Connections.** A standby calls each server every ten seconds, a rack at a time. The active coordinator has each rack's two relays call their neighbours as often.
- **A rehearsal of racks.** Each coordinator plays a toy cluster of 48 servers without cells and 12,000 shards: a lost rack, and then another with a takeover. The toy's messages pass through their bytes.
- **Recovery first.** The roll call is one wave, and an answer to it is a sign of life. The deaths are logged ahead of the state, so the fences do not wait for them to be applied. Clients hear of the takeover at once. Servers hear of it, and get their held calls, a tenth at a time.
- **Load reports** are added up by the thread that receives them, into three arrays. The file nodes' clocks are asked for off the core.

## What it gained

We ran `drill fleet --with-leaders` once at `eb464035`, with 600 servers and eight files a shard, but only 60 file nodes and an empty catalog, on eight busy cores. There is no run of the older build beside it, and the 2.8 s above are from another rig.

| from the fault | s |
|---|---|
| the standby's verdict | 0.20 |
| the old logs are fenced | 0.46 |
| it is active | 0.56 |
| the deaths are durable | 0.69 |
| the fences are recorded | 0.87 to 0.99 |
| the last command | **1.17**, which misses the aim of 0.8 |

Until then the successor used 2.0 s of processor time: 0.8 in compilers, and 0.2 on the core. The rehearsal had not ended, for want of an idle core. The gaps of about 0.1 s before and after the deaths' record were not explained, and are the next thing to follow.

The rehearsal by itself, before a first loss in `ReassignmentBenchmark 600`. The runs were in turn, on four shared cores and with no start-up cache.

| | ms from the verdict to the last command | the core's processor time for the whole loss, in ms |
|---|---|---|
| without | 440, 350 | 363, 378 |
| with three plays | 142, 135 | 226, 175 |

A play takes 4 to 7 s of processor time, compiling included, and ran in a heap of 256 MB.

The connections, the pace of greetings and the load reports were not timed alone.

## The options

| option | verdict |
|---|---|
| Servers send some heartbeats to the standby, which runs the real handlers | Not built. Those need a term and a core, so the standby would have to keep a second, false one over its real state. And it would warm only heartbeats, where most of the work is done for each orphan |
| The standby plans heirs while the verdict is awaited | Not built. Its state belongs to the thread that follows the log, and it has no reports of load. Planning runs beside the fences instead |
| Coordinators take turns at being active | Not built. Each takeover costs every server and client a search |

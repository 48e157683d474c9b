# Why shards stayed away after faults had healed

The collapse in [server-backlog-collapse.md](server-backlog-collapse.md) had two fixes but no proof, and a later run still
showed an outage of 33 s that nobody could explain. An independent review ran the same schedule again, unchanged: 3 racks, 6
servers with `--flush-log-mb=8 --flush-shard-mb=1`, 48 shards, 5,000 writes a second with reads and operations, and 11 kills or
pauses of whole racks in 90 s. Each begins only about 3 to 9 s after the last was healed, often before the restarted processes have
joined. The harness was a throwaway over `Load` and `ThrowawayCluster`; `./refloat drill chaos` is its nearest relative.

| build | load average (32 cores) | timed out, second half | longest outage | slowest request | last answer after traffic stopped |
|---|---|---|---|---|---|
| as first seen (two runs) | about 145 | 32,696 and 27,143 | 39.7 s, 37.1 s | over 70 s | 64 s, 70 s |
| retry memory and batch limit fixed | 70 to 100 | 0 | 23.0 s | 26 s | 6.3 s |
| the same, dumping threads every second | about 120 | 0 | 22.4 s | 35 s | 4.9 s |
| with all of the below | 120 to 230 | 0 | 13.6 s | 14 s | 1.2 s |

These are single runs on a shared machine, and the last has other work in it too, above all the limit on waiting for a read
turn. They show that the collapse is gone. They do not say how much each change gave. No run broke a promise about data.

## What the long outages were made of

**Recoveries that the next fault cut short.** No component sat out a long timeout. The longest outage of each run
spans two or three faults. The 13.6 s one, from the nodes' logs:

| seconds | |
|---|---|
| 0 | rack 3 is killed, with the catalog's leader; its servers are declared dead at 0.2 s, and it is restarted at 0.7 s |
| 5.2 | rack 1 is killed, with the active coordinator. Rack 3's catalog member is still starting, so there is no majority |
| 7.4 | that member has started Ratis, and the catalog has a leader |
| 8.4 | the standby is active |
| 9.5 | it has found rack 1's servers dead |
| 13.6 | the last range takes writes again |

On a machine this busy a JVM takes about 3 s to start, and a catalog member about 4 s more to copy the catalog and vote. Shards
also go to the servers that have just rejoined, which are cold, and in this schedule are the next to be hit. A request then
follows its shard from one lost server to the next: that is the wait of 35 s. The logs of the 33 s outage were not kept, so we
can only say that it looks the same.

**A stampede on a cold shard.** For 1 to 4 s after a shard opened, thread dumps showed 100 to 175 requests of one server
waiting for storage at once. The backlog arrives with nothing cached, and each request fetched the same indexes, filters and
blocks for itself. Now those who miss a block together share one fetch. In `ReadBacklogTest` 100 reads make 4 fetches, not 152.

One single fault took over 10 s, in both runs before this change: the last, which kills the active coordinator and the servers of
over half of the ranges. Its servers were declared dead after 4.4 s, most shards were open 2 s later, and the rest was the backlog meeting
cold shards, until 13 to 16 s. In the last run that fault's slowest request took 9.5 s.

**Wrong guesses.** We suspected gRPC's reconnection, back-offs stacking in the file service's client, and the coordinator's 30 s
limits for opening and splitting. None showed in the logs or dumps. Samples of the client do show it busy sending
while servers are away, since each scan retries as a call of its own; the backlog drained all the same, and we left that.

## Overload of a small server

One server with `-Xmx256m`, writers in a closed loop for 8 s, incompressible values:

| clients x threads, value | before | after |
|---|---|---|
| 4 x 64, batches of 500 x 100 B | pushed back | (only rerun with 1 GB of heap: fine) |
| 1 x 128, 1 MB | pushed back | pushed back |
| 4 x 32, 1 MB | out of direct memory; lost its incarnation | pushed back |
| 2 x 8, 10 MB | out of direct memory again and again; 1 write done | **out of heap** after 17 and 27 writes; fine with 1 GB |

Throughput was not comparable: the load average went from 100 to 300 between the runs.

Admission judged a request only once gRPC had gathered all of it, and gRPC gathers any number side by side. The server ran out,
lost its incarnation, and was sent everything again. Now a caller announces a large request's size in a header, and `LargeRequestAdmission`
refuses it unread if too many are arriving. A client also keeps at most 16 MiB in flight to a server. Not asking gRPC for the
message until there is room would need no header, but unread calls would use up the connection's window and stall the admitted
ones (reasoned, not built).

**Still open.**
- Values of 10 MB kill a 256 MB server, which can die again once restarted. It died within 2 s of beginning its first compaction.
  A compaction holds a block of each of up to 12 files, packed and unpacked, and two run at once: up to 48 times the largest
  value. That is read from the code, not from a heap dump. The cure is to record each file's largest block and choose inputs by
  memory. Until then a server refuses, with a clear error, a value over a 96th of its heap. That does not protect a small
  server that inherits a large one's shards.
- A caller that is not our client can leave the header out, or send 64 MB at once (which is now [refused unparsed](protocol-screening-requests.md)).

## Two changes reviewed

**Outcomes kept in order of number (`9f0c622`): sound.** An outcome is always in the run whose key is the floor of its number.
Halving gives a key strictly between its neighbours, and no run stays empty. Stamps only rise, and a run is dropped only below
`finishedBelow` or with the horizon raised to its highest stamp. So a retry gets its outcome or `Forgotten`, and is never new.

**Two replaced server tests (`a5c356a`): at least as strict.** The lease test keeps its assertion and adds that the read must
wait; it fails when the lease is made to run from an append's answer. The test of too many files keeps every assertion, limit and
seed, and its fault now spares flushes, without which the files could not pile up. That one was judged by reading.

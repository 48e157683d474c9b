# Lanes to file nodes

## The problem

A write cost file nodes 76 to 210 µs of processor time, where a C program with the same sockets and syncs took 20. In a file node's profile the disk was 30%, waking threads 27%, and Netty, gRPC and protobuf 20%.
An append was read by a network thread, handed to a disk thread, and handed back for its answer.

Two short cuts had grown beside the stream of appends. `AppendOne` sent a small batch as a call, and the stream repeated it when it was late, failed or had a successor. `LoopConnections` kept a second gRPC channel from each of a server's loops. Neither spared the file node a wake.

## The design

A *lane* is a connection that carries one call, in frames of a letter and a length (`lane.proto`). It is an ordinary `ClientCall` at one end and a `ServerCall` at the other. So `CopyStream` and `AppendStream` are the same code on a lane, on gRPC and in the simulation, and only the executor of `AppendStream`'s turns differs.

| question | chosen | not chosen |
|---|---|---|
| Which port? | The usual one. The first byte after TLS tells a lane from HTTP/2 | A second port needs firewall rules, an advertised address and an upgrade step. The drills' faults on links know a node by its port, and would have passed lanes by |
| Blocking sockets or Netty? | A Netty loop for each stream | A blocking read spares one system call. But TLS, the budget for handshakes, expiry and revocation are Netty handlers, and would have been written twice |
| How many threads? | One for each stream from its first message, and 64 at most. Further streams share them | One from the connection on. Most lanes belong to spares, and are idle |
| When is it made? | With the spare, in the background, and shaken hands on a common loop | At the move. When a rack is lost every log moves, and would wait for three handshakes |
| If none stands? | The segment goes by gRPC, as it does behind a tunnel and before version 12 | Waiting. A firewall that drops new connections would then make a healthy node lag |
| One call or many? | One, and the connection ends with it | Many would need flow control. A segment has 16 MB, or 60,000 writes to a handshake |
| Confirmations? | A lane from each of a server's loops, served on the file node's network thread | The lane of the appends. A read would wait for a sync |
| Files? | They stay on gRPC's stream | A file is written once and to any three of 600 nodes, so it would pay three handshakes |

**Bounds.** A process keeps at most 48 prepared lanes, 6 of them to one node. It has three more for each log, and three for each loop that has confirmed a read in the last 10 s. None of that grows with the cluster. A node that has 600 servers' logs has 64 threads.

**Fences.** A revoke runs on the network's thread, changes `LiveCopy`, and leaves a task for the lane. What was in mid-sync is never acknowledged, as before. `AppendLaneTest` hangs the disk under a lane, and confirms and revokes meanwhile.

**Silence.** The open stream used to make its peer *wanted*, so a cut brought a ping and then a tunnel. Now an unanswered lane does (`SideTraffic`). Its answers do not count for gRPC's connection, which may be dead while the lane lives. A change of way cuts the peer's lanes. TCP's keep-alive watches idle ones, which wakes no thread.

**Two surprises.** gRPC closes a connection whose handshake has not ended after two minutes, and to it a lane is one. So a lane ignores that close. And the limit on connections evicts those without streams first, so a lane tells it that it is in use.

## The roofline

A C program appended and synced, in turn on four files, on a very busy virtual machine with ext4 and no journal. Each cell is the thread's processor time in µs, as the median of three runs.

| bytes of an append | the file grows | zeros ahead, 64 KB at a time | 256 KB | 1 MB |
|---|---|---|---|---|
| 2,500 | 133 | 89 | 87 | 84 |
| 6,000 | 162 | 103 | 100 | 98 |
| 10,000 | 163 | 110 | 106 | 104 |
| 20,000 | 168 | 135 | 126 | 123 |
| 40,000 | 189 | 185 | 179 | 178 |

A wake with its three calls on a socket is about 25 µs more. So **an append's floor is about 115 µs a copy, or 135 at 10 KB**, and a confirmation's 25. It hardly depends on the size: the cost of a write is set by how many share an append, which is the beat's business.

Zeros were kept ahead of appends of up to 8 KB, and a server's append on its beat has about 10. The limit is now 16 KB. **That writes those appends' bytes twice.** Longer steps gained under 5%, and would have changed what an older build takes for padding.

## What each change gave

A program kept four logs on four file nodes, with 200 appends or confirmations a second for each, and checked each entry's number. All ran on four pinned cores that others were using too, with the quick compiler only. Builds took turns three times, for 3 s of warming and 3 s of timing.
Figures are the file nodes' µs for one copy, less their idle rate and compilers. `243d78fb` is the old path.

| | old path | lanes | and zeros to 16 KB, and [fewer wakes](idle-nodes.md) | floor |
|---|---|---|---|---|
| append of 1.5 KB | 346, 311, 328 | 227, 213, 227 | 217, 208, 191 | 115 |
| its sleeps | 5.1 | 3.9 | 3.9 | |
| append of 10 KB | 412, 343, 486 | 290, 285, 303 | 319, 261, 248 | 135 |
| its sleeps | 7.1 | 5.7 | 4.1 | |
| confirmation | 120, 86, 122 | 70, 83, 110 | 133, 103, 70 | 25 |
| with TLS: 1.5 KB | 379, 393, 487 | | 318, 250, 305 | |
| with TLS: 10 KB | 456, 546, 619 | | 350, 247, 383 | |
| with TLS: confirmation | 181, 150, 319 | | 189, 125, 190 | |

**Lanes take three tenths off an append, and the zeros a tenth more at 10 KB.** We are at 1.8 to 1.9 times the floor. Three of the four sleeps that are left are the disk's.
**Confirmations gained nothing that these runs can show**, and are at four times their floor. They were in frames of their own already, and had no hand-over to lose.

The writer's side went from 387 to 337 µs for a small append with its three copies, and from 404 to 360 for a large one, which is within the noise. That program is no server, so it changes threads where a server does not.

In a lane's profile under that load the kernel has about 70%. The rest is flat: Netty's pipeline, parsing and checksums, on cold caches. Under `drill rack-loss --shape tiny`, with smaller appends, the kernel has half.

**The price.** A server on HDFS asks other servers for their clocks, and that call has lost its connection from the asking loop. It changes threads twice more, which was not timed. And a server of an older build first tries `AppendOne` at a new file node, and then uses its stream, until it is upgraded itself.

## Not built

- **A journal for each disk.** It spares a sync only where appends of several logs meet. A node has three logs with a beat each, so a sync of 0.6 ms meets another's in one case of eight. Every byte would be written twice, and a survey would need a replay. It may pay where a disk has dozens of logs.
- **`O_DIRECT`.** Over zeros it took 86 µs at 10 KB against 100, and 91 against 181 at 40 KB, in one run. But a recovery reads the log's tail, which would no longer be in the cache.
- **Cheaper reads.** A lone read of 8 KB costs a file node 300 µs and three wakes, and one of a burst 60. Opening the file is a third of the reading thread's part. Heirs now open files from outlines, and in `rack-loss` the reading threads were 3% of a file node, beside 57% for appends and a fifth for confirmations. So a cache of open files was not worth its rules for copies that repair replaces.
- **Cheaper small files.** One of 64 KB costs 2.7 ms and 16 wakes for each copy: a call to create it, a stream, and two syncs. A server writes about one a second.

## In brief

A log reaches each copy by a *lane*: a connection of its own to the file node's usual port, with the usual TLS and no HTTP/2. There one thread reads an append, syncs it and answers. A node has up to 64 such threads, and further logs share them.
Confirmations have lanes too, but on the network's threads. So neither they nor a fence ever wait behind a sync.
A lane is made ahead, with its spare. Where none stands, as behind a tunnel or before cluster version 12, the same messages go by gRPC. So do those of files. `refloat_log_streams_total` counts a node's logs' streams by their way.

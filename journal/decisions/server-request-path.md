# A server's requests, without changing threads

Tuned HBase answered four times our gets. Profiles showed the shard at about a sixth of a server's time, and waking threads at a third.
A get went from the network's thread to a virtual one, which parked while three whole gRPC calls confirmed it. A put also passed two threads of the log, each way. Each backlog started a new thread of the OS, which was 9% of the time under scans.

## A write, today

1. `DataService` admits the call on the thread that read it, and `TimeChecks` finds it a second clock.
2. `CallRunner` gives each change to its shard, which queues an edit. A small call stays on that thread while its table has a free slot and the turn has time (`TurnBudget`). It moves to the pool at its first long item, or at a lock that is taken.
3. At the end of the turn `WriteAheadLog.step` makes one entry of all that has gathered, and `ReplicatedLogWriter.step` sends it to three copies.
4. The thread that hears the last copy's sync runs both steps again. They apply the edits, and a call's last edit answers it. A large reply is built in the pool.

A read has a [confirmation](confirming-reads.md) in place of 3 and 4. Items for a shard that is being opened wait on a future, and are then tried once more.

## What each change gained

One busy server had 20 shards and 400,000 rows of 180 bytes, with uneven keys, and every answer was checked. The whole cluster and its client shared four cores.
Each cell has operations a second, and then the servers' processor-microseconds for each. Tables have a limit on age, but for the last column.

**These are single runs, in turn, at a load average of 85 to 270 on 32 cores.** The same build differed by up to three times between runs, and rows 3 and 4 also have other work of that hour. Only large and repeated differences mean anything.

| build | gets, 13 threads | gets, one thread | scans of 50 rows | puts, 13 threads | the same, no age |
|---|---|---|---|---|---|
| before | 2,610; 265 | 780; 893 | 4,580; 334 | 2,580; 358 | 4,790; 165 |
| 1. shared streams | 8,450; 137 | 770; 954 | 2,650; 559 | 2,900; 303 | 3,110; 261 |
| 2. callbacks, on the network's thread | 10,920; 80 | 2,080; 349 | 5,720; 218 | 3,370; 286 | 3,600; 214 |
| 3. no threads for the log | 5,090; 152 | 510; 1149 | 3,710; 295 | 2,090; 378 | 1,570; 369 |
| 4. confirmations on the same loop | 5,580; 122 | 1,050; 544 | 4,030; 227 | 2,400; 334 | 3,420; 168 |
| all, with the client's and the files' changes | 6,530; 110 | 1,210; 533 | 4,010; 232 | 1,780; 465 | 3,190; 210 |
| before, earlier in the day | 4,710; 231 | 450; 1616 | 1,970; 676 | 1,490; 696 | 3,030; 252 |
| 3, earlier | 10,430; 77 | 1,450; 443 | 4,660; 249 | 3,080; 279 | 2,940; 181 |
| 4, earlier | 8,960; 78 | 1,740; 329 | 5,320; 189 | 3,060; 305 | 2,930; 188 |

- **1 and 2** together take a get from 160 to 265 µs of the servers to 77 to 150.
- **3** has shown no gain by itself, and a loss is not ruled out. Puts without a limit on age are no quicker than before.
- **4** (`LoopConnections`) made a lone get and scans cheaper in both pairs: a lone get's median went from 535 to 407 µs in the quieter. Busy gets and puts gained nothing. It costs a connection for each busy loop and file node in use.
- **The memtable** is now a B+ tree whose nodes skip the bytes that their rows share (`CellTree`). Timed alone and twice, an insert took 0.85 to 1.15 µs against the skip list's 1.75 to 2.6 with hashed keys, and 1.6 to 2.1 against 4.5 to 7.3 with metrics' long prefixes. The search had been a sixth of a server's time under batches.
- **Reads of blocks on shared streams, and a confirmation beside a cold read,** have not been timed. Before them, a cold get cost 479 µs of the servers and 325 of the file nodes.

## Why a limit on age slowed writes

It is the witnesses, and not horizons: nothing had expired in these runs. A client on the server's own machine shares its clocks, so each of its writes first waits for two other servers.
That doubled a put's median (3.7 to 8.0 ms, and 2.2 to 4.3) and more than doubled its cost. Every benchmark on one machine is such a case, and a deployed client usually is not.
The round is cheaper now: with it, the rate was from 44% lower to 33% higher. In most pairs it still costs the servers 1.3 to 2.2 times as much. It cannot be dropped or overlapped, since the stamp is in the log.

## The roofline

A get needs two round trips in series, where HBase needs one. Here a message to a sleeping reader costs some 40 µs, so a lone get's four hops take at least 160 µs. The best median was 407.
With 13 callers a round serves only a few gets. Socket writes, mostly the waking of their readers, are then a quarter of the server's time, and the shard a sixth. So we are about six times above the shard's own work.
Twice HBase's gets from 64 blocking threads means 300 µs for each under load, which is less than a lone get takes. We do not expect this design to reach that.

## Not built

- **Rows encoded straight from cursors.** Building and writing messages is about 13% of the server under short scans, and a quarter under long ones.
- **A compressed log.** Recovery sizes its memory by the bytes of the fenced log's spans, so it would first need their size before compression.
- **Cheaper splitting ahead.** One pair of runs gave 95,000 rows a second with it and 119,000 without, before these changes. That is 20%, against an aim of 15%.
- **Increments that stop at the memtable, and paced rounds.** 64 clients at 3,333 puts a second took 1.6 cores of servers before and 1.1 after, against an aim of a third.

## Drills

`zombie` and `overload` passed. `overload` had failed before these changes with the same seed, at a goodput of 0.72. The quiet table's p99 was 188 ms usually and 508 ms under overload, against 861 and 998.
`hostile`, seed 1399893053, **failed** once at a load average of 160, with builds on its cores: two servers were evicted for logs that stalled for 3 s, and the attacker ran out of buffers.
We did not trace it. Replies to large calls were then still built on the thread that hears from storage, so we moved them to the pool. The two attacks then passed by themselves under the same load, and the whole drill passed with that seed at about half of it.

## The rules in brief

- A small call runs on the network thread that read it, for up to 250 µs in each turn of that thread. Larger calls go to a pool, and only an item that must read from storage gets a thread of its own.
- No thread waits for the log, a confirmation or an opening shard. The thread that hears from storage sends the answer.
- Small calls travel in [HTTP/2 frames of their own](call-frames.md) on gRPC's connections. They skip most of gRPC's work, and keep its TLS and roles.
- With eight processors or more, a busy network thread [polls](polling-loops.md) for a moment before it sleeps. So does one that awaits a read's confirmation, while those come quickly.

The frames of a large message count as signs of life, and a port sends pings while they arrive. A client takes a call for lost only after 5 s with neither a reply nor such progress.

A full table forgets its oldest outcomes, beginning with those of any connection, machine or certificate that takes over a third of it. It knows how far back it still reaches, and refuses an older retry, whose outcome is then unknown.

# Patient writes are read on a beat

## The problem

With 300 clients a write cost a server about 150 µs and its file nodes 76, though the shard took 5% of that. A program in C with the same sockets and syncs needs 16 and 20. No client can batch another's writes, so each paid for a wake, and for much of an append and of a round of clocks.

[The earlier beat](client-fan-in.md) did not help. It followed the requests that clients had outstanding, and a quick cluster has few, so the log appended flat out at any rate. And the server still woke for every call, only to queue its edit behind a timer.

## The design

A call says whether any caller waits for it (`WriteRequest.patient`). Patient calls have a connection of their own, which is marked in its first bytes. A server moves those connections to one loop, which reads them at most once in 10 ms and otherwise sleeps outside `epoll`. All that it finds is handled in one turn, so it shares one round of clocks and one append with no further rule. The log has no timer, and no estimate of its writers.

| option | verdict |
|---|---|
| A timer in the log, as before | It saves appends and not wakes. A trial gave 234 to 194 µs in servers and file nodes |
| Clients send just before the beat, on one connection | Each write then costs its client a timer, and a client that calls ten times a second has lost the phase |
| `SO_RCVLOWAT` on one connection, with urgent calls padded | Not built. The server would have to read every socket on every beat |
| One loop with two `epoll` sets | Not built. It cannot wait on both, so an idle server would tick, and a first write would wait |
| **A second connection, and a loop that sleeps outside `epoll`** | Chosen. It costs a second connection for each pair that has both kinds of call |

The second connection is a `PeerPath` like the first, with its own watch for silence. A mere short cut, dropped when it times out, would have hidden a cut for five seconds.

The log's steps and its writer's run on one loop, which also has the lanes. In a server that is the first of the clients' loops, and connections fill those in order, so a lone client's put stays on one thread. A coordinator's log has a loop to itself. For a while it shared one with clients there too, where a storm of map fetches could have delayed a recovery's commits. That was found by reading, and not measured.

## What it gave

One server with 800 shards, three file nodes, and 3,333 puts a second from 300 clients, with one get to twenty puts. Every row was read back once. All ran on four cores of a very busy machine, with the quick compiler only, as in `twentieth`. **Everything costs about twice as much there as in the figures above**, so read only the ratios. Figures are µs of processor time for a write, without compilers. Builds took turns, but only twice.

| | client | server | file nodes | the server's context switches | median, ms |
|---|---|---|---|---|---|
| before the rebuild (`243d78fb`) | 357; 351 | 306; 301 | 179; 161 | 1.9; 2.0 | 10; 7 |
| rebuilt, with `--gather-ms=0` | 265; 278 | 310; 315 | 217; 213 | 1.4; 1.3 | 4; 5 |
| **rebuilt** | 267; 271 | **188; 215** | **96; 105** | 0.5; 0.6 | 11; 13 |
| rebuilt, with `--gather-ms=30` | 252; 232 | 172; 167 | 73; 70 | 0.3; 0.4 | 27; 30 |

So the beat by itself takes 36% off a server and 53% off its file nodes. "Rebuilt" also has lanes, standing streams and the new admission. **The whole is at 0.69 of what it was, and the aim of a third is missed.**

| smaller changes, each by itself | gain |
|---|---|
| One stage from outcome to answer instead of six, and one queued step of the log for a turn | A server's 202, 192 and 215 became 190, 190 and 206. That is within the noise |
| A lone client on the log's loop | A lone put's context switches in the server fell from 6.7–7.2 to 4.7–5.2 |
| A read takes in its file nodes' clocks only until one of another rack agrees | 6.3 to 2.9 µs, in two profiles of different loads |

Blocked callers got no slower. These have all of the rebuild too.

| | a second, before | after | µs in the server, before | after |
|---|---|---|---|---|
| a lone caller's puts | 375; 442 | 541; 420 | 1,284; 1,196 | 886; 1,023 |
| puts from 64 threads | 9,400; 11,000 | 13,100; 11,800 | 72; 64 | 55; 58 |
| rows in batches | 100,000; 95,000 | 94,000; 107,000 | 18.5; 19.0 | 20.8; 18.0 |

## The distance from the roofline

The floors are those of the program in C, on that machine when it was quieter. Ours are the old figures from then, times the ratios above, so they are estimates.

| µs in a server | floor | ours |
|---|---|---|
| a write among 300 clients | 16 | about 100 |
| a put among 64 threads | 18 | about 47 |
| a lone put | 110 | about 410 |
| a row of a batch | 5, by arithmetic | about 12 |

This is a server under `drill steady`'s own mix from 100 clients, by async-profiler, on the busy machine.

| | µs for a write |
|---|---|
| patient calls: sockets, Netty, HTTP/2 and the stream | 47 |
| parsing, admission and the check of time | 27 |
| running a call, apart from its shard | 16 |
| the shard, with the rows that increments read | 24 |
| building the answer | 15 |
| the append | 8 |
| reads, of which there is one for twenty writes: their calls, their three confirmations, and the loop's other wakes | 56 |
| checkpoints | 9 |
| timers, workers, collections and all else | 29 |
| **all** | **231** |

The profile is flat. The kernel has 22%, and no method of ours has 1%. A beat wakes to cold caches, and each call follows pointers through its connection's handlers and its shard. The quick compiler's interface calls, casts and lambdas are another 12%.

On 32 cores, in the last seconds of `rack-loss --shape twentieth --clients 100`, servers took about 11 cores: 2.7 in clients' loops, 2.2 in workers, 1.4 in beat loops, 1.0 in compilers, 0.8 in virtual threads, 0.9 for checkpoints and runs, and 0.2 in collections. A tenth was system time. The window took in the end of the load, so these are shares at best. **That machine is still saturated.**

## What failed, or was not done

- **A beat that stretches to 30 ms while processors are short** should save what the last row above does. Six runs on 32 cores gave no comparison: five gave no figures, most likely because a saturated server shed the drill's own canaries, and our script had not kept the reason. It would also break the promise of 10 ms, so it was not kept then. [It is now](#under-a-shortage-it-stretches-and-reads-join-it).
- **Two appends a beat.** We first blamed the simulation's threads, and then writes that need no clock. The cause was that `Witnesses` began a round for the first caller of a turn alone. The second guess was right for other tables, so a patient write now keeps step with its beat's round even if it needs none.
- **No beat at all on two processors.** Such a server has no loops for its port, and never moved a connection. Only a profile showed that.
- **Overlapping the round of clocks with the append** was not built. A timestamp that has reached the log cannot be taken back, so each append would need a window of the file node's clock, and a refusal would end the incarnation. On a beat the round is about 3% of a write. For a lone put it is a sixth of the time.
- **Reads keep their check of the clock.** It rides on the confirmation that they need anyway, and is now about 1% of a server. Dropping it would make expiry later after a suspension.

## Under a shortage it stretches, and reads join it

[A fixed beat of 30 ms](../runs/twentieth-profiled.md#a-longer-beat) was better on a full machine, but would be slower on any other. And a profile showed what no beat touched: there is one read to twenty writes, yet **reads were 27% of a server**, at 1.3 ms each on a robbed machine. Each woke its loop up to four times, ran code that had left the caches since the last, and had three file nodes confirm it alone.

So the period is now multiplied by `Environment.slowdown`, up to three times and to 60 ms. While it is over 10 ms, by that or by `--gather-ms`, and writes keep it, `ReadGatherer` holds the reads that no caller waits for (`Origin.patient_reads`) until the next beat. They are admitted only then, so their confirmation still follows their arrival, and nothing about its safety has changed.

| option for reads | verdict |
|---|---|
| A least gap between all rounds of confirmation | Not built. 64 blocked callers would get 2,000 answers a second |
| Futures' reads always wait for the beat | Not built. At 10 ms a beat finds one or two, which share little, and each would take 6 ms for 1 |
| The client sends them on its patient connection when a server says so | Not built. It saves one more wake, but needs state for each server in the client, and puts scans' pages before writes' answers |
| The beat's append confirms them | Not built. It would save the last fifth of the rounds, and make reads wait for disks |
| They run on the beat's loop | Tried. They took the flow's turn from the writes, and most went on to a worker |
| **They run on the log's loop, while the writes' question for a clock is under way** | Chosen. They get the beat's budget for a turn, or all but the first go to a worker: 12 µs a write there, against 2.6 |

Two servers of one cluster ran two builds side by side, as [for the small costs](small-costs-of-a-server.md#how-it-was-measured). Figures are µs a write. Each cell is one run, with 3,333 writes a second unless it says otherwise. In the first four rows the stretch was forced.

| | without | with | |
|---|---|---|---|
| a beat of 30 ms and gathered reads | 136; 136 | 93; 92 | **32% less** |
| the same in its first form, at 2,000 on robbed cores | 251 | 201 | 20% less |
| gathered reads by themselves, on a beat of 30 ms | 119 | 97 | 19% less |
| the same at 2,000 on robbed cores | 222 | 206 | 7% less |
| `ddef2de0` against all of this and the small cuts, on full and robbed cores, where the beat stretched by itself | 175 | 131 | **25% less** |
| the same at 4,500 on cores that were about 90% busy, where it did not | 143; 158 | 129; 141 | the small cuts alone |

So the longer beat gives about an eighth, and the reads more. In the first row the builds changed places. In the third and fifth the new one had the server with 5% more writes, which flatters it by about 3%, and in the second and fourth the old one had.
The median write took 25 ms on a beat of 30, and 10 to 14 in runs on the usual one.
File nodes get 43 appends a second for 109, and fewer rounds. Both builds shared theirs, so that was not timed.

**Where it gives nothing.**

- Far into overload, with medians of 270 ms, two clusters took 146 and 144 µs. Such a server makes large batches by itself.
- The slowdown begins when the timer thread waits 0.7 ms for a processor, on average over 5 s. Linux favours that thread: on cores that were 90% busy reads took 4 to 9 ms, and the beat did not stretch.
- It lets go as the shortage does, so it should settle with a machine nearly full, and leaves no room for a fault. To have the gain at all times takes `--gather-ms=30`. `twentieth` itself was not run with either.
- **It cannot come in time for a rack's loss on separate machines.** There that thread waited 0.1 ms before the fault, and 1.5 to 4 ms for about a second. A quicker signal, such as the beat's own lateness, was not built: the usual load is about a quarter of what a busy heir's machine runs in that second, so a quarter of that is 6%, against 20 ms more for every shard's first answer.

**The price.** `--gather-ms` is no longer a bound while processors are short. A read with a future may then wait for one period, or for two if the writes have just ceased. A client that waits for its futures is slowed for eight rounds, until `ClosedLoops` sees it. Older clients' reads never wait. `StretchedBeatTest` and `PatientReadsTest` have the cases.

## What is next

Only fewer steps for each call can bring much more. Patient calls could travel on a bare lane, and a beat's calls could be admitted, run and answered as one batch, which would attack the first, second, third and fifth rows, or 45% of a server. A read's three confirmations are the next quarter. TLS and 2,000 clients were not timed.

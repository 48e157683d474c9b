# Twenty clients, and six hundred servers

The beat that this page describes has been [replaced](the-beat.md).

Every figure before this one had one client, whose [pace](client-carrying-the-load.md) did all the batching. At full size twenty
clients each spread 100,000 writes a second over 600 servers. That is one write for each server every 6 ms, and nobody can batch
another's. `--clients N` lets a drill show a server that load.

## What it cost

`FanInTest` counts in virtual time: 12 servers, 75,000 writes a second, and appends of up to a few milliseconds.

| for each server and second | calls, 5 clients | appends | calls, 20 clients | appends |
|---|---|---|---|---|
| before (`f7b4576`) | 1,028 | 336 | 3,710 | 333 |
| after (`44cbda6`) | 167 | 33 | 667 | 34 |

Before, each log appended as fast as its storage allowed.

## What we chose

A call says how many requests its client has outstanding. The server adds those up for all its recent clients but the busiest, and
paces its log by the client's own rule (`Crowd`, `Pace`). So many small clients are treated as one large one would be, and a lone
client waits for no server. Each answer says when the next append is (`GroupCommitTimer`), and the client calls 8 ms before it.

In the client, a link now remembers its last departure, and a lull is judged by all links together. One link of 600 is often
idle for 5 ms, and each time sent its next write alone.

| option | trouble | built? |
|---|---|---|
| Pace only in clients | Each client still causes appends of its own, and small ones keep no pace | it was so |
| Gather up to 15 ms, ending at a lull | Twice the appends, the two waits add up, and small clients make as many calls as before | no |
| Gather when enough clients are seen | Slows 64 processes that each await one write | no |
| Clients call on multiples of the wall clock | Needs clocks within a few ms; our test machines' agree within tens | no |
| **A beat, told in each answer** | See the price below | yes |

## On real processes

`./refloat drill rack-loss --shape twentieth --log-mb 32 --observe 4s --seed 1 --clients 20`, with a warm-up of 20 or 25 s.
None had a violation. **We have no fair pair**: other work took half of the machine in two of the three runs.

| | cores of other work | cores | writes a second | p99 before the fault | from detection |
|---|---|---|---|---|---|
| before (`f7b4576`) | 15 | 15 | 48,968 | 37 s | 12.4 s |
| after (`2fc7f3d`) | not sampled; load average 225 | not sampled | 75,182 | 17 s | 4.5 s |
| after (`f434127`) | none | 27 | 101,097 | 104 ms | 1.2 s |

We aimed for 20 cores, where one client takes about 16, and **missed**: servers took 16, file nodes 4 and the drill 6. These JVMs have no
optimising compiler. On separate machines, with it, 30 servers and 20 clients, a server appended 34 or 35 times a second. It used
0.48 cores after a minute of load in one run, and 0.58 and 0.64 in two others. (The first run, on small machines with cold JVMs,
was overloaded before its fault.) The profile is flat, and the compiler is its largest item.

## The price

- The median write on those machines took 30 to 38 ms, and p99 73 to 80; with half the processors, about 45 and 100. We had expected a p99 near 45. Calls that arrive just after
  their beat would explain it, but we did not count them.
- Hundreds of threads that each await their answer, in several processes, look like a crowd. Writes a second in virtual time, where
  processors are free (a throwaway loop, 12 servers):

| clients x callers | 1 x 64 | 64 x 1 | 1 x 256 | 4 x 64 | 1 x 1,024 | 16 x 64 |
|---|---|---|---|---|---|---|
| before | 8,656 | 7,696 | 36,206 | 22,173 | 69,526 | 87,290 |
| after | 8,470 | 7,720 | 36,440 | 25,190 | 67,086 | **44,260** |

`--gather-ms 0` turns the beat off for such a load. `drill steady` has one client, and was not timed again.

## One client facing 600 servers

Twenty small clients hide what a wide one meets. A throwaway program sent 100,000 writes and 5,000 reads a second to 600 ports
that only answered, on a beat, with a map of 240,000 shards. The machine was busy (load average 50 to 100).

**The convoy was back.** 25,000 answers a second each made one of sixteen network threads wait for the router's lock. Now only one waits,
and takes the others' answers along. In the last two 5 s of each run, p99 was 496 and 553, 2,097 and 2,162, and 307 and 103 ms before;
after, 68 and 62, and 42 and 51. Only the third run before and the first after were made back to back.

- The client takes 3.5 cores, and its calls take 49,000 TCP segments a second. Calls grow with clients times servers, until each has one write.
  `--gather-ms 60` is the lever; only its appends have been counted (`BeatTest`).
- Four network threads saved 0.25 cores, and two 0.6 for 8 ms more. We kept the library's number.
- **Wrong guess:** that visiting 600 links on each tick would matter. The tick's thread takes 0.25 cores with all that it sends, so
  that stays. Searching the map takes twice as much.
- A shared stream now takes calls for 2.5 s rather than 0.5, or it would carry one scan. So a call to a silent server may time out
  after 7.5 s rather than 5.5. This is arithmetic, and was not timed by itself.

## Feared, measured, and left alone

- **Connections.** 600 idle ones take 12 MB of heap and 0.02 cores for their pings, both ends together (a throwaway program).
- **Retry memory.** 400 shards' `DedupTable`, fed 3,333 writes a second for half an hour, counted 2.6 MB for 20 clients and 128 MB for 1,000.
  A heap of 2 GB allows 153 MiB. With 10,000 clients it had to forget, and still reached back 71 s; a client retries for 70.

## A slow end to a recovery was the compiler

With four servers on four processors, clients needed 2.9 s after the last shard had opened. We suspected the beat, or cold reads. But 492
of that time's 645 extra samples were the optimising compiler, and about 60 were cold reads. The drill's shards have no files, so we think that the
first inherited run undoes the compiled read path. With eight processors that phase took 0.45 s.
`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` gave 1.2 s against 3.1 s from detection in one pair of runs at `small`, but other work
fell by a third between them. That shows nothing, and the options are not shipped.

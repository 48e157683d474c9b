# The coordinator under 600 and 2,000 servers

`./refloat drill fleet` puts real coordinators under stand-in servers that hold no data.
[The benchmarks](../runs/earlier-benchmarks.md#the-fleet) have its closing runs. This is what the earlier ones showed.

## The drill

Each stand-in has its own port, connections and search for the coordinator. It reports loads and a manifest every 5 s, and a
file before each flush or close, so an operation costs what it does in a busy cluster. It opens a shard at once.

I meant to put the stand-ins in child processes, so that SIGSTOP could be the fault. They fit in one process, and a flag that
makes one answer nothing is the same to the coordinator. Only the followers have a process of their own, or their gigabytes
would delay the stand-ins' heartbeats. The lost servers have real logs, so the fence is real, but no file node is lost.

The delay of a snapshot is the longest wait of *any* query while operations run flat out, which can only overstate it.

## Runs while the code changed

600 servers unless said. The machine ran builds and other clusters throughout, and from the fourth run on its host took away up
to 47% of the processors' time (`vmstat`'s steal, which I thought to look at only in the fifth).

| | what differed | reassign, s | operations/s | longest delay, ms | verdict |
|---|---|---|---|---|---|
| 1 | 2 network threads | 1.31 | 1,209 | 115 | passed |
| 2 | by mistake at the lowest priority, on four cores shared with everything else | | 255 | 340 | **failed**: all processes stalled for seconds; 2 servers evicted and the coordinator replaced |
| 3 | 8 network threads, as on a machine of 8 cores | 0.52 | 2,389 | 136 | passed |
| 4 | 2,000 servers; the cures below, but for placement | | | | stopped after 7 minutes, in the operations |
| 5 | all cures but the last | 1.61 | 361 | 354 | **failed**: the coordinator resigned when all servers restarted |
| 6 | the same with 2,000 servers | | | | **failed**: it was replaced while creating the table; stopped |
| 7 | all cures; 42% stolen | | | 268 | stopped before its last check |

## What held it up

**Network threads.** In run 1 the core was idle for most of the reassignment. Fences and commands queued behind 290 MB of news
for 1,000 followers, on the same two threads. Give a coordinator of this size 8 cores. Threads of their own for the
coordinator's outgoing calls would be the cure on a smaller machine (not built).

**The core sent commands itself.** Sizing, encoding and sending were a fifth of its samples in run 3. Each call now has a
virtual thread. A turn also ends after 10 ms, so that the first heirs' commands leave while later ones are being placed.

**Placement looked at every server, for each dead one**: a fifth of the core's samples in run 4's recovery, and it grows
as a square. The first placement of a turn is made at once, and the rest share the next.

**Pauses.** A snapshot is made from a second copy of the state. Little survives a young collection until that is loaded, so G1
had grown the young generation to 1 GB, and then copied 300 MB in a pause of 97 ms. With 128 MB of it, such pauses at a million
shards were 17 to 62 ms; but clearing the copy away took pauses of up to 193 ms, so that is now spread over 32 of them.
Writing snapshots from the live state would avoid the copy, and lose the proof that the last one can be read (not built).

**Snapshots cost state times rate.** One came every 100,000 records whatever its size. Past 64 MiB they now come less often in
proportion. Nothing changes at Tidewell's size.

They were timed together, three times in turn with the commit before, and not one by one. The longest delay during operations
fell from 120-129 ms to 62-75, and during a rack's recovery from 426-539 ms to 294-318. Operations went from 2,124-2,554 a second
to 2,272-2,791, which is within the noise.

**I was wrong that the two changes to the core would bring reassignment under 0.5 s.** It went from 0.55-0.68 s to 0.61-0.77. The
last fence is now recorded only 20 to 45 ms before the last command arrives, so sending no longer counts, and the time goes in
working through the 40 fenced logs. My guess, not profiled, is that shorter turns let the followers' news and the heirs' answers
in between, and that the code is cold. By this figure those two changes have not earned their place; they came too late to be
timed without each other.

## A cure that broke the detector

Runs 5 and 6: with seconds of work in its queue, the coordinator resigned because it "cannot hear most of the servers". The
detector's tick was a timer, and overtook the heartbeats in that queue. Long turns had hidden this, since the detector's clock
hardly moves during one; my turns of 10 ms let it run. A smaller backlog could have evicted healthy servers instead.

| option | |
|---|---|
| Note signs of life off the core (the plan; not built) | The detector gets a lock, and the core must still renew each server's held call |
| **The tick goes through the same queue** | One line. Time passes for the detector only once it has heard what came before. Detection is slower for as long as a backlog lasts |

`BusyCoreTest` fails without it.

## Left as it is

Creating one table is still one long turn: 1.3 s for 240,000 shards in run 3, and 4.7 s for a million in run 4. A recovery
waits for it. It grows with the work and no faster, and slices would help only the placing, since the table must be added whole.

# Why `twentieth` did not carry its load

The shape asks for 100,000 writes a second, and the cluster took 13,000 to 21,000 before any fault
([the first run](../runs/recovery-first-twentieth.md)). The main cause was one lock in the client. We found it third.

Every run is `./refloat drill rack-loss --shape twentieth --log-mb 8 --warm-up 21s --observe 4s --seed 1`, once each, and
none had a violation. **The machine was never quiet**: builds and tests took an uneven share of it, so the rows compare only
roughly. Cores are those of all the drill's processes, from `/proc`, some seconds before the fault.

| with | load average | writes a second | cores | p99 before the fault |
|---|---|---|---|---|
| nothing (`700c479`) | 62 | 45,306 | not sampled | 16.7 s |
| paced lanes | 57 | 82,285 | 23.1 | 8.9 s |
| and shared streams | 41 | 68,614 | 19.5 | 13.5 s |
| and less work under the lock | 52 | 29,073 | 17.9, 13.4 | 17.5 s |
| and no waiting for the lock | 128 | **102,589** | 11.1, 12.2 | 0.36 s |

## First guess: too many small rounds

A lane sent whenever fewer than two calls were out, and a log appended likewise. So at any rate that keeps a server from
going idle, it spins calls, appends and syncs as fast as the machine allows. Now a busy lane keeps a gap between its calls
(`Pace`): 25 µs for each request that the client has outstanding, and at most 10 ms.

| option | trouble | built? |
|---|---|---|
| A fixed wait | A lone writer pays it | no |
| One call in flight | Halves the rounds, and still fills the machine | no |
| A gap that grows with the last batch | Has a threshold in each server's rate, near that of 64 single writers | no |
| Waiting only for asynchronous callers | Treats the same work differently by how it was written | no |
| **A gap that grows with what is outstanding** | An application with hundreds of requests out waits up to 10 ms more | yes |

Pacing in the client cannot help when many clients each send little. That needs the like in the server's log, which [came later](client-fan-in.md).

## Second guess: the cost of a gRPC call

gRPC's threads had 11.6 of those 23 cores. Small reads and writes now share a stream for each server and method
(`ClientCallMux`). A stream has a deadline and is replaced before it, so calls need no timers, and gRPC still frees what
waits for a silent peer. CPU for a round trip of 64 bytes, both ends in one process, three rounds of 8,000, in µs:

| | a call each | on a bare stream |
|---|---|---|
| without the optimising compiler, as at `twentieth` | 390, 490, 302 | 151, 158, 152 |
| with it | 221, 265, 201 | 145, 146, 136 |

That was a throwaway loop, at a load average of about 25. The drill got *worse* all the same, and then worse again.

## The cause: a convoy

The generator's four threads used 0.4 cores while they were 13 s late, and the few requests that were sent on time took
2 ms. We thought that the router's lock was held too long, and took the search of the map and two hash sets out of it.
The next run was the worst of all, and had a wall-clock profile: the four threads were parked on that lock in 86% of samples.

How long it was held hardly mattered. A thread that is woken for a lock must then wait for a core, and on a full machine
each hand-over takes a turn of the scheduler. Late requests stayed in the generator, where no batch could gather them, so
calls stayed small and the machine full.

Now a new request never waits: if the lock is taken it is left in a queue for the holder (`CombiningLock`). We did not do the same
for answers. Their callbacks would run on the application's threads, and could nest without end. We have not measured
whether the shorter turn is still worth its code once the convoy is gone. Pacing and streams
[are, and the pace has since changed](client-bystanders-and-backlog.md).

## A check that could not fail

In the first run `aftermath` said that the load had been held. It looked at the requests due in each second, and a
generator 17 s late had sent none of them but 200 quick follow-ups. A stretch with under 80% of its requests now counts
as neither held nor normal.

## Flat out, and alone

`./refloat drill steady --only batched,single --warm-up 14s --measure 5s --seed 1` at `2385319`, one run, load average 51
to 62: 459,967 batched rows a second (the target is 650,000) and 16,730 single writes (19,000). **Both are missed.** That
commit also has other changes to the shard and to storage, and splits ahead, which wrote 13.3 bytes for each of the client's.
In the busiest server, handling requests was 21% of the samples, the JIT compiler 23%, and making runs and files 13%.

A lone writer seems to have lost nothing. One thread called `Table.write` on a fresh `./refloat cluster up`, in a throwaway loop of
four rounds of 2,000, at load averages of 25 to 45. In the last round, p50 and p99 were 1.13 and 1.77 ms, then 1.13 and 1.87,
at `700c479`; and 1.06 and 1.81, then 1.10 and 1.80, at `2385319`. (A first attempt had debug logging on, and was thrown away.)

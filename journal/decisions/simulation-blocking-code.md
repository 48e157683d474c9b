# Plain blocking code that still repeats from a seed

## The problem

We want a deterministic simulation of the real coordinator, server and client, and we want those written as plain
blocking code. The usual way to the first gives up the second. It had to be settled before any of them was written,
because it cannot be added afterwards.

## Options

1. **Write every node as a state machine with callbacks**, as FoundationDB and TigerBeetle do. Not built. It suits
   the coordinator's core, which is one anyway. But a compaction that reads blocks from five files, or a shard that
   opens by fetching and replaying, is a loop, and would become a hand-written continuation.
2. **Real threads that pass a baton.** Not built. Every lock and queue would need a wrapper that gives the baton up,
   and each switch is a trip through the kernel.
3. **Virtual threads on a scheduler of our own.** Built: module `simulation`. A virtual thread that blocks on anything
   in `java.util.concurrent` hands control back to its scheduler. Ours has one carrier, picks the next thread with the
   run's seed, and moves the clock only when none is ready. Killing a node is never running its threads again, and
   pausing it is holding them.

## What it costs

- The JDK does not publish the way to give a virtual thread another scheduler. We call one constructor by reflection,
  in `SimulatedNode`, and only tests and drills depend on it.
- Timed waits in the JDK use the real clock. So they, with clocks, threads and randomness, come from `Environment`,
  and `ArchitectureTest` fails the build if product code goes round it.
- Threads switch only where they block. The simulation finds races between steps, and cannot find a missing
  `volatile`. Real threads in the drills have to cover that.

## The network has no streams

`Network` is one call with one reply. Following the shard map, or noticing that a server has died, is a call that
the other side holds. gRPC streams would save a few messages, but the simulated network would need ordering, flow
control and half-closes, and each stream its own logic for reconnecting. Only the file service streams, and the
simulation replaces that with storage in memory.

One thing surprised us while writing it. A refusal of a write tells the client that *nothing happened*, which is
false if the network may deliver the request a second time afterwards. TCP does not do that: a request comes twice only
when the caller sends it again after a broken connection. So the simulated network duplicates any request, but when
it duplicates a write the caller sees a broken connection.

## Logging let time slip

A server test failed once, on a machine with a load average of 180, with a seed that had always passed: a step that takes
5 ms of virtual time had taken 3 s. Repeating that seed some 20,000 times outside Maven showed nothing, with or without
pressure on the collector, and neither did a loop that only printed. Under Maven, 5 of 236,810 runs differed, all at the
one place where the server logs. The likely cause is that the test runner's standard output has a lock which one of its own
threads takes: a simulated thread that waits for it looks idle, so the scheduler moves on to the next timer. Output is now
held in memory and passed on between turns, and 219,466 runs were all the same. Any other lock shared with a thread
outside the simulation would do the same harm.

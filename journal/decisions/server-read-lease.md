# The read lease: when it starts, and when it is checked

A server that was paused and replaced still has its shards in memory. It cannot write, because its log is fenced, but
nothing stops it from reading. The design's answer is that a successful append grants a short lease.

- **It runs from when the append was sent.** Success proves only that no fence had finished at that moment. An
  acknowledgement can be 5 s late, and a lease counted from it would be alive long after the new owner began.
- **It is checked after the data is read.** A read can wait on storage, or be paused, for any length of time. Checking
  last means that the server was still the owner at a moment after it looked, so the argument needs no more thought.
- **A lapsed lease is no refusal.** The read waits for one append. That also makes a lease of zero the same code.
- **It is renewed by reads, not by a timer.** A read in the second half of the lease starts an empty append, unless one
  is under way. A timer at half of 200 ms would have each idle server sync three disks ten times a second (reasoned, not
  built). An idle server still appends once a second, so that it and the coordinator learn when it cannot.

The default was 200 ms, [then 50](recovery-around-the-edges.md), because every recovery waits it out. It [is now 0](../bugs/suspended-server-reads-stale.md).
A new owner loads during that wait, so it is free whenever
splitting and replay take longer. The server trusts the monotonic clock to run while it is paused; on a machine where it
may not (a suspended virtual machine), leave the lease at 0.

A shard that is closing for a move still answers reads, as nobody may open it until the close is done.

## Do the tests notice?

Bugs were planted one at a time, and the module's tests run.

| planted | tests that failed |
|---|---|
| no lease | 5 |
| lease counted from the acknowledgement | 2 |
| lease checked before the read | 1 |
| new owner does not wait | 3 |
| edits applied before they are durable | 15 |
| a failed append is acknowledged | 7 |
| log trimmed once a file is written, before it is recorded | 2 |
| a file counts as recorded once it is written | 8 |
| a closing shard takes writes | 3 |
| an open after its close is obeyed | 3 |
| a failed read ends the log | 2 |
| a split drops the first unflushed edit | 13 |
| an abandoned shard's close is called done | **0**: a second check hid it. A test was added, and catches it |

The first test of the lease's start was wrong. The server's next append met the fence, so it gave up before the read
arrived and the lease was never asked. The test now holds that append back.

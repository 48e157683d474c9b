# A backlog that never drained

The limits on time that this page arrives at are gone. [The scheduler](server-scheduler.md) says why they made things worse.

An independent check, with racks killed and paused under 5,000 writes a second on an overloaded machine, found 7 of 48
ranges taking only a trickle of writes for 70 s after the last fault had healed. Reads of them were fine, nothing was
lost, and no node logged a line. The first guess was push-back that did not clear.

Servers did not log their push-back, so that could not be told; now they do. One more run, on a less busy machine, had no
push-back and no collapse. So what follows was found by reading and measured in isolation. It fits what was seen, but is
not proven to be its whole cause.

**The retry memory was quadratic for a backlog.** Outcomes were packed in runs in the order of their coming, which is the
order of their numbers until a client retries a backlog with random delays. Then every run spans every number, and each
change searched them all, under the shard's lock. CPU for one new change of one client, in a loop over `DedupTable`:

| outcomes remembered | in order | shuffled, before | shuffled, runs kept by number |
|---|---|---|---|
| 10,000 | under 1 µs | 26 µs | 2.8 µs |
| 50,000 | 0.2 µs | 149 µs | 2.6 µs |
| 100,000 | 0.2 µs | 282 µs | 2.0 µs |

**A slow batch was lost whole.** A client sends up to 4,096 changes in a call and gives the call 5 s. Once a batch took
longer, it was sent again while the server still worked on the first copy, which made every batch slower. A server now
refuses what it has not begun after 1 s, so the part that it did is acknowledged. Making the timeout longer, or the
batches smaller, would only move the point at which this starts (reasoned, not built).

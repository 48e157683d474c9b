# The main job, and the number

## The problem

Tidewell Metrics runs a wide-column store: 600 servers in 15 racks, 240,000 shards, 90 TB, 2 million writes a
second. Each server keeps recent writes in memory and appends them to its own log on shared storage. Operators run
thousands of splits, merges, moves and drops a day. A lost rack is 40 servers, 16,000 shards and 80 GB of log that
must be split by shard and replayed. If the coordinator crashes halfway through that, shards stay offline until a
human mends them, or old writes vanish.

The user's brief asks for durable procedures with a hierarchy of locks, in Java, over a small replicated file
service of our own. It names three failures that show only at scale: the rack; a server that pauses for 90 s and
wakes after its log's split has begun; and one stuck procedure holding a table's lock with 10,000 queued. It promises
that an acknowledged write survives and is applied exactly once, that a shard has one writer, that reads are current,
that no shard is offline 60 s after a failure is detected, and that every operation ends whole or undone.
[promises.md](../promises.md) lists them exactly.

## What we chose to be good at

**Recover from the loss of a rack under live traffic.** The number is *blackout*: the time until the last orphaned
shard has returned an old write, answered a scan and taken a check-and-put, as a client sees it. The fault is silent,
and takes the rack's file nodes too.

| other candidates | why not |
|---|---|
| Write throughput | Many stores are good at it, and the brief says that recovery decides whether the product works. It stays as a guard |
| Time for the coordinator to restart | One part of the job, and invisible to clients unless a server dies as well |
| Median time for a shard to return | An application that spreads its keys waits for the last one |
| Time from `kill -9` | A reset connection gives detection for free, and lost power gives none |

The target at Tidewell's size is 2 s from detection and 5 s from the fault. Tuned HBase 2.6.4 needed 7.3 to 9.1 s from
detection for 3 of 12 servers with 256 MB of log each on a 32-core machine, and 41 s with four times the log and
shards. RAMCloud, in C++, recovered 35 GB in 1.6 s on 60 nodes, so the target is not absurd.

So that blackout is not bought elsewhere, every run also reports the latency of shards that were not orphaned and
how many healthy servers were evicted; `drill steady` reports writes per CPU-second and disk bytes per client byte.

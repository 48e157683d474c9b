# The server's write path: one log, one queue, no timer

A server has 400 shards and one log. A batch of a thousand changes touches nearly every shard, so anything that costs
a thread, an append or a sync for each shard is out.

## What was built

A request's thread gives each change to its shard, which queues an edit. It then signals once, and waits. A sender
thread takes all that has gathered and appends it as one entry, as long as fewer than two appends are outstanding. The
thread that hears of an entry's acknowledgement makes its edits visible (at first a thread of its own did). A lone write therefore leaves at once, and
entries grow by themselves when the server is busy.

| option | why not | built? |
|---|---|---|
| Wait a fixed time for more edits | Adds that time to every lone write | no |
| Signal the sender for each edit | One batch would go out as several entries, each synced on three disks | no |
| An append for each request, leaving grouping to storage | Storage shares the sync, but not the three calls | no |
| A lock around the open entry | See below | yes, replaced |
| Frames of the server's own around each edit | The shard's edits turned out to carry length, checksum, epoch and counter already, and replay indexes them where they lie | yes, thrown away |

Two appends in flight is a guess: one would make a write wait for half of another's round trip, and more make
smaller entries. One and four [did no better](steady-write-rate.md).

Since then, the small writes of [many busy clients](client-fan-in.md) do wait for a timer.

## The lock

At first every change took one lock to join the open entry. In a profile (`ServerBenchmark` under JFR) the sender
parked on it 99 times, 2 ms on average, which we put down to the lock being handed to virtual threads that were
waiting for a carrier. The machine was overloaded at the time, so that figure flatters the change. The queue that
replaced it has no lock and is less code. Two orders matter now, and both are in `sendNext`: the log's end moves after
the edits are taken (for trimming), and before the entry is sent (for the lease).

The largest cost in that profile was not here at all: 32% of samples were key comparisons, which the memory table makes.

## Figures

`./dev mvn -q -pl server -am test -Dtest=ServerBenchmark`: one server, 400 shards, 109 bytes of log for each edit, gRPC
on loopback, storage in memory with 1 ms for an append, clients in the same JVM, [no splitting ahead](../bugs/server-benchmark-replayed-a-trimmed-log.md). The 32 cores were shared with builds
and drills throughout, so these say little about the server's limit. Every run is listed.

| load average | queue | batches of 1,000, changes/s | 64 single writers, /s | a lone write, ms | split, replay of 2.1 million edits, s |
|---|---|---|---|---|---|
| 22 | locked | 181,000 | 7,500 | 4.0 | 0.76, 0.82 |
| 29, profiled | locked | 141,000 | 6,200 | 4.6 | 0.93, 0.88 |
| 121, profiled | locked | 59,000 | 4,600 | 4.2 | 8.4, 6.5 |

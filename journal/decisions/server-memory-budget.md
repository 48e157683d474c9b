# One budget of memory

## The problem

Thirty-two valid scans from one client killed three servers of 1 GB in six seconds. The row had five versions of 10 MB. A server
handed out turns as if a read took 1 MB, a read could take 65, and the client carried the same scans to each heir. Conditions and
increments had no turns at all. A reply was not counted once it had been handed to the network, so a caller that did not read could
keep any amount. Compactions were kept safe by refusing values over a 96th of the heap.

Each kind of work had a limit of its own or none, each limit rested on a guess at the size of the work, and nothing bounded their sum.

## What we chose

A fifth of the heap is one `MemoryBudget` for all work in progress. Nothing is guessed. A read, a flush or a compaction charges a
`MemoryMeter` for each block just before it unpacks it, and for each cell just before it copies it. A reply keeps its charge until the
network says that it has gone. One that has not gone after ten seconds has its stream reset.

The hard part is deadlock, since work learns its size only as it goes, and so waits for more while it holds some.

| option | why not, or why |
|---|---|
| Reserve the worst case first | A get could need 65 MB, so a server of 1 GB could run three at once. |
| Give everything back, wait for twice as much, and begin again | No deadlock, but a large read fetches its blocks several times, and a compaction may be thrown away near its end. We reasoned about this and did not build it. |
| **Wait while holding, and let the oldest overdraw** | The oldest reservation of each use never waits for its juniors, so it ends, and then the next is the oldest. Nothing is done twice. |

Half of the budget is divided among six uses, so that a flood of reads cannot stop the flush that would free memory, and the reverse.
The other half goes by priority: recovery, flushes, compactions, requests, small reads, large reads. Within a use the oldest work is
served first, so that new reads do not begin while older ones cannot end.

A compaction that would need more than the whole budget takes half as many files. A read that would is refused with a clear error.

## What went wrong on the way

- **Priority meant nothing for requests.** A request cannot wait for memory, because it is in memory already, so it never got its turn
  at the common half. A backlog of cold reads took all of that, and small calls were refused. Reads now leave a quarter of it.
- **One overdraft for each use was too many.** We first thought that a heap of 256 MB could now take values of 10 MB. A flood of them
  killed it within seconds: a flush, a compaction and a request each need about five times the value, and each was the oldest of its use.
  Now only one large overdraft exists at a time, besides a recovery's.
- **So a limit on size remained at first, though a looser one.** The least that a compaction can hold is about eight times its largest value, and a
  server refuses a change that it could never compact: over a 40th of its heap, and over 4 MB. From 512 MB on, that allows every value; it used to take 1 GB.
  To do away with it, large values had to be kept outside the blocks, [as they now are](shard-file-format-2.md). That limit has gone.
- **Closing a call frees nothing.** gRPC queues the closing status behind the data that the caller is not reading. Only a reset drops that
  data, and the only public way to one is to let the call's deadline pass, which `StreamGuard` does.

## What it shows

The 32 scans are now all answered, in 5 s on six cores, and nobody dies. `FloodTest` gives a real server of 512 MB four floods from eight
clients: such scans, 480 MB of the largest values that are read back while they are flushed and compacted, conditions and increments beside
a large value, and 128 scans whose replies are never read.

Callers that never read can still make other *large* reads wait, for ten seconds at a time. Memtables, the block cache and the dedup
tables are outside the budget, and keep their own limits.

## Figures for sizing

A server sizes everything by its heap:

- Memtables, which hold unflushed writes, get 30%.
- The block cache gets from a sixth to a third. A third of 4 GB holds the filters and indexes of two billion small rows.
- The outcomes of recent writes, by which it recognises retries, get an eighth of what the memtables leave. That takes 360 bytes for each client in each shard, and 24 for an idempotency token. The oldest go when it is full.
  At 3,333 writes a second, a heap of 2 GB remembers at least 70 s, even with 10,000 clients. A client retries for 100 s by default, and a retry that comes too late ends as `FORGOTTEN`. With thousands of clients and more writes than that, add heap in proportion.
- It refuses shards beyond about one for each 12 to 16 KB of heap.

Values of the full 10 MB work with any heap.

With checkpoints off, a server's log takes twice `--flush-log-mb` of storage, and a dead server's log crosses the network twice. A recovery then takes at least twice a surviving machine's share of the log, divided by that machine's bandwidth. So 150 machines with four servers each need four times the network of 600 small ones to recover as quickly. A catalog's leader at 600 servers uses over one core, and two or three just after an election. A busy client calls each server about 40 times a second, however few writes it has for each.

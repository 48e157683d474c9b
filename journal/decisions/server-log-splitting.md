# Splitting a log by shard (design A)

This design [lost, and has been removed](recovery-designs-compared.md).

A task reads a stretch of a fenced log and writes one file, in which each epoch's unflushed edits lie together. The
splitter checks each edit's checksum and that counters have no gap, and copies it without decoding it.

## A task that does not fit in memory

To lie together, an epoch's edits must be held until the stretch has been read.

| option | trouble | built? |
|---|---|---|
| Refuse a task that is too large | The coordinator would have to know every survivor's memory | no |
| Spill several pieces for an epoch | The coordinator's record of pieces would grow with memory pressure | no |
| Write the largest group as it comes, and put other large ones off to another pass | Reads the stretch again | yes |

Tasks are at most about 64 MB, and a server with 1 GB of heap runs two with 100 MB each, so the usual task takes one
pass. The first sizes, three tasks of 50 MB, would have read a full task twice. The output depends only on the task and
that limit. So when a commit's answer is lost, a second run finds its own file there and succeeds.

## Opening

Shards with over 16 MB to replay queue apart from the others, four at a time against sixteen, so no quiet shard waits
behind them. Splits and replays run on threads that the OS schedules. Virtual threads are not preempted, and a few of
these jobs would hold every carrier while bystanders' requests waited (reasoned, not measured).

A shard has a small piece in each of dozens of outputs. They were meant to be fetched sixteen at a time, but the number
was worked out from the largest window that a piece might need, and came to two for any shard under 8 MB. Reading the
code found it; a test now counts the reads.

## Figures

One server split 221 MiB (2.1 million edits, 400 shards) in 0.76 s and replayed it in 0.82 s, from storage in memory at
a load average of 22 on 32 cores. That is half as many edits again as a survivor's share at Tidewell, without the network
or the disks. The command and the worse runs are in [server-write-path.md](server-write-path.md).

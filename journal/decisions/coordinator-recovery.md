# Sharing out a recovery

**Problem.** Split the dead logs on all survivors, survive the death of any of them, and place the orphans so that no
heir has much more to replay than another; at a cost to the coordinator that goes by servers and not by shards.

## Splitting

A log is cut so that each survivor gets the same number of tasks, of about 4 to 64 MB, and into about 64 at most
unless that would make them larger. More tasks share better, but each adds a piece to every orphan: 40 logs of 2 GB cut for 560
survivors would be 8 million pieces, against 1 million. That is arithmetic; other sizes were not run.

Each finished task is a record. One record for the whole log would have been simpler, but a coordinator that died would
then have its successor split everything again.

A slow attempt is not cancelled. It is overtaken by another, with an output of its own, when its server is half way to being
declared dead or it has taken 3 s and twice as long as any that ended. Only idle survivors are used for that, so
overload does not multiply the work.

## Placing

Heaviest shard first, to the lightest server. 64 KB of log to replay weighs as much as one average shard, so that replay
decides during a recovery, and count and load otherwise. The weight is a guess and has not been tuned.

**A wrong guess.** We batched commands by server and took the cost to be settled. But each dead server's 400 shards went to
400 different heirs, and every batch held one shard. Now each dead server takes heirs in proportion to its share of all orphans,
four times over; a lone death still uses every survivor.

| a rack of 40 among 600 (`LargeClusterTest`, `-Drefloat.servers=600`) | records | calls |
|---|---|---|
| each dead server spreads over all survivors | 18,801 | 18,560 |
| in proportion | 5,041 | 4,800 |

Of these, 2,560 are the tasks of splitting. Survivors end with 427 to 430 shards either way. The price is that the last log to be
split is replayed by 56 heirs and not 400; that has not been measured.

## After everything restarts

The first server back would get every shard, and there is no balancer yet to undo that. So placement waits until all known
servers are present, or half of those that held shards have answered under their old incarnation (it was no restart), or nobody new has
come for 3 s. A cap on each server's share was considered and not built: it cannot tell a server that is late from a rack that is lost.
On real processes, four restarted servers got 10 of 40 shards each.

## Garbage

A file is deleted only after a durable record has named it as garbage. The sweep judges names against an image of the state, and spares
every epoch and incarnation that the image does not know; what it finds goes through the log too, so a deposed coordinator can delete
nothing that was not already garbage. It runs 5 minutes into a term and every 5 minutes after, so coordinators that never last that long never sweep.

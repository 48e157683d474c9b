# The periodic compaction leaves what will expire whole

## The problem

Each shard was compacted whole once in half its limit on age, so that a few dead cells did not stay for ever. That also merged its windows of time into one file.
Such a file cannot be dropped unread, and is rewritten again as it expires. Snapshots keep the files from before each rewrite, so thirty daily ones would have kept 640 TB of the user's 90.

## Options

One real shard lived 75 days at the user's rate, with a limit of 30 days and a flush every 34 minutes. The figures are counts from its last 30 days, so one run gives them.

| | bytes written for each flushed | files, mean and most | MB that 30 daily snapshots keep |
|---|---|---|---|
| All files, every 15 days | 8.1 | 6.6, 11 | 2,672 |
| No periodic compaction | 4.7 | 9.5 | about 1,500 |
| **The oldest files, up to the last that would not expire whole** (`Sweep`) | 4.7 | 9.5, 13 | 1,457 |

The second row is from the study that found the problem. It would keep a deleted row or a dropped family on disk for ever, in a shard that has too little garbage for any other rule.
We did not build a rewrite of each window by itself. It would keep the windows apart, but still give snapshots a second copy of every byte, and cannot apply a later file's deletes.

A file will expire whole if it has no tombstone, all its families have a limit on age, and none of its timestamps lies past the next sweep. One that already has dead cells must also be all dead by then.
So a time series that is only written costs a sweep nothing, and a table with no limit on age is compacted whole, as before.

## What it costs

- A shard has three more files on average. Each is a read for a cold heir, and a cursor for a scan with no range of time.
- A version that was overwritten in a later window, and rows that a range delete cut out, stay on disk until their file expires, unless they are a quarter of the shard. Before, they went within half the limit on age.
- One delete of a row still merges every window before it, at the next sweep. A time series with daily deletes gains nothing.

`GarbageTest`'s steady stream now has sweeps in it, under the limit on written bytes that it had without any.

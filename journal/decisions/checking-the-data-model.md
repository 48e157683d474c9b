# Checking the whole data model against a simple one

## The problem

An independent hunt found three ways to a wrong answer that thousands of clean seeds had missed: [a wall clock that erased
writes](cluster-time.md), [raised limits that brought values back](raising-limits.md), and [rows over a megabyte](wide-rows.md). Clocks did jump in the simulation
and in chaos. But the recorded load had no limit on age, no timestamp of its own and no large value, so a jump had nothing to harm.

## The options

1. **Widen the recorded load.** Its checker looks for one order of a row's concurrent calls, and is exact because a row's whole state is
   [one number](checker-design.md). With versions, limits and expiry the state is a set that also changes by itself. Not built.
2. **Keep every state that a row could be in.** Each version that is near its expiry, or near an alteration, doubles the set. Not built.
3. **One writer for each row, and one mark of doubt for each version.** This was built, as `io.refloat.drill.model`.

A worker sends one request at a time to four rows of its own, so the order of changes is known. Two things are not: when an alteration
reached the shard, and what the cluster took for the time, to which the model allows 5 s. So a version is *certain* or *possibly hidden*. Limits that may have applied
make it doubtful, and limits that must have applied remove it. A read must return every certain version that it asked for, and nothing that is not in the model. It also settles the doubt: a
doubtful version that it did not return is gone for good. A timestamp that the server picks is an interval until it has been read. A dropped family is a limit of no versions.

The price is that the model says nothing about two writers on one row, and gives a row up when a write to it ends unknown. That happened to 3 rows in 180 seeds,
since the model's clients wait for 70 s. The recorded load covers both cases.

Some bugs need two things at once, and the workers arrange that rather than hope for it. Between two pieces of a wide row, one may drop and add the very family in which the
read stands. And it sends a get between 0.1 and 16 ms after a write to both ends of the row.

## A run of its own

In chaos the model has its own table beside the recorded load, and its own randomness, so a seed draws the faults that it drew before. In the simulation that would not do:
everything draws from one generator, so any new thread changes every seed. A value of a megabyte also fills the tiny memtables of most seeds, and would have held back the load that finds
the other [planted bugs](planted-bugs.md). So each seed has a second, *wide* run, and its first is unchanged. The wide run also has up to 24 clients and heaps from 32 MB. One in six has
row keys of 4 KB, with which 56 shards fill two pages of the map, so no switch for tests was needed in the coordinator. Its figures say what was reached: in 180 seeds, 70,000 writes and 75,000 rows
checked, 2,300 alterations, 467 later pages of the map, and a million writes that waited for a server's beat.

## Can it fail?

Before the three cures, the first seed failed after 1.4 s of virtual time, on a version that a raised limit had brought back. With each old bug planted again (`./dev plant NAME`):

| bug | first seed that shows it | as |
|---|---|---|
| `raised-limits-bring-back` | 1 | a version that the former limit had hidden |
| `time-by-wall-clock` | 1 | a row that fits the model neither before a write nor after it |
| `pieces-skip-a-family` | 1 | a cell of an untouched family that is missing |
| `wide-row-torn` | 8 | a row that is neither from before a write nor from after it |
| `expiry-by-wall-clock` | 9 | a row that fits the model neither before a write nor after it |
| `tombstone-cuts-row` | 18 | `ROW_TOO_LARGE` for a row that fits |

Any change to the product shifts the seeds; on an earlier commit all six were caught within seven.

It also found a bug that nobody had planted, in one of the first 630 seeds. A version that a read had found expired came back 0.3 s later, because the cluster's time had fallen
three seconds behind. `drill failover` met the same loss of time, which came from [reports that reached a new coordinator late](cluster-time.md).

One wrong guess: the first version drew heaps of 32 MB and changes with several large values. A server with such a heap refuses those with a clear error, as it should. The smallest heap then went from 48 to 56 MB, when the largest change became a 40th of the heap. It is [32 MB again](../runs/review-of-changed-checks.md), now that any server takes a change of 4 MB.

## A drill always gives a verdict

`drill zombie` once ended with "Keepalive failed", and checked nothing. From reading, the drill asks the woken server a question over a connection that has been silent through the pause, and
took the loss of that one call for the end. Now `Stage.awaitValue`, through which drills ask, takes a lost call for "not yet". If a drill does break off, its record is still checked as it stands.
And `DrillRun` gives a verdict also when the drill throws an `Error`, or its cluster cannot be removed. The original failure needs a busy machine and was not seen again; a test stands in for it.

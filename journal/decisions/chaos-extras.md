# The requests and faults that chaos lacked

At `0c425d1a` chaos passed most of its runs, while a hunt found over fifty bugs. Most needed a request or a fault that chaos never made. Two options now add those.

    refloat drill chaos --racks 3                   one file node in each rack; under five racks, three catalog members
    refloat drill chaos --extras                    all of the kinds below, or name some: --extras suspension,tokens

Without them a run is as it was. The extras do not draw on the storms' dice, and the time that they take between storms is added to `--minutes`.
The recorded load goes on through all of them. An extra that comes to check nothing fails the run. They are not in CI, which has no minutes to spare for them.

## Each catches its bug

These runs had the product of `0c425d1a`, and one extra each. Each kind was run once, but for the suspension.

| extra | what it does | seed | what it found |
|---|---|---|---|
| `suspension` | pauses each server with its clocks stopped until its shards are elsewhere, with reads sent straight at it | 235291193 | K6: overwritten values were read |
| `rack-stays-down` | cuts all power, and one rack stays away. One of only three catalog members does come back | 1553574105, three racks | F3: no shard came back in 70 s |
| `late-mounts` | cuts all power, and starts each catalog member 4 s before its disk is mounted | 1857942908, three racks | O1: the members founded a new catalog, and nothing served again |
| `large-values` | 150 readers on a link of 10 MB/s get a value of 3 MB, while values of up to 10 MB are written to its shard | 640726961 | another table waited 38 s. The run stopped there, so it did not show S1's death of the server |
| `conditions` | 128 changes at a time, each with a condition on a value of 2 MB, on heaps of 256 MB | 1381193562 | another table waited 11 s, and 68 changes ended in all. That fits S2; we took no dump of the threads |
| `alterations` | queues two `table alter` commands behind a hold, each with one limit | 845963730 | E4: the second undid the first |
| `tokens` | sends old tokens again, with their own request and with another | 2104734850 | E11: a drop completed and dropped nothing |
| `scans` | interrupts a scan's reader, which then goes on | 958189698 | E8: 1,536 rows of 2,048 |

With the fixes, at `557c3c91`, all eight passed: seed 1000436295 on three racks, and seed 1248891009 on four.

**A first form of the suspension missed K6** (seed 1931007880). It took the pause off the server's clock and woke it, which leaves at most 50 ms of lease in which to meet a stale read.
Now the clock stands still for 300 ms after the waking, in which no other node hears the server. That stands for a machine that gets through its waiting reads very quickly, and no answer may depend on that.

The two floods come with no fault. So beside their own answers, they fail the run if a server is evicted, or if a round of probes of the recorded table takes over 10 s.

## A refusal is a wait

Since `8b5a266c` a client refuses requests at once under overload. The checker counted only the time for which a request was outstanding, so minutes of refusals broke no limit.
`RetryWaits` now counts a failed request as waiting until one that was sent no earlier, to the same rows, is answered. That is when its caller would have been served, had it come again.
Answers to an older backlog do not end the wait. Ten seconds in which nobody asks do, since the record then shows nothing.
It applies to every recorded load, beside the older checks. `RetryWaitsTest` has a record that those pass and this fails.

It still cannot tell overload from an outage if one new request in each minute is answered.

## Zones

`--zones` deals the racks out over three zones, with nine catalog members and three coordinators. Every fault of two racks, and half of those of one, then hit a whole zone. A file node's restart on top of that may still be excused as too much.
Its [one run so far](bulk-load.md#how-it-is-checked) was starved, and had only six faults.

# Instruments for a blackout of under a second

The drills were written when a blackout took 5 to 50 s. Before any speed work we went through them for what would
distort one of half a second, or flatter it. [earlier-benchmarks.md](../runs/earlier-benchmarks.md) lists the commands. The figures
here are from the `tiny` shape on a machine with a load average of 50 to 250, and say nothing about speed.

## The probe

Sound already: each answer is timed as it arrives, with no polling; and detection is the coordinator's own clock at the
turn in which it declares the death, before that is durable. Work begun on mere suspicion would escape "from
detection", so "from the fault" is always given beside it.

Found by reading, and changed:

- The probes were sent only once every lost process was gone, or all of its threads had left their system calls. A
  large heap takes a while to free, so that wait could have become the blackout. They now leave as soon as no lost
  *server* can answer, and `probe.sent_s` says when. An orphan that answers before any detection is a violation.
- The probe's code, and the native call that sends a signal, first ran inside the blackout. Both are now rehearsed,
  against the doomed servers alone. `probe.with_no_fault_ms` is what the whole probe costs.
- The canary is written just before the fault, so it lies in the log's tail, which a design that splits ahead treats
  differently from the rest. The probe's scan does cross old rows. `first_reads` now also gets one old row from each
  shard, the moment that it is back.

## The work

The backlog was real: new keys, values that do not compress, all checked by the last scan. But it was spread
log-normally, where HBase's was spread by Zipf(0.99), which puts 19% of a server's log in one of its 100 shards. `steady`
differed in the same way, and drew new shares for each fill. Both now use Zipf at `small` (`steady` at every shape), so
**their earlier figures are of other work**; `rack-loss --skew log_normal` gives the old spread.

The heap for each unflushed edit is the growth of the live heap over one fill, by `jcmd GC.class_histogram`. We did not
want to rely on the servers' own count, but it was right: 284.6 bytes against 285.7, for rows of 200
(`./refloat drill steady --shape tiny`).

## "Back to normal", and "the highest load"

The first definition of a normal second was a p99 within twice that before the fault. Two trial runs broke it. In one
the cluster was overloaded beforehand, the limit came to 26 s, and latency was "normal" at once. In the other it was
"normal" at 8 s while one shard of 200 stayed away until 15 s, having under 1% of the requests. So the limit is at most
100 ms, and no second of the blackout counts. One slow second much later can be noise or a relapse, so both the first
three normal seconds in a row and the start of the last unbroken run are given.

A load is *held* if nothing fails, the median is within 250 ms and p99 within 1 s. A stricter limit would find a lower
load, and make the fault at 70% of it easier: our first, 100 ms, turned down a rate whose p99 was only 238 ms. The
search runs on a cluster of its own, since on the same one it would overflow the log that the drill holds back.
Each rate is tried once, so a hiccup lowers the result: look at `steps`.

## The pause of a move, a split or a merge

Live traffic gives one shard about eight requests a second at `small`, too few to see 100 ms. So a write and a read on
each half are kept always under way, and the pause is the longest gap between two answers. That overstates it by an
ordinary request, which `idle` shows.

## Lengths that changed

`rack-loss` now warms up for 4 s at `tiny` (it was 3), and watches the aftermath for 4 s there (3) and 15 s otherwise (10).
Its limit of 60 s is unchanged. `steady` warms up twice as long as before, which may flatter it beside older figures.

## After the opens, and a quicker table at rest

With a hundred clients most of a blackout came after the shards had opened, and `phases` had one figure for that. `after_opens` now says when the last orphan began its first request, by its heir's clock, and when the probe's last get, write and scan were answered.
In a run on four overloaded cores, those were 1.9, 3.6, 3.9 and 3.9 s after the last opening: half of the time had passed before the heirs were even at work.

`--data-mb` wrote its rows in the order of keys, with 32 threads and batches of 250. At `twentieth` that is two shards at a time, so 28 of the 30 servers idled. It now writes three stretches of the table for each server, in batches of 1,000. The rows, the flushes and the checks are the same.
On four cores, which either way are full, `tiny` with 20 MB took 38 s before and 35 after. Some 24 s of that are its seven flushes, at 57 shards a second, and those are no quicker.

That was not enough. With 100 MB, three runs of `twentieth` had not ended after 420 s, with 26 cores busy. A flush took up to 70 ms of all nodes' processor time above, and that drill has 84,000 of them.
Most are wasted: its shards have 250 KB, and files under 64 KB count as equal, so compactions merge them again. Playing that rule on log-normal sizes leaves 2.1 to 2.7 files a shard.
So a table of a thousand shards or more, of up to 400 KB each, now gets three fills and flushes, which no compaction merges. That is 57% fewer flushes, and more files for an heir on average, though its largest shards have fewer. It has not been timed at that size.
At `eightieth` with 8 MB, on four busy cores, the three fills took 21 s and the three flushes 74 s, which is 65 shards a second. So the flushes are still the step to make quicker, and we did not find what bounds them.

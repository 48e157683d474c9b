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

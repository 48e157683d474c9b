# One drill on many machines

The `full` shape needs 2 million writes a second, far more than one process can offer. `rack-loss` was also tied to
one machine: it sent the signals, read `/proc`, and shared a clock with the coordinator. A minute at full size is costly, so
the drill had to fail early, never hang, and give its figures before the long scan. [docs/operating/deploying.md](../../docs/operating/deploying.md) has the commands.
[A later page](drill-on-noisy-machines.md) changes the limit on clocks, the wait for the fault and the fill.

## One script, and a team of one

A second drill would have drifted from the first, and their figures could not have been compared. So every load machine, a
*member*, runs the one script, and has one way to wait for the others: each brings a list of values, and gets everybody's.
A lone process is a team of one, so the local drill runs the same code. What really differs, who takes the rack away, is `Site`.

Reasoned about and not built: a leader that sends its workers commands. It needs a protocol for each phase, and a port that does
what it is told. With the symmetric script all members also print the same result, so any one machine's output is enough. Only `own_clock` is each member's own.

A member that fails tells the others why, and they stop at once. One that dies is missed after 30 s. We tried a wrong seed, rack
and count of servers (2-6 s to the message, on every member), a flush, a log that was being split, no fault, and a killed member.

## One clock

The plan was to measure offsets at the start and the end, and to fail a run whose error passed 5 ms. But quartz may drift 50 ppm,
which is 30 ms in ten minutes. So each member asks the first for the time 20 times a second, and *records* on that clock. A
reading is good to half its round trip, plus drift since. The check widens each member's calls by its worst bound, which can hide a
violation that brief but cannot invent one.

That was not enough, twice. Each time we mended the clock and kept the limit.

| where | bound | cause | change |
|---|---|---|---|
| the test, starved of CPU | 7 ms | no quick trip for many seconds, at an assumed 200 ppm | members on one host have no drift; ask up to ten times in a row while the bound is over 2 ms |
| separate machines, two members | 4.2 and 3.5 ms; 2.2 in two later runs | probably the same: a member was 90-100% busy for 10 s as its traffic began | measure the drift while it is calm; then assume only 20 ppm more |

Twenty members would probably have passed 5 ms. In `ClockFitTest`, a minute with no trip under 9 ms now costs under 2 ms.

Widening nearly broke the checker. Its fast method for check-and-puts needs each expected value to have been seen before it was
sent, and widened calls no longer show that. A hot row would have gone to the search, and might have come back undecided. We
found this by reading; the method's precondition now allows for the widening, and what it checks is unchanged.

The coordinator's times are on its own wall clock, and it may be replaced in mid-recovery. The first member follows every
coordinator's clock in the same way, and reads a time by whichever was active then.

## A fault that nobody announces

Members call the doomed servers every 10 ms. The fault is put at the earliest *sending* of a last answered call, so the blackout
is never understated. A server's probes leave after 500 ms of silence, long before detection. If it then answers after all, new
canaries are planted and the wait goes on; a stall of 0.8 s by hand was passed over in that way.
`probe.fault_spread_s` shows how far the servers' losses were apart: 3 to 109 ms on separate machines.

## The same work for each server

- Every member works out the same bulk rows and writes those of a few servers, so its calls stay full. Afterwards they exchange only
  the rows that were *not* acknowledged. So any member can check any of 800 million, with no record of them.
- Hot spots were 16, whatever the size; at `full` the hottest would have taken 100,000 writes a second. There are now 16 for each
  12,000 shards, and narrower. Up to `twentieth` nothing changed, not even the random draws.
- Each member has busy rows of its own, but one in twenty is common to all, so that machines race. With more members than one to
  100,000 writes a second, the busiest row is therefore less busy than at `twentieth`.
- A new table skips a server that is slow just then, and nothing gives it shards later. That failed a test on a busy machine, and
  would have spoiled a run at full size. The drill now drops such a table and makes another, twice at most.

## Can it fail?

`TeamLoadTest` runs three members against the toy store in the simulator. It plants lost and doubled puts, a doubled increment,
one lost bulk row, a stale read that happens only where members race, and a dead member. `HistoryCheckTest` cuts a history short.
`OutsideFaultTest` is the whole drill on real processes. And once, with 20 members on 8 servers, we deleted one bulk row and
repeated one put by hand, among 712,012 writes. All 20 reported exactly those two.

## Not measured

At the time of writing it had run with at most 30 servers. For 240,000 shards and 15 million calls, a trial of one member's own
passes took 4 s to read the map, 1.5 s for each latency figure and 23 s to look for outages, in 1.5 GB of heap, at a load average of 70.
Outside one machine the drill cannot see file nodes' CPU or anybody's disk, so those `costs` are null.

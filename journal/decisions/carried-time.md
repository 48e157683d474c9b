# A wall clock that was put forward is believed if another clock has run as far

## The problem

A suspended machine's clocks stand still. If too few others run on, the cluster's time loses the suspension, and timestamps are behind until most wall clocks have been ahead for a minute.
That was [C44](../bugs/woken-machine-stamps-in-the-past.md) and [C91](../bugs/brief-suspensions-of-most-machines-add-up.md), and one simulated seed in a hundred failed by it. We traced four:

| seed | of two machines | behind |
|---|---|---|
| 9302016, 7821022, 7821038 | One is suspended while the other has no power. The cold start goes on from the woken clock | 10.9, 24.9, 11.0 s |
| 9301019 | One is suspended while the other's server and coordinator are paused, so their gap passes for a leap | 5.2 s |

In each, both wall clocks soon showed the true time. But so they would in a short jump of all wall clocks, which must change no timestamp.

## The rule

A suspension differs from a jump in that *some* monotonic clock has run on. It is outvoted, since it may have leapt. But it then leads by just as much as the woken wall clocks are put forward, and after a leap or a jump it does not.
So the cluster's time is *carried* on each monotonic clock with no correction, for two to four minutes of that time (`CarriedTime`). Wall clocks that show a carried time, to within a second, are believed at once.

- **The coordinator** carries it for every node that it hears. If most wall clocks, on two machines or more, show such a time and are over 0.25 s ahead, the time steps. This replaced a special case for servers that had slept through a cold start.
- **A client** carries the time from the answers to its writes, and sends it with each write. A server whose wall clock shows that time, and is over 2 s ahead, stamps by its wall clock for all clients, and tells the coordinator. That needs no majority and no round trip.

Neither ages a cell. To put a timestamp ahead, a wall clock and a monotonic clock must be wrong by the same amount.

**A kernel that sleeps** needs no second clock. `CLOCK_BOOTTIME` counts the sleep, so it is now part of the monotonic clock that keeps the time, and is treated as any pause.
Java 17 cannot read that clock, so `SleepMeter` reads `/proc/uptime`, and only when the wall clock has moved against the monotonic one. Its test has made-up clocks: we had no machine that could sleep.

## What was not taken

| option | why not |
|---|---|
| Follow wall clocks at once after every cold start | A short jump of all, with one machine of two lost, would put timestamps ahead. It also misses 9301019 and C91, which have no cold start |
| Believe a wall clock that has not jumped | A rack with a bad time server has steady wrong clocks. The clock must once have shown the cluster's time |
| Step by the lesser of the two leads | A leap of an hour and a jump of two would together put timestamps an hour ahead |
| Witnesses before every write | Built and measured: see [C44](../bugs/woken-machine-stamps-in-the-past.md#what-is-left) |

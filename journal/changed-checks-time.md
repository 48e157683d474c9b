# The checks that changed with the cluster's time

Somebody who did not write [the change](bug-wrong-clocks-erased-cells.md) compared each with what it had been.

| check | what it was | what it is now | who was right |
|---|---|---|---|
| `GONE_FOR_GOOD` in the model (`TimeOff`) | A cell is gone 5 s after it expired | Later by each outage with a cold start, from the last answer before it to the first after it | **Weaker, as it must be.** It excuses nothing early, nothing that was found gone, and no step without a cold start. It allows two things beyond the time off: the seconds until shards serve, which a client cannot tell from it, and one more minute in which that lateness may last, for the fencing of logs. `promises.md` says both |
| `TRUE_TIME` in the model | A timestamp is within 5 s | It may be behind by such an outage, until 5 s after most right clocks are up | **Weaker**, only in [the case that has no cure](bug-timestamps-without-right-clocks.md). Never ahead |
| Chaos's guess of a cold start (`ClockWatch`) | None | Every server and some coordinator were out within 15 s | It excused too much: pauses and partitions alone make nobody forget the time. It now also needs a server to have been killed. It is still a guess, but excuses no more than the time in which nothing was answered |
| The simulation's news of a cold start (`TimeWatch`) | None | The cluster's own count of steps | Any step counted. Now only a cold start does. The cluster's word can buy it no more than the time in which nothing was answered, which the model measures itself |
| `WrongClockTest`, with most machines away | Tables with a limit on age wait for more machines | They serve at once, and lose nothing | The new one. It is stricter, and the old one demanded a broken promise |
| `WrongClockTest`, a limit set while the time is in doubt | The alteration waits | It completes, and the cell is there before and after the time is known | The new one. As strict |
| `ClusterClockTest` | Machines were counted from a list of servers | They are counted from the record | As strict. No assertion was removed |
| `ClocksSetBack` | A restart with all clocks behind took the time back | It waits until the time has stepped back under load, and then restarts | The new one. The old would no longer have moved the time at all |
| `SimulatedRun` | It mended the clocks to get a table back | It mends none, and sets a minority wrong | Stricter |
| The planted `expiry-by-wall-clock` and `time-by-wall-clock` | | The same two bugs, with the new types | The same, by reading |
| `AgeingRow` (new) | | It adds up all the time off of a run | Looser than the model about when lateness ends. `RunningTimeTest` checks that end to the second |
| `TimeStepsTest`, changed by the reviewer | Each step merged lines | The test asks for the merger, and names the limits on age | The same assertions and seed |

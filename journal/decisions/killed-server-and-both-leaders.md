# What a killed server and a takeover still waited for

At `twentieth` [one killed server took 1.19 s](recovery-on-busy-processors.md#result), against a target of 0.25 s. A rack with the active coordinator and the catalog's leader took 1.7 to 1.8 s, against 1 s.
That shape fills its machine, so we looked for waits in two other places: in the simulation, where processors are free, and in traces of a small real cluster.

## Two traces

These are single runs of `rack-loss --shape tiny --log-mb 4 --writes-per-s 300`, on four cores of a machine with a load near 200. Times are milliseconds from the fault.

| one killed server | | a rack with both leaders | |
|---|---|---|---|
| the coordinator's call breaks | 107 | the rack is suspected | 101 |
| its next call is refused | 131 | a member stands for election | 166 |
| other nodes are refused too | 199 | it leads, and the standby knows | 257, 283 |
| the death is durable | 240 | a new log, the counter, the old log's fence | 380, 438, 485 |
| the log is marked, and sealed | 311, 383 | the deaths are durable | 592 |
| commands are sent | 418 | the log is marked, and commands are sent | 659, 712 |

No step is a timer but the first two on the right. **A wrong guess** was that the new leaders load classes: the standby loaded 23, and no other process over 9.

## Changes

| change | by itself |
|---|---|
| **A client asks a standby again as soon as it stops holding the question.** It used to wait for its next search, so for 200 ms in every 2.2 s it could not hear of a takeover | In the simulation 4 of 40 seeds took 387 to 398 ms, and now none takes over 235. With hundreds of clients some would always have been in that gap |
| **A standby reads its log in steps of 5 ms while the active one is suspected.** A read cannot be woken, and took up to 50 ms | On the six other seeds of the first eight, the mean fell from 235 to 214 ms |
| **A server's first refusal starts what a suspicion does:** its log is sealed, and heirs read ahead. The verdict still needs other nodes to be refused | On `tiny`, in turn: 198, 136 and 158 ms from the verdict to the fence without it, and 86, 231 and 78 with it. No gain in the simulation, whose whole recovery takes 6 to 31 ms |
| **A new coordinator plans heirs in its first turn, and sends them the tails that it sealed as a standby.** Those were dropped before | No gain in the simulation, whose tails are tiny. `RackBlackoutTest` shows the tails read before the fence, and failed without it |

The first is the timer of 170 ms that `BystandersTest` passed only by its seed. We had put it down to witnesses in the lost rack. Their wait was another 100 ms, which ended when one witness of another rack came to decide alone. That test's limits now hold at all 40 seeds.

The last three ran against their parent, in turn, on an idle machine with 32 cores: `rack-loss --shape small --log-mb 32 --observe 4s`. Only the third acts on a kill. Every answer was right, and no healthy server was evicted.

| ms from the fault | declared dead | fenced | from the command until the logs are read | last shard back |
|---|---|---|---|---|
| `--lose server --fault kill`, before | 75, 59, 62 | 123, 111, 111 | 57, 44, 35 | 317, 236, 253 |
| after | 74, 61, 87 | 110, 134, 109 | **21, 23, 22** | 237, 250, 265 |
| `--with-leaders`, before | 261, 275, 301 | 297, 311, 350 | 50, 79, 70 | 502, 491, 564 |
| after | 309, 280, 264 | 352, 336, 301 | **51, 26, 38** | 528, 480, 473 |

**The gain in the blackout is within the scatter.** We kept the changes because they halve the reading of logs after the command, which is the longest step on separate machines. They were not timed there, nor at `twentieth`.
At this size a kill is at its target, and both leaders cost about 0.1 s more than the verdict's 0.2. So what `twentieth` adds is work on full processors, and no wait.
The floors, by the simulation, are about 20 and 210 ms.

## Not built

| idea | why not |
|---|---|
| Take one refusal for a death while the machine's file node answers | A firewall that rejects one port looks just the same ([K7](../bugs/rejecting-firewall-took-the-cluster-down.md)) |
| Suspect a single server that misses its probes | Every long collection would seal a log and start its heirs reading |
| Fence while the death is being recorded | It saves one append. But a coordinator that has been deposed could then end healthy servers |
| Have the standby send drafts during the takeover | Its state belongs to the thread that is taking over. On idle cores it would gain under 0.1 s of reading ahead |

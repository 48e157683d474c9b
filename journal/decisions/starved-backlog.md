# Chaos on two cores, first attempt: four causes, and no slack

## The problem

With [the scheduler](server-scheduler.md) alone, chaos on two cores passed the three seeds that had failed. Some fifty commits later it failed four runs of four. Sixteen nodes and the
load share two processors there, so anything that turns slowness into more work, or into less concurrency, shows. We found four such things. The command is
`REFLOAT_JAVA_OPTS=-Xmx1g taskset -c 0-1 ./refloat drill chaos --minutes 8`, run three at a time on eight-core machines.

| commit | what had changed | passed | how the others failed |
|---|---|---|---|
| `993dfcb` | | 0 of 4 | shards offline for 70 s |
| `f3ad7c8` | [the relay no longer makes connections to a busy peer](relay.md#a-first-version-that-made-starvation-worse) | 2 of 6 | every shard was back within 56 s, but single requests took over 60 s |
| the same, with pings and the relay switched off | | 1 of 3 | the same, so the relay was no longer the cause |
| `181c672` | the second and third causes below | not run to the end | one shard took 63 s, and healthy servers were still evicted for silence |
| `c7109c5` | the fourth cause | 2 of 6 | one shard took 61 s, and in three runs single requests took over 60 s |
| `9515bbb` | [the independent check](../runs/promise-check-overload.md) | 4 of 5 | one shard took 67 s |

**That did not cure it**, and [the second attempt](starved-restart.md) goes on from here. Machines differ more than commits do, so we last ran three trees side by side on one machine, with one seed. These are the longest waits in seconds:

| seed | `21b7a56`, the scheduler alone | `9515bbb` | `9515bbb` without the table of the data model |
|---|---|---|---|
| 24961 | 48.7 | 58.4 | 58.4 |
| 18633 | 56.7 | 49.7 | **63.6** |

In three other runs `21b7a56` took 50.3, 59.7 and **70.0** s. So no commit has had any slack. Letting a table have all of a shared server's processors did not help (66 to 68 s in three runs).
After a restart of everything, 25 to 33 s pass before a coordinator is active, about 10 of them while sixteen JVMs start and 10 more while the catalog's members rejoin. Working off the backlog then takes 25 to 45 s, while flushes,
compactions and operations go on and log writers change their segments about once a second. The processors' time is spread evenly: servers 31%, the catalog 25%, file nodes 22%, coordinators 10% and the load 12%.

## The causes

1. **The search for a relay** cost a starved node four handshakes from everyone who waited for it.
2. **Credit shrank with the backlog.** To protect a quiet table, a server that several tables share gave each only as much credit as was left of 8 MB. A few thousand reads that waited for storage
   used that up, and the table's puts were left with 32 KB for each round trip: about as much as arrived. We saw it in the record, where puts that were a minute old
   were all answered in the same millisecond, with no refusal in any log. The limit for a shared server is now fixed. That also took the goodput of `drill overload` from 0.70 to 0.90, in one run each.
3. **A call that waited for a processor or for the log said nothing**, so after 5 s the client took it for lost and sent it again, to the back of the queue. We found this by reading, and do not know how much it
   contributed. Such a call now reports that it is alive, as one that waits for storage already did.
4. **Heartbeats waited for a lock behind virtual threads.** Healthy servers were evicted for 2 s of silence while they worked off a backlog, and each eviction added ten seconds and a cold start.
   [Three guesses](coordinator-symptoms.md) had been tried: the median server's lateness, the collector, and the network's thread. But such a server went on writing to its log file while it was silent, so it was not paused.
   Every timed wait went through the JDK's scheduled executor, which has one lock. That lock wakes only the first of its waiters. When that is a virtual thread at the back of a long queue for a
   processor, everybody behind it waits too, including the heartbeat's own thread and the thread that rings the alarms.

We checked the fourth outside the store. On two cores, 500 virtual threads each computed for 2 ms, set and cancelled alarms, and yielded, while one ordinary thread slept for 50 ms at a time.

| alarms kept in | its longest oversleep, in two runs of 12 s |
|---|---|
| `ScheduledThreadPoolExecutor` | 12,344 and 3,247 ms |
| a skip list with no lock (`TimerQueue`) | 5 and 4 ms |

The lesson is wider than alarms: **a thread that must be punctual may share no lock with virtual threads.** The heartbeat therefore also no longer measures its shards' loads itself.

# Reassigning a rack: log first, apply afterwards

## The problem

The coordinator's core is one thread. When a rack is lost it rewrote each of 16,000 orphans three times, placed it and built its command, all before the last heir was told.
The aim was 50 ms from the verdict until every heir has its command and every client knows the heirs.

`ReassignmentBenchmark` runs the real coordinator with 600 servers that are only answers. A suspicion comes 100 ms before the verdict, and a fence takes 20 ms.
The core spent about 25 µs on an orphan, and 50 in a first loss. The profile was flat: applying changes 28%, placement 20%, following them 18%, planning 15%.
Looking a shard up among 240,000 had 14% by itself, and recording a death cost 3 µs for each orphan.

## The options

| option | |
|---|---|
| Tune each pass | Not built. Three rewrites at 3 µs are already 150 ms. That was our first plan, until the profile |
| A durable will that the state expands later | Not built. Until then a shard is in a new state, which flushes, deaths, drops and snapshots would all have to know, and it needs a new record |
| Assign beside the fence, and hold the commands | Not built. It saves one sync. But a shard could be closed and split, or its heir could die, while its last log is unfenced |
| **Log the same records first, and apply them afterwards** | No new record, and no new durable state |

## How it works

- **On suspicion**, or beside the fence of a killed server, the core copies a reference for each shard and picks each server's heirs. Other threads share out the shards, and send each heir its whole opens, less the epochs.
- **The verdict and the fence's result are posted ahead** (`Engine.postAhead`). Such work passes the queue. Its changes go to the log at once, and the core then applies them one by one. Effects leave as soon as the record is durable.
- **No other work runs until the state has caught up.** So no procedure or request ever sees the gap. Work that is posted ahead does, and asks `LoggedState` who will be dead, who will be fenced, and which epoch is next.
- **The command names the draft and a first epoch.** The commands shrank from 14.7 MB to 37 KB. An heir that has not confirmed its draft, or has lost it, is sent the whole opens.
- **A plan holds for one revision of its server's shards.** If one has changed, a flush note is needed or the tail is long, shards are placed in turn as before. So are those that an operation is working on.

An heir still serves only after the fence, under an epoch that is durable. The one record stays *after* the fence, at the price of one sync.

## What it gained

In the benchmark, on three cores of a busy machine, in ms from the verdict to the last command. The floor there is 23: the fence and two appends.

| | first loss | later losses |
|---|---|---|
| before | 832 | 359, 501, 442 |
| after | 163 | 47, 55, 46 |
| after, when the machine was busier | 353 | 144, 86, 49 |
| and with planning on threads of its own, as busy | 397 | 151, 93, 98 |

Planning on virtual threads had kept the fences from starting, since those threads are never preempted. On its own threads the fences began after 22 to 46 ms instead of 11 to 260.
With three cores that leaves it one thread, so drafts were late and the commands no sooner. We kept it for machines with more cores, and did not time it alone there. Drafts were not timed alone either.

`drill fleet --only-rack-loss` has real connections, real fences and 1,000 followers. These are first losses on 32 idle cores, three runs each in turn, in ms from the verdict:

| | last fence recorded | last command | followers know the heirs | longest query |
|---|---|---|---|---|
| the same build, with no plans | 332, 293, 339 | 367, 345, 378 | 440, 425, 487 | 191, 238, 193 |
| **with plans** | 103, 174, 121 | **157, 206, 178** | **229, 278, 274** | 323, 386, 286 |

**The aim of 50 ms is missed.** Two thirds of the time to the last command is now the fence of 40 logs on six file nodes. From its end the commands take 32 to 57 ms, against a floor of about 5, and the followers 72 to 96 more.

## What it costs

- Heartbeats and queries wait while the state catches up, which the last column shows. The detector's clock waits with them.
- A change that cannot be applied used never to reach the log. One that is logged ahead would stay there, and stop every coordinator. So `LoggedState` knows just four kinds of change, and throws at any other.
- A false suspicion sends some 15 MB of drafts.
- Orphans go evenly to all survivors, whatever their load. Before, a third of the survivors got none and the rest up to 50 each. The balancer evens out the load later.

## The model

The simulation's core takes no time, so nothing there falls between a record and its being applied. `ReassignmentModelTest` runs the real core one piece of work at a time.
Between any two it may suspect or lose servers, finish a fence or a plan, deliver or fail a command, start an operation, or crash with a batch written or lost. CI runs 300 seeds, and 2,000 passed.

| planted bug | caught |
|---|---|
| commands leave before their record is durable | seed 0 |
| a plan outlives a change to its shards | seed 2 |
| epochs that are logged and not applied are not counted | seed 11 |
| a dead server's plan ignores shards that it has just inherited | seed 47 |
| an heir's unapplied death is overlooked | seed 526, so not in CI |
| the count of an earlier lease is not begun again | **not caught** in 2,000 |

The model grew between those runs, so the seeds differ now. `CrashAtEveryRecordTest` crashes the same records in turn.

Odd seeds of the main simulation now have a stand-in for a file node on each server's machine, and sixty seeds told servers of a quick verdict 65 times. The planted bug `reassign-before-fence` failed 5 seeds of 50, the first at seed 8.

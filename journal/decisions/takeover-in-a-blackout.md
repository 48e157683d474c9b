# A takeover in the middle of a blackout

## The problem

[With 600 servers](../runs/where-the-time-goes.md#600-servers-two-losses-without-clients), a rack that held the active coordinator and the catalog's leader had its verdict after 0.18 s, a new coordinator after 0.95, and its fences recorded after 1.39.
[An earlier reading](heirs-on-a-noisy-cluster.md#the-takeover-nothing-was-cut) of the chain had found nothing to cut. So we traced every call of a takeover in the simulation, and ran `drill fleet` on five busy cores, which showed the same shape: 0.19, 0.69 and 1.14 s.

## The limit

A *step* is one round trip to a file node, or one command or confirmed read of the catalog. It takes 3 to 5 ms on idle machines, 13 in our simulation, and 15 to 60 on busy ones.
From the moment that there is both a verdict and a leader of the catalog, these chains run side by side.

| chain | steps |
|---|---|
| The old logs are sealed: look up, revoke, recall the lengths, record | 4 |
| The takeover: read the counter, create the log, raise the counter, mark the old logs | 4, and 2 more if records are left to read |
| The twin gets its first segment: read the counter, create the log, create the twin, make copies, register them | 5 |

One append can then record the deaths, the fences and the heirs, and a wave carries the commands. So **seven steps after the verdict** is the least for this design, or 0.2 s from the fault on idle machines. The election runs from the suspicion, and ends at about the verdict.

## What came on top, and the cures

| it waited for | cure |
|---|---|
| A second seal of every segment, begun by the fence beside the one that was under way | [One seal](#one-seal) |
| The slowest of 560 answers to the roll call | [No wait, if the log is known to be whole](#the-roll-call) |
| Heirs to be chosen, and 16,000 opens to be encoded and sent, before any heir could read ahead | [The standby plans](#the-standby-plans) |
| An append for the deaths, before the fences were even looked at | A verdict's fences are taken up at once. Other nodes have seconded it, and they began before the takeover anyway |
| Clients: a read of the state, behind the whole recovery | [Feeds from the start](#clients) |

### One seal

With both leaders lost, the preparation waits for the election, so the mark always comes while it is under way. The fence then found open segments and sealed them again, with a second recall from every file node.
But a seal that the catalog takes after the mark comes back with the mark. So the fence now waits for the preparation, up to half a second, and is done if that reply is final. If the writer has gone on meanwhile, or the preparation fails, it seals as before.

### The roll call

The roll call finds out whether old disks have undone the log's last records. Any server may know of such a record, so it waits for all of them, and among 150 shared machines one is always stalling. In the fleet it took 745 ms.

| option | verdict |
|---|---|
| Ask at the suspicion, beside the takeover | Not built. The question names the new generation, after which a server refuses the old one. A predecessor that is not yet fenced would take that for 560 deaths. A question without a generation proves less, and the slowest answer would still be awaited |
| Wait for most servers, or for a moment | Not built. It would make the check worthless in just the case that it is for |
| **Ask, and do not wait, when no record can have been lost** | Chosen |

A record is lost only if every answering copy of both the log and its twin goes back in time after the writer's last append, and before the fence. Any earlier loss would show as a gap. So the wait is dropped only if all of these hold (`Succession`):

- The predecessor had told its standbys that it was *settled*: every server had been heard in full, and nothing was left to mend. An older build never says so.
- It was given up by a quick verdict, so this process heard it until just before the fault.
- This process saw its log grow less than 2 s before it had fenced and read all of it.

Four machines or more would have to be restored from snapshots that are younger than this standby's last read, and answer again, all within those 2 s. [The known issue](../bugs/two-old-disks-look-like-a-shorter-log.md) is for the death of every coordinator, and after that the roll call is awaited as before.
It is a rule by time, though, and the standby's own clock measures it. The answers still come, and one that shows a lost epoch still begins the mending.

### The standby plans

[We had rejected this twice](warm-successors.md#the-options), since the state belongs to the thread that follows the log, and the standby has no reports of load. But a successor has none either, and that thread can copy what a plan needs between two reads.
So the standby whose turn is first now plans at the suspicion, and sends the drafts under the suspected coordinator's generation. Their names are drawn at random, so they hold for whichever generation it comes to lead. An older server reads ahead all the same, and is sent its commands in full.
The new term adopts each plan whose server's shards have not changed since. Without this, dropping the wait for the roll call would have sent drafts and commands together, and no heir would have read ahead.

### Clients

News of heirs goes to a table's *feed*, which the first follower used to start by a read of the state. After a takeover there was none, so every client waited until the core had applied the recovery, and was then sent each orphan by its key.
A term that begins with a verdict now starts the feeds of the affected tables from the state that it inherits, with the last 256 changes for followers that lag. They open once its first entry is durable.

## What each gains

In the simulation, with 12 ms round trips and free processors, the rack of both leaders was lost in ten seeds. These are the means, in milliseconds from the fault. The seeds range over 60 ms.

| | the last fence is recorded | every shard has answered | the fences, if one server stalls for 700 ms |
|---|---|---|---|
| before | 296 | 365 | 706 |
| **all** | **271** | **348** | **267** |
| all but the roll call | 285 | 355 | 706 |
| all but the standby's plans | 277 | 353 | |
| all but the fences at once | 290 | 355 | |
| all but the one seal | 272 | 350 | |
| all but the feeds | 271 | 357 | |

Ten shards cost no processor time and no bytes, which is what the plans and the feeds save. There the seal mostly ends before the mark. On real processes the second seal ended 24 to 164 ms after the first, and now there is none.

**`drill fleet` did not confirm a gain.** These runs had 150 servers and 90,000 shards, lost both leaders, and shared five cores with other work on a machine with a load of over 100. They are seconds from the fault.

| pair | build | declared | fenced | last command | followers knew the heirs |
|---|---|---|---|---|---|
| 300 followers, not in turn | before | 2.0 | 3.3 | 4.0 | 4.6 |
| | after | 0.6 | 0.9 | 1.3 | 0.8 |
| 1,000 followers, in turn | before | 0.7 | 1.2 | 1.5 | 2.2 |
| | after | 1.0 | 1.4 | 3.3 | 6.8 |
| the same again | before | 1.4 | 2.4 | 3.3 | 4.2 |
| | after | 1.8 | 2.9 | 6.5 | 5.3 |

A run with ten followers was as slow as the last. In those two, over 2 s passed from the suspicion to the fences, and a standby's plans then expired unused. They now count their age from the takeover, which we have not timed.
That does not explain the second pair, where the coordinator got a quarter less processor time in each second.

On separate machines, at 60 servers, one loss of both leaders took 1.20 s, where an earlier run on other machines took 2.18. That build had much other work too, and ordinary losses also fell, from 1.6 to 1.9 s to about 1.1.

## What stands in the way

| | the measurement that says so |
|---|---|
| The election, and a new leader's first commands | On separate machines a member stood 54 ms after the suspicion, led 76 ms later, answered its first mark after 54 more, and had the logs sealed 100 ms after that |
| Cold code in the successor. Its rehearsal has no real storage and no real connections | In a profile of the fleet, compilers had half of its processor time from the fault to the record of the deaths. Beginning the term took 0.1 s |
| A shard that is closing as its coordinator is lost stays closed for about a second | Its server confirms the close only after it has repeated its last reports, one call at a time. That took 0.8 and 1.0 s at 60 servers. A successor with a whole log could waive it |
| Every client makes two calls before it has the hints | Not measured beyond 300 followers |

We did not take the read of the counter out, nor run the mark beside the raising of the counter. The seal's and the twin's chains are as long, so neither would gain a step with both leaders lost.
**A wrong guess** was that these chains were the cost. They are 65 ms in the simulation. The rest of a real takeover was work that could have been done earlier, and waits for the slowest of many.

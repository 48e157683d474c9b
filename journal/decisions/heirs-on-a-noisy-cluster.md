# Heirs and moves on a noisy cluster

[The runs on separate machines](../runs/where-the-time-goes.md) left four questions. All figures here are from the simulation, and each change has a test that failed without it.

## Why only 19 of 28 survivors inherited

Heirs are divided among all the orphans that are expected, since a rack's servers may be declared dead one by one. That count took in the shards of *every* living server that was no candidate.
So each slow or drained server kept heirs in reserve for its own death. With 24 candidates and 900 orphans, 240 shards that were still on slow servers make 19. We no longer have that run's logs to check the 240.

Now only servers that are suspected, unheard or out of reach count. Of ten servers, one was slow and one was killed: **8 inherit, where 4 did.**

*A wrong guess* was `HeirAccount`. It does take a move by checkpoint for a recovery, and still does, since a server cannot tell that from a dead log without a tail. But that can only add heirs to the count.

### A slow heir, or fewer heirs

This is arithmetic, and was not run. Leaving out 4 of 28 gives the others 17% more shards. The least that counts as slow is to keep callers waiting 15% of the time, which stretches the same work by 18%.
So at that number it is even for the mildest case, and a gain for any worse. At the cap of a quarter the others get 33% more, which pays from 25% of waiting. We keep leaving them out.

### Laggards

Only servers that an examination had found slow were left out. In a run of 60 servers on 15 machines, hosts took 30% of two machines. Three servers of the one were found slow 30 s before the fault, had passed a test since, and inherited.
They took 367 to 791 ms, where the median heir took 372. The fourth server of the other machine was never found slow, and took 558. A splitter on such a machine holds up all 14 heirs of its log as well.

An examination takes 2 s and is right only for those. Moving 400 shards needs that much proof, but choosing among 560 heirs needs none.

| option | verdict |
|---|---|
| Leave out a server whose heartbeats would get it examined, and those on a slow one's machine | Chosen (`Laggards`), for heirs and splitters, up to a quarter with the slow. Standbys are told |
| Move the part of an heir that is late to answer its draft | Not built. A relay waits only 33 ms once three quarters have answered, which a healthy but busy heir misses too. And the substitute has read nothing ahead |
| Give each shard two heirs, and command the readier | Not built. Heirs' machines are full as it is |
| Replace lagging relays too | Not built. Only a rack's first two servers have connections to their neighbours |

The list stands still while anything is suspected, so that a command names the splitters that have been reading ahead.
In the simulation a server that has stuttered for 1.5 s inherits nothing, where it got its share (`SlowServersTest.norIsOneThatHasOnlyJustBegunToLag`). **The gain in a blackout was not timed by itself.** A machine that is quick at rest and slow under a recovery's load is not foreseen.

## A server that was evicted for being saturated

It joined again empty, and so was the first choice for the next orphans. Only the balancer waited for its test.

It is now *distrusted* if its cause of death is one that saturation shows: silence, starvation, a stalled log, no heartbeats, or a close that never ended. It is then shunned as [a slow server](slow-servers.md) is, until it passes the test under strain.
An empty server may pass on a saturated machine. So the test comes after 5 s, and after twice as long for each further eviction within ten minutes of the last, up to 150 s.

| rule | without it |
|---|---|
| It is shunned only while twice as many others are well and have shards | When a whole cluster returns, some would get nothing |
| It is tested during a recovery too | Orphans for which the survivors have no room would wait a minute for a rack that is back |
| Nor is it distrusted if its rack's other machines were lost with it | A rack that had lost power seven times was no heir a minute after its return. An independent test found that |
| The shunned inherit at once if nobody else answers | That test lost the two other servers, and the shards took 3.1 s in place of 27 ms |
| A crash or a restart distrusts nobody | A rolling restart would lack heirs |

The price is that a single machine which returns from a cut is no heir for 7 s. `EvictedServersTest` has the cases.

**A new coordinator** used to choose the emptiest servers as heirs, which were the slow ones. The list of servers that standbys get each second now marks the shunned, and a successor distrusts those. Nothing is stored, so a cold start still forgets them.

## Moves around a fault

Moves for balance already waited for a calm round. But a slow server was emptied, and a hot shard spread, from the moment that the last orphan had opened. That is when heirs look slowest. And a recovery between two ticks was not noticed at all.

| change | by itself |
|---|---|
| Nothing is moved for a round after a recovery, but for an operator's drain. A verdict of that time shuns the server, and empties it only if its test 10 s later agrees | An heir that stutters for 6 s after a loss gives up no shard, where it gave up all 8 |
| So it is for a minute after a spell in another rack, unless the server keeps callers waiting half of the time | Four servers were slow in turn, for 6 to 8 s each. 3 shards moved, all off the first, where 8 did |

[Most spells were over at the first test](../bugs/slow-servers-were-refilled-between-spells.md), which is why that test decides. A lone slow server on a quiet cluster is emptied as soon as before. A second one waits 12 s longer, and so does every one while recoveries follow each other within a round.
Our first version let a verdict that was not confirmed end a server's mending, which refilled it between its spells. The test of that page caught it.

## The takeover: nothing was cut

[A later trace](takeover-in-a-blackout.md) found what could be.

A takeover amid a rack's loss took 0.77 s from the verdict, and 0.44 s more until the fences were recorded. We read the chain for needless steps.

| step | why it stays |
|---|---|
| Elect the catalog's leader | It begins at the suspicion already |
| Read the counter | A taker that woke late would make a log under a name that has been dropped |
| Create the next log, raise the counter, fence the old log | [That order](procedure-takeover.md#the-log-comes-before-the-counter) is what makes a paused taker harmless. The twin is made beside them, and the old log is sealed at the suspicion |
| Read the rest of the old log | It may have records |
| Fence the servers' logs | They begin at the verdict, beside all of the above |
| The roll call | No shard may be assigned before every living server has told its highest epoch. It is the slowest of 560 answers, and the fences are recorded only after it |

The fence of the old log could run beside the raising of the counter. That saves one commit, 47 to 58 ms in [the one trace that we have](killed-server-and-both-leaders.md#two-traces). But other standbys would see a log that has ended without a successor, and join the race. We did not build it.
[In the simulation](after-the-opens.md) a takeover adds 70 ms. So we take the rest to be the machine that both new leaders shared, and the roll call. Neither was measured by itself.

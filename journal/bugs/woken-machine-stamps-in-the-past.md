# A machine that wakes from a suspension gives timestamps that are behind

Id: C44. Status: what is left is open.

Found by: the developer, by reading. It is what is left of [C29](paused-servers-age-what-a-suspended-one-stamped.md).

## What a user sees

The machine with the active coordinator and a server is suspended, so that its clocks stand still. It wakes while every other server is paused or dead. Its timestamps are then behind by the length of the suspension.
That lasts until a few seconds after a paused server is back, or until most wall clocks have been ahead for a minute. Nothing expires early, but such a put can stay hidden behind an older one that a client stamped.

In a table with no limit on age, any server that was suspended does the same until it next hears a coordinator or a witness, which usually takes under a second.
That needs its wall clock to have stood still too: one that shows the suspension [makes it ask first](woken-server-stamped-plain-tables-in-the-past.md) (C61).

## Why it stayed at first

Take two runs. In one, this machine was suspended for 45 s, and the others stopped meanwhile. In the other, the others have just stopped, and the wall clocks have jumped ahead by 45 s for a moment. The machine sees the same in both.
To follow the wall clocks at once would be right in the first. In the second it would put timestamps ahead, which is promised not to happen and [does not heal](timestamps-without-right-clocks.md). To refuse for the minute that tells them apart would break the promise of 60 s.

The monotonic clocks of file nodes could tell the two runs apart. They were not asked at first, and HDFS shows none.

For the second case we tried a round of witnesses before every write, which goes on even if nobody answers. In virtual time it doubled the time of each put, from 1.1 to 2.2 ms.
On a server that had lost its witnesses and the coordinators, each put took 4 s instead of 1 ms, and this page's test still failed. That all but stops plain tables after ordinary crashes, so it was undone.

**Test.** `RunningTimeTest.aMachineThatWakesFromASuspensionWhileAllOtherServersSleepGivesTrueTimestamps` failed until clients carried the time.

**Seed 4100053** of `StoppedClocksRun` fails with this bug: "a stamp is 5183 ms behind". One of two machines is suspended for 5184 ms, and the other loses power meanwhile.
The run allows for that until 70 s after the spell, which is second 91. But the next spell has a cold start, and `AgeingTables.endTimeOff` replaces the allowance with one that ends at second 54.
In a trial that kept the longer allowance and ran on, the seed passed, and timestamps were true from second 77, 61 s after the machine woke. The check was left as it is, so other fresh seeds can fail in the same way.
Seed 4300370 does, the only one of 800. There timestamps were 14 s behind for 75 s, so a second fault can draw the minute out.

## What anchored clocks cured

With [anchored clocks](../decisions/anchored-clocks.md) the file nodes' monotonic clocks count, and the same test passes in `RunningTimeWithFileNodesTest`. The second case is cured for a client on another machine, whose clock makes the server ask (`ClocksOfRequestsTest`).
It stayed on HDFS, if every anchored file node has restarted meanwhile, and if [the whole cluster was suspended](../runs/independent-test-of-time.md).

Those two seeds pass now, but that proves little: the run draws its faults from the same randomness as the nodes, so new code gets other faults. `AnchoredClocksTest.oneOfTwoMachinesWakesToTrueTimestampsThoughTheOtherLostPowerMeanwhile` stages those of 4100053, with file nodes.
Fresh seeds still failed in just that way where no third machine has a clock: 2 of 200 did, each run on three kinds of storage (7821022 and 7821038). The old code was not run on those 200.
To follow the wall clocks at once after every cold start should pass them, but would let a short jump of all clocks put timestamps ahead.

## A client that is stopped with its server

[The carried time](../decisions/carried-time.md) cures every case in which the kernel knows of its sleep, or in which any node or any client that had written ran on.
But a client's clock still vouched for its server's. If one host stopped both, and the client wrote within a heartbeat of waking, the cell was stamped 45 s in the past and expired that much early.

Now every write that leaves a timestamp to the server, in any table, and every write to a table with a limit on age, first waits for another machine's clock (`StorageClockCheck`).
The server asks the file nodes that hold its log. One in another rack decides alone, since a host lies in one rack, so usually only one is asked. Otherwise all must agree. If they do not, or storage shows no clocks, witnesses are asked.
The table of clients' clocks is gone.

| option | an ordinary put pays | verdict |
|---|---|---|
| Ask two witnesses first | The slower of two round trips, and 100 ms when a witness has just been lost | Built earlier. It makes a write depend on two more machines, so it is now only the fallback |
| Ask the log's file nodes first | One round trip, with no disk. The write needs those nodes anyway | **Taken** |
| Have the append's answers carry clocks, and withhold the acknowledgement | Nothing | Unsound. The stale stamp is durable by then. Reads show it, and the retry is acknowledged from the dedup table, here or by an heir |
| The same, and log a correction before the acknowledgement | Nothing | A crash between the two edits leaves the first, and there is no tombstone for one version |
| Have file nodes refuse an append that is late by their own clock | Nothing | A file node on the stopped host takes it, and a seal may choose that copy. The edit is in the memtable already, so the server would have to give up its shards, and this fault occurs only while no coordinator could hand them out again. HDFS cannot do it |

The last three were only thought through. Nothing that has reached the server differs from a run with no stop, so some message must pass another machine between the request and the moment at which its stamp becomes final.

We looked for neighbouring cases, and found two. A table with no limit on age had the same stale stamp. And in a cluster of one rack a server had only two witnesses, so one that shared its host outvoted the other. It now has up to six.
Tests, in `ClocksOfRequestsTest`: `norDoesOneOnAnotherMachineThatWasSuspendedForJustAsLong`, `norDoesItForATableWithNoLimitOnAge` and `aWholeHostWakesToTrueTimestampsOnAnyStorage`.

An independent reader then found a third. A table with no limit on age went on after one round in vain, which we had called unavoidable. But if the woken machine's network came back 10 s late, its write waited for the log anyway, and was acknowledged 35 s behind.
Where storage shows clocks, nothing is now stamped until the clock is confirmed (`WokenHostTest`). On HDFS the write waits for an append to succeed, and the witnesses are given up only if they are silent after that too.
The price is that such tables refuse a write that needs a timestamp while the file nodes' clocks leave the time undecided, which a coordinator's cold start ends within 15 s.

## A host that holds all who are asked

A server asked its log's file nodes, or two witnesses. In a cluster of one rack, one host could hold them all, and they then woke 45 s behind and agreed. An independent reader pointed out that it could ask every machine.
Looking for neighbours, we found two more. A read showed a cell that had expired during the stop. And with many racks, a host with two machines confirmed itself after 100 ms if its network came back late.

Now one rule covers writes, bulk loads and reads that need the time (`HostStopCheck`). A clock of another rack must have agreed since the request came. Otherwise every known machine is asked, and all but one must be heard, or two must be ahead, which are then followed.
One may stay unheard, since it would outvote nobody (case 3 below). So one dead machine holds nothing up. If more are silent, the write waits for an append, which shows that its network is up, and gives them 2 s more. They are then given up until they answer.

At first those were asked only once a second. The independent reader broke that within minutes: a cut heals during the stop, and the first write is 45 s behind though they would have answered at once.
So every request still asks them, and waits 100 ms. That is the price while two listed machines are silent and no other rack answers. A connection that fails ends the wait at once.

We then called it a choice not to ask catalog members, evicted servers and dead file nodes. But their clocks can tell, so they are asked too (`LastClocksTest`). Only a server that was both drained and evicted is left out.
The same holds for two racks, of which one may just have died, and for a lone machine whose catalog members run elsewhere. That last case has no test.
A file node's anchor lapses after a minute's silence, so the last one is kept, and counts again if it shows more of a lead than drift explains (`LastAnchors`).

| option for a cluster of one rack | each round costs | verdict |
|---|---|---|
| The log's three file nodes | 3 calls | The bug |
| A majority of the machines | Half of the next row | A host may hold the majority, and two that ran on are enough to tell |
| Every node | A second round trip, and a call to each, shared by the requests that have gathered | **Taken.** Requests pay nothing while another rack answers, or in a cluster of one machine |

The cure made `BystandersTest` fail at its seed, with 255 ms. A read had waited for an append, and then 100 ms for a witness in the lost zone, though the other had agreed. That wait was old, and other random draws had hidden it. A witness of another rack now decides alone, as a file node does.

Tests: `OneRackTest`, and `WokenHostTest.soTheyAreIfTheHostHoldsTheWholeRack`.

## What is left

Each case needs a hypervisor that hides the stop, and stops the client too.

1. **No monotonic clock ran on.** Every process then sees exactly what it sees when all wall clocks jump: the same monotonic readings, the same messages, the same step of the wall clock. One run needs the step at once, and the other forbids it.
   Timestamps are behind for a minute, and nothing expires early. Test: `AnchoredClocksTest.aVirtualMachineThatWasStoppedWithItsClientTakesAMinuteAndExpiresCellsLate`.
   We tried following at once any majority that is ahead. That test's timestamp was then true, though its old cell still showed, as [after an outage](cells-do-not-age-while-the-cluster-is-off.md). But `RunningTimeTest.aJumpOfAllClocksWhileAMachineJoinsChangesNothing` got one that was two hours ahead, which stays with its row. So it was not kept.
2. **Storage answers but no clock that ran on does.** That takes HDFS, or a log whose copies are all on the stopped host. The server then sees what it sees when all those machines have died. A table with a limit on age is refused, unless a second stopped machine agrees with it. Other tables must be served within 60 s, so they go by the server's own clock.
   A longer wait would only move this case. They do not wait again until a witness has answered, which is tried every heartbeat.
3. **Only one machine's clock ran on.** Against two that agree, it looks just as one that has leapt, until a wall clock bears it out.

A server can ask only the machines that it knows, and a clock that it has never read shows it nothing. While no coordinator answers, it learns of no new server.
One that is silent for 2 s after an append has succeeded counts as dead, as in case 2, and gets 100 ms from then on.

All this takes the racks as they are named. Machines that share a host fail together, and so belong in one rack. If they are given two, nothing shows that, and they may also hold all three copies of a log.

# A machine that wakes from a suspension gives timestamps that are behind

Id: C44. Status: open.

Found by: the developer, by reading. It is what is left of [C29](bug-paused-servers-age-what-a-suspended-one-stamped.md).

## What a user sees

The machine with the active coordinator and a server is suspended, so that its clocks stand still. It wakes while every other server is paused or dead. Its timestamps are then behind by the length of the suspension.
That lasts until a few seconds after a paused server is back, or until most wall clocks have been ahead for a minute. Nothing expires early, but such a put can stay hidden behind an older one that a client stamped.

In a table with no limit on age, any server that was suspended does the same until it next hears a coordinator or a witness, which usually takes under a second.
That needs its wall clock to have stood still too: one that shows the suspension [makes it ask first](bug-woken-server-stamped-plain-tables-in-the-past.md) (C61).

## Why it stayed at first

Take two runs. In one, this machine was suspended for 45 s, and the others stopped meanwhile. In the other, the others have just stopped, and the wall clocks have jumped ahead by 45 s for a moment. The machine sees the same in both.
To follow the wall clocks at once would be right in the first. In the second it would put timestamps ahead, which is promised not to happen and [does not heal](bug-timestamps-without-right-clocks.md). To refuse for the minute that tells them apart would break the promise of 60 s.

The monotonic clocks of file nodes could tell the two runs apart. They were not asked at first, and HDFS shows none.

For the second case we tried a round of witnesses before every write, which goes on even if nobody answers. In virtual time it doubled the time of each put, from 1.1 to 2.2 ms.
On a server that had lost its witnesses and the coordinators, each put took 4 s instead of 1 ms, and this page's test still failed. That all but stops plain tables after ordinary crashes, so it was undone.

**Test.** `RunningTimeTest.aMachineThatWakesFromASuspensionWhileAllOtherServersSleepGivesTrueTimestamps` failed until clients carried the time.

**Seed 4100053** of `StoppedClocksRun` fails with this bug: "a stamp is 5183 ms behind". One of two machines is suspended for 5184 ms, and the other loses power meanwhile.
The run allows for that until 70 s after the spell, which is second 91. But the next spell has a cold start, and `AgeingTables.endTimeOff` replaces the allowance with one that ends at second 54.
In a trial that kept the longer allowance and ran on, the seed passed, and timestamps were true from second 77, 61 s after the machine woke. The check was left as it is, so other fresh seeds can fail in the same way.
Seed 4300370 does, the only one of 800. There timestamps were 14 s behind for 75 s, so a second fault can draw the minute out.

## What anchored clocks cured

With [anchored clocks](anchored-clocks.md) the file nodes' monotonic clocks count, and the same test passes in `RunningTimeWithFileNodesTest`. The second case is cured for a client on another machine, whose clock makes the server ask (`ClocksOfRequestsTest`).
It stayed on HDFS, if every anchored file node has restarted meanwhile, and if [the whole cluster was suspended](independent-test-of-time.md).

Those two seeds pass now, but that proves little: the run draws its faults from the same randomness as the nodes, so new code gets other faults. `AnchoredClocksTest.oneOfTwoMachinesWakesToTrueTimestampsThoughTheOtherLostPowerMeanwhile` stages those of 4100053, with file nodes.
Fresh seeds still failed in just that way where no third machine has a clock: 2 of 200 did, each run on three kinds of storage (7821022 and 7821038). The old code was not run on those 200.
To follow the wall clocks at once after every cold start should pass them, but would let a short jump of all clocks put timestamps ahead.

## What is left

[The carried time](carried-time.md) cures every case in which the kernel knows of its sleep, or in which any node or any client that had written ran on. Two are left. Both need a hypervisor that hides the stop, and stops the client too.

1. **No monotonic clock ran on.** Every process then sees exactly what it sees when all wall clocks jump: the same monotonic readings, the same messages, the same step of the wall clock. One run needs the step at once, and the other forbids it.
   Timestamps are behind for a minute, and nothing expires early. Test: `AnchoredClocksTest.soDoesAVirtualMachineThatWasStoppedWithItsClient`, which is expected to fail.
2. **A client and its server are stopped together, and the client writes before either has heard another machine.** That is at most one heartbeat. The cell gets the stamp that it would have got had it been sent just before the stop, and so expires early by the stop.
   Nothing that has reached the server differs from a run with no stop, so only asking before every write can tell. We built that for tables with a limit on age, and it passes the test. But in virtual time it took a put from 1.0 to 2.2 ms, and to 12 ms just after a witness had stopped.
   It also breaks the check that no ordinary request waits for witnesses, and only moves the fault from two machines of a host to three. For other tables it is worse, as said above. Two machines' clocks that fail alike are outside the fault model, so it was not kept.
   Test: `ClocksOfRequestsTest.norDoesOneOnAnotherMachineThatWasSuspendedForJustAsLong`, which is expected to fail.

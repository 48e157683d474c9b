# A monotonic clock that runs at many times its rate expires cells early

Id: C48. Status: open.

Found by: the developer, in virtual time, while attacking the fix of [C46](bug-quick-small-leaps-add-up.md).

## What a user saw

One machine's monotonic clock gains over 2 s within about a quarter of a second, smoothly or in leaps of under half a second. Cells with a limit on age then expire early on every server, and timestamps are as far ahead.
In virtual time, ten times the true rate cost nothing. Twelve times, for 20 s, cost 5 s on the coordinator's machine, and fifteen times cost 140 s on another. If the machine's timers do not speed up with its clock, five times can be enough.
With real processes, ten times was outvoted on idle processors, though cells expired up to 1.1 s early. On busy ones, where calls took up to 2 s, eight and ten times were believed.
It takes a faulty hypervisor or processor. Stop that machine.

## Cause

No look at the clock is late, so the process sees no gap. Outvoting it takes a timer and a round trip, and by then its lead is over 2 s. Such a lead is believed on one machine's word.

## What was tried

A coordinator now asks witnesses at the pace of its own clock, as servers do. That [cured rates up to ten](bug-fast-coordinator-outran-the-heartbeats.md) (C60). No pace is enough for every rate.

We then built the rule that a far lead counts only from two machines, and that two witnesses take back a lead of any size. This page's test passed with it, and `twoMachinesOfThreeThatWereSuspendedTogetherDoNotOutvoteTheCoordinator` failed: timestamps were behind. It was undone.

No rule passes both. Of three machines, one that gains 3 s between two messages shows the same readings as two that were suspended for 3 s, as two virtual machines of one host can be.
Either the two catch up with the third, or they outvote it. We keep what is right after the suspension, which is the likelier fault.

## What is cured, and what is left

That argument overlooked that suspended machines do not answer. With [anchored clocks](anchored-clocks.md) both tests pass, and no lead is believed on one machine's word while another's clock answers (`RunningTimeTest.norDoesOneAtSixtyTimesItsRate`).

A fast clock is still believed while its machine has the only anchored clocks. On HDFS that follows a cold start during which every other server and coordinator is away, or too slow for that clock's timeouts.
On the file service it takes a new coordinator, which inherits no anchors of file nodes, and the restart of every other server.
With two machines, on any storage, it is believed if it [turns fast just as its calls go unanswered](independent-test-of-time.md), and such leads add up (`FastClockTest.norOneSoundOne`).

**Test.** `AnchoredClocksTest.aFastClockThatNoOtherAnswersExpiresNothingEarly` is expected to fail.

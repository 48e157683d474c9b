# With servers on fewer than three machines, a fast clock expires cells early

Id: C45. Status: fixed.

Found by: the developer, by reading. It is what is left of [C22](small-leaps-add-up.md).

## What a user saw

The servers are on one or two machines, and the monotonic clock of one of those, or of the active coordinator's, runs fast or leaps by under 2 s. Cells with a limit on age then expire early by that much.
It takes a faulty hypervisor or processor, and `refloat_clock_skew_seconds` falls on the sound machine. Stop the faulty one, or run servers on a third.

An active coordinator on a third machine does not outvote the fast one. [We built that, and undid it](third-machine-did-not-outvote-a-fast-clock.md) (C62).

## Why it stayed at first

Take two machines. In one run, both clocks of the first leap ahead by a second. In the other, the second machine is suspended for a second. Every reading is the same in both.
In the second run the later time must be taken, or a cell that the first machine has hidden comes back on the other. So it is taken in the first run too. Only a third clock can decide.

We tried the other choice, in which the earlier of two times wins. This page's test passed. But after ten suspensions of one server, of 0.7 s each, timestamps were 7 s behind, and a cell was shown 5 s after it should have expired.
That is a wrong answer too, after a likelier fault, so it was undone.

File nodes and standbys on a third machine are no witnesses: the time takes only their wall clocks.

## The fix

With [anchored clocks](../decisions/anchored-clocks.md) the earlier of two times wins, unless the later one's process called in vain for just as long as it leads. That tells the two runs apart. File nodes and standbys count as clocks.
Suspensions too brief for an unanswered call [are lost](brief-suspensions-of-most-machines-add-up.md) (C91).

**Tests.** `RunningTimeTest.smallLeapsOfOneOfTwoMachinesDoNotAddUp`, and for the suspensions of 0.7 s `AnchoredClocksTest.briefSuspensionsOfEitherOfTwoMachinesDoNotAddUp`.

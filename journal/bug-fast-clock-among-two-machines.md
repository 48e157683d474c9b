# With servers on fewer than three machines, a fast clock expires cells early

Id: C45. Status: open.

Found by: the developer, by reading. It is what is left of [C22](bug-small-leaps-add-up.md).

## What a user sees

The servers are on one or two machines, and the monotonic clock of one of those, or of the active coordinator's, runs fast or leaps by under 2 s. Cells with a limit on age then expire early by that much.
It takes a faulty hypervisor or processor, and `refloat_clock_skew_seconds` falls on the sound machine. Stop the faulty one, or run servers on a third.

## Why it stays

Take two machines. In one run, both clocks of the first leap ahead by a second. In the other, the second machine is suspended for a second. Every reading is the same in both.
In the second run the later time must be taken, or a cell that the first machine has hidden comes back on the other. So it is taken in the first run too. Only a third clock can decide.

Where a coordinator or a file node is on a third machine, its clock could do that. It has not been built: only servers are witnesses.

**Test.** `RunningTimeTest.smallLeapsOfOneOfTwoMachinesDoNotAddUp` is expected to fail.

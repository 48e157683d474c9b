# Brief suspensions of most machines at once add up

Id: C91. Status: fixed.

Found by: a tester of the cluster's time, by reading, beside [a fix that was undone](third-machine-did-not-outvote-a-fast-clock.md). It was then repeated in virtual time.

## What a user saw

Servers are on three machines or more. Most of those are suspended together, again and again, for under 2 s each time, as the virtual machines of one host may be. The cluster's time loses each suspension.
After eight of one second, timestamps are 8 s behind, and cells expire that much late. Nothing expires early. By reading, timestamps are mended once the wall clocks have been ahead for a minute. Spread the machines over hosts.

## Why it stayed at first

In one run, two machines of three stand still for a second. In another, the third leaps ahead by a second. The monotonic clocks read the same in both, and so do the wall clocks until somebody sets them.
To take the later time is right in the first run, and expires cells early in the second. Refloat did so until [that was found to lose data](small-leaps-add-up.md). It now follows the majority, since late is better than lost.
To let the wall clocks decide afterwards would let wrong ones expire cells, which [the design](../decisions/cluster-time.md) rules out.

## The cure

With [anchored clocks](../decisions/anchored-clocks.md) any two machines that run on outvote the rest, and one does if its calls went unanswered (`RunningTimeTest.norDoThoseOfTwoOfThreeMachinesWithAServer`).
What was left took all machines but one, file nodes included, and suspensions of under about 0.6 s, or under half a second apart. With only two machines that was [a new trade](../decisions/anchored-clocks.md#what-is-left), for the cure of C45.

The time now steps [as soon as the woken wall clocks show what the last machine has carried](../decisions/carried-time.md), so timestamps stay within half a second.
Expiry is late by those steps, as the promises say of every step: no wall clock may age a cell, and the monotonic clocks alone read as they do after leaps.

**Test.** `AnchoredClocksTest.norDoBrieferOnesIfOnlyOneRunsOn`, which failed until then.

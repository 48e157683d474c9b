# Servers that were suspended together bring an expired cell back

Id: C95. Status: fixed.

Found by: the wide simulation, in a run of fresh seeds (`./refloat drill simulation --only wide --seed 4100637 --seeds 1`, at `c4aa0017`).

## What a user saw

Two or more machines with a server are suspended at the same time, as the virtual machines of one host may be. Afterwards some servers' time can be up to 2 s behind that of the others.
If a shard then passes to one of those, by a move, a merge or a recovery, a cell that reads had already found expired is shown again, until that server's time reaches the cell's end too.
It takes a family with a limit on age. By reading, what such a server stamps is also up to 2 s too old, which is within the 5 s that the promises allow. Spread the machines over hosts.

## Cause

Before it hides a cell, a server [asks two witnesses](../decisions/cluster-time.md#monotonic-clocks-that-stop-or-leap) for the time. It takes a lead of under 2 s only if both show it, since one alone may be a fast clock, and it goes back if both are behind.
That is right while [one machine's clock fails at a time](../decisions/cluster-time.md#what-is-assumed). Here three of six servers had stood still together for about 2 s.

| time | what happened |
|---|---|
| 8.4 s | Servers 1 and 3 have woken, 1.95 s and 2.28 s behind. They are the witnesses of server 2, whose time is right, and outvote it |
| 9.3 s | Server 3 has caught up. But its witnesses are 1 and 2, which outvote it in turn |
| 10.2 s | Servers 1 and 3 have settled 0.89 s behind. Each has one witness that is right and one that agrees with it, so neither moves. Nor do they follow the coordinator, which may be a fast clock |
| 10.35 s | A cell is written that expires at once. Server 6 hides it from three scans, by the true time, which servers 4 and 2 confirm |
| 10.75 s | A merge has brought the row to server 3. Its time is 9.86 s, which server 1 confirms, and it shows the cell |

The two clocks that leapt in that run gave neither answer its time.

The fault is older than [the coordinator's own questions to witnesses](fast-coordinator-outran-the-heartbeats.md) (C60). The seed passes without those, and at `d03a67b4`, but any change in the calls that are made gives a seed another schedule.
The two tests below fail in the same way in both cases.

## The attempt

A server whose first two witnesses did not both agree with it asked all six, and went by the two in the middle. Servers in one rack were given six witnesses instead of two.
The seed, the first test and the tests of `RunningTimeTest` that passed before all passed. The second test still failed: a server whose two witnesses were suspended with it sees no disagreement.
By reading, it also fails when the other witnesses are cut off, and when half of the servers stood still.

It was undone. It leaves the bug open, and it changes the vote that keeps a fast clock from expiring cells early, where [the last such change](third-machine-did-not-outvote-a-fast-clock.md) made a new bug.

## Why no vote helps

No vote on the time can cure it. A server that stood still with those that it can reach reads the same clocks as one that is right while the others leapt.
To take the later time is right in the first case, and [loses cells](small-leaps-add-up.md) in the second. [C91](brief-suspensions-of-most-machines-add-up.md) has the same root.

## Fix

The cure goes round the vote. A read that hides a cell first logs a [horizon](../decisions/horizons.md), which every later owner inherits. The servers may still agree on a time that is behind, but that only makes other cells late.

**Tests.** `RunningTimeTest.norDoesOneThatWasSuspendedWithOneOfItsWitnesses` and `norDoesOneThatWasSuspendedWithBothOfItsWitnesses` failed before.

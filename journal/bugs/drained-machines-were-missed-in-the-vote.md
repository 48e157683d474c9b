# Machines that had been drained and switched off still counted in the vote on the time

Id: C64. Status: fixed.

Found by: a tester of the operator's tools, with real processes.

## How it showed

A cluster moved from three machines to three others: the old servers were drained, the old file nodes retired, and those machines switched off. After the next stop and start of everything, timestamps stayed behind by the length of the outage.
An acknowledged put was hidden behind an older one that a client had stamped. Every clock was right.

## Cause

The time steps only on the word of most of the machines that were recorded. That number was six, and fell only after a day. Three of six are no majority.

## Fix

Exactly half of the recorded machines are enough, if they are two or more, all agree, and as many others are drained and silent (`ClusterClock.isEnough`). Fewer than half never are.

**Tests.** `RunningTimeTest.machinesThatWereDrainedAndSwitchedOffAreNotMissedAfterAnOutage`. `drainsDoNotLetOneClockDecideNorTwoOfFiveOnceTheServersAreBack` and the test after it guard the other side.

**A failed attempt.** At first each drained machine lowered the recorded number. That [let two wrong clocks of five decide](drained-machines-outvoted-the-rest.md) (C80), and was undone.

## What it cost

If half of the machines are drained and off, and all the others have the same wrong time, the cluster takes that time. No format has changed.

**Limits.** Machines with no server, and those that were not drained, still count for a day. So do all the old ones after a move to fewer machines, or to a single one. [Timestamps can then be behind](timestamps-without-right-clocks.md) (C5), which `--trust-clocks` mends.

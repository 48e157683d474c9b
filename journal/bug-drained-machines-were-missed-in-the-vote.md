# Machines that had been drained and switched off still counted in the vote on the time

Id: C64. Status: fixed.

Found by: a tester of the operator's tools, with real processes.

## How it showed

A cluster moved from three machines to three others: the old servers were drained, the old file nodes retired, and those machines switched off. After the next stop and start of everything, timestamps stayed behind by the length of the outage.
An acknowledged put was hidden behind an older one that a client had stamped. Every clock was right.

## Cause

The time steps only on the word of most of the machines that were recorded. That number was six, and fell only after a day. Three of six are no majority.

## Fix

When the last server of a machine is drained, the recorded number falls by one (`ClusterClock.drained`). The machine still votes while it runs, and counts again when a server there is restarted or undrained.
Drains never take the number below three, or one wrong clock could come to decide.

**Tests.** `RunningTimeTest.machinesThatWereDrainedAndSwitchedOffAreNotMissedAfterAnOutage`. `drainsDoNotLetOneClockDecideNorTwoOfFiveOnceTheServersAreBack` guards the other side.

## What it cost

While machines are drained, fewer clocks make a majority. If other machines are off while servers are drained and restarted, the number can fall to those that are up sooner than after a day. No format has changed.

**Limits.** Machines with no server, those that were not drained, and the old one of a cluster that moves to a single machine still count for a day. [Timestamps can then be behind](bug-timestamps-without-right-clocks.md) (C5), which `--trust-clocks` mends.

# A server's first two witnesses could share a machine

Id: C52. Status: fixed.

Found by: the developer, by reading. It was not seen in a run.

## Cause

A server asks its first two [witnesses](../decisions/cluster-time.md#monotonic-clocks-that-stop-or-leap) for the time, and takes a small lead if both show it. With fewer than three racks, and several servers on a host, both could be on one machine though there was another.
That machine's clock, if it ran fast, would then be followed, and cells would expire early.

## Fix

Each machine is named once before any is named twice (`WitnessChoice`). It costs nothing.

**Test.** `WitnessChoiceTest`.

**Limit.** Where only one other machine answers, its lead is still taken. That is [C45](fast-clock-among-two-machines.md).

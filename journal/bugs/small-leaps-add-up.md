# Small leaps of the coordinator's monotonic clock add up, and expire cells early

Id: C22. Status: fixed.

Found by: the developer, by reading. It is what is left of [C13](stopped-clocks-expire-cells-early.md).

## How it showed

If the monotonic clock of the active coordinator's machine leaps by under 2 s, cells with a limit on age expire early by that much. Such leaps add up, so a clock that runs fast shortens every cell's life in proportion.
It takes a faulty hypervisor or processor. `refloat_clock_skew_seconds` then falls on every other machine at once.

## Cause

A process [leaves out a gap of over 2 s](../decisions/cluster-time.md#monotonic-clocks-that-stop-or-leap) between two looks at its clock. A shorter one cannot be told from a busy moment. On a server it does no harm, for witnesses outvote it and the coordinator sets it back.
But servers follow the coordinator, as they must for the time to be slewed. By reading, a server's small leaps count too while no coordinator runs, once they come to 2 s, and in a coordinator's first minute.

## Fix

The third of [the invariants](../decisions/cluster-time.md#four-invariants). A server follows the coordinator no faster than sound clocks drift, and leaves a larger difference to two witnesses. They also set it back if its own clock is the fast one.
It tells the coordinator when it has refused an answer as ahead, which no wait in a queue can feign. The coordinator goes back when most machines have.

## Tests

`RunningTimeTest.smallLeapsOfTheActiveCoordinatorDoNotAddUp`, which was marked as a known bug. `StoppedClocksRun` makes any one machine's clock up to twice as fast, with coordinators and without.

**Limits.** It takes servers on three machines. [With fewer](fast-clock-among-two-machines.md), a fast clock is still believed (C45). So is one that gains less than one part in 600, and one that runs [at over ten times its rate](very-fast-clock-is-believed.md) (C48). [Leaps in quick succession](quick-small-leaps-add-up.md) (C46) needed a fix of their own.
A leap of under 2 s may count once if a cold start follows within a second, or while a table's limit on age has lately been raised.

# Small leaps of the coordinator's monotonic clock add up, and expire cells early

Id: C22. Status: open.

Found by: the developer, by reading. It is what is left of [C13](bug-stopped-clocks-expire-cells-early.md).

## What a user sees

If the monotonic clock of the active coordinator's machine leaps by under 2 s, cells with a limit on age expire early by that much. Such leaps add up, so a clock that runs fast shortens every cell's life in proportion.
It takes a faulty hypervisor or processor. `refloat_clock_skew_seconds` then falls on every other machine at once. Stop that coordinator, so that a standby takes over.

## Cause

A process [leaves out a gap of over 2 s](cluster-time.md#monotonic-clocks-that-stop-or-leap) between two looks at its clock. A shorter one cannot be told from a busy moment. On a server it does no harm, for witnesses outvote it and the coordinator sets it back.
But servers follow the coordinator, as they must for the time to be slewed. By reading, a server's small leaps count too while no coordinator runs, once they come to 2 s, and in a coordinator's first minute.

`RunningTimeTest.smallLeapsOfTheActiveCoordinatorDoNotAddUp` shows it, and is expected to fail.

## The cure that is left to try

A server would follow the coordinator forwards no faster than slewing needs, unless a witness bears the rest out. The coordinator would have to go back when most servers stay behind it, and must not have recorded its time by then.
It cannot tell that from their reports, which also look behind when they have waited in a queue.

# A coordinator that alone was slow was not replaced

Id: K24. Status: fixed.

Found by: the developers, in [the failover table](../decisions/drill-failover.md#what-is-still-slow); measured by the independent hunt at `0c425d1a`, with real processes.

**How it showed.** The hunt stopped the active coordinator's process again and again, for 2.5 s each time, and then silenced a server. The coordinator stayed active beside a healthy standby, and the server's shards were away for 41 s.

**Cause.** A standby took over only after a silence, and each silence that the active coordinator survived made it more patient, up to 4.5 s. That is meant for an overloaded machine, where the standby would do no better.
But the standby never asked whether it would. Meanwhile the slow coordinator counted at most 200 ms of each pause against the silent server, and each step of the recovery waited for a pause to end.

**Fix.** Every coordinator measures for what share of the last three seconds or so its process did not run, by how late a timer fires (`PauseMonitor`). The active one gives that figure in the answer that its standbys ask for every second.
A standby takes over if the figure is above half and its own is below a tenth. The gap keeps coordinators that share one starved machine from deposing each other.

We did not let the slow one resign. With no standby, or only slow ones, that would add a slow takeover to a slow recovery.

**Tests.** In `SlowCoordinatorTest`, `aCoordinatorThatAloneIsSlowIsReplacedAndHoldsUpNoRecovery` failed before for all four lengths of pause, from 0.3 to 2.5 s. The shards are now back within 15 s of the fault.
`itStaysIfNoStandbyWouldDoBetter` shows the other side.

**Cost.** `LocateReply` has a new field, `starved_percent`, which an older standby ignores. A coordinator that spends over half of several seconds in the garbage collector is now replaced too.
A coordinator with no healthy standby is as slow as it was. So is one whose timers are punctual while its work creeps.

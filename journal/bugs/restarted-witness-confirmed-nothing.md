# With no coordinator, a restart of the other server stopped tables with a limit on age

Id: S12. Status: fixed.

Found by: a tester of the cluster's time, with real processes. The [witnesses](../decisions/cluster-time.md#monotonic-clocks-that-stop-or-leap) had brought it in.

Of two servers, one restarted while no coordinator ran. The other refused every request to a table with a limit on age from then on, though it was healthy.

**Cause.** Only a witness that has the cluster's time counted, and a new process gets that from a coordinator.

**Fix.** Another machine's wall clock confirms the time if it agrees within 250 ms. It may be that of a restarted witness or, once all witnesses are silent, that of a file node. It never sets the time: it only says that this machine did not stand still, or that a gap was a pause.
To mislead, it would have to be wrong by just as much as the server is.

**Tests.** `RunningTimeTest.withNoCoordinator…` (two) failed without the fix. `noWallClockConfirmsTheTimeOfAServerThatWasSuspended` guards the other side.

**Cost.** A server in that state pings every file node for each round. A suspension of under 250 ms goes unseen then. [Some cases are still refused](last-server-refuses-tables-with-an-age.md).

**Weighed and not built.** Letting the new process copy the time from the one that asks. It would confirm whatever it was told, even by a server that had just been suspended.

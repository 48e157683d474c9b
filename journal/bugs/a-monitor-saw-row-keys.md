# A monitor saw row keys

Id: GU9, N45 (its row keys). Status: fixed.

Found by: an independent test of roles and limits at `67bf8071`.

**How it showed.** A role that may read no rows saw the prefix of each range delete among the operations and snapshots, also in the console. The manual admitted the same for splits, merges and moves.

**Cause.** Descriptions are stored as text with their keys in them, and every role got the same reply.

**Fix.** `KeyRedaction` hides all bytes and all quoted text in every reply of a coordinator to a monitor. The console does the same as it reads, with a cache of its own for monitors, so that a search cannot guess a key either.
A second description without keys was not built: it would miss stored outcomes, reasons, and the next field that somebody adds.

**Tests.** `LowRolesTest.aMonitorIsShownNoRowKey` and `SecureClusterTest.theConsoleShowsAMonitorNoKeyOfAnOperationAndFindsNoneByIt` were seen to fail.

**Cost.** A monitor also loses quoted names in reasons, and any text between two quotations.

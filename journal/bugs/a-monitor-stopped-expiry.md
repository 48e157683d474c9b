# A monitor stopped expiry through a gateway

Id: GU3. Status: open, fixed in part.

Found by: an independent test of roles and limits at `67bf8071`.

**How it showed.** On one machine, a cell with a limit of 5 s was still read after a minute, while a monitor listed tables with a clock that hardly moved.

**Cause.** A lone node ages cells at the rate of its slowest client. The gateway showed it every caller's clock under its own certificate, and a reader could show its own directly.

**Fix.** A gateway passes on only the clocks of callers who may read rows, as the nodes demand of their own callers. A node heeds a reader only while it stays connected.

**A failed attempt.** At first only writers were heeded. A lone machine with a fast clock and none but readers then expired cells early, which the guarantees rule out.

**Tests.** In `LowRolesTest`, `aMonitorsStoppedClockKeepsNoCellAliveNorDoesAReadersPassingWord` was seen to fail with no check of the role, and `aConnectedReaderKeepsAFastClockFromExpiringACellEarly` under the first attempt.

**Cost.** A monitor's clock no longer keeps a lone machine's fast one from expiring cells early.

**What is left.** A connected reader can slow expiry on a lone machine. A sound reader beside a fast node sends the same messages, at the same times by that node's clock, as a false reader beside a sound one. Expiry is early in the first case or late in the second, and only late loses nothing. `aConnectedReaderWithASlowClockKeepsNoCellAlive` sends those same messages, and is marked as a known bug.

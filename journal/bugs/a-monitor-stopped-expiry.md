# A monitor stopped expiry through a gateway

Id: GU3. Status: fixed.

Found by: an independent test of roles and limits at `67bf8071`.

**How it showed.** On one machine, a cell with a limit of 5 s was still read after a minute, while a monitor listed tables with a clock that hardly moved.

**Cause.** A lone node ages cells at the rate of its slowest client. The gateway showed it every caller's clock under its own certificate, and a reader could show its own directly.

**Fix.** Nodes and gateways heed only the clocks of callers who may write, since those could keep a cell alive anyway. A reader's `Compare` is held and answered as before. To deny it would have had released clients call again after each reply, and raise the alert for denials.

**Test.** `LowRolesTest.theStoppedClocksOfThoseWhoMayNotWriteKeepNoCellAlive` was seen to fail with the check of the role taken out.

**Cost.** Under TLS, a lone machine with a fast clock and none but `read-only` clients now expires cells early, [as one with no client does](very-fast-clock-is-believed.md). A node cannot tell a sound reader beside its own fast clock from a false reader beside a sound one, so one of the two had to give way.

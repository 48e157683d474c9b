# With no coordinator and no catalog, tables with a limit on age were refused

Id: SR4, N30. Status: fixed.

Found by: an independent test of slow and failing parts at `67bf8071`.

**How it showed.** The active coordinator and two members of the catalog died. A table with a limit of 30 days refused every request, while a plain one served.

**Cause.** Expiry stood still when the time could not be recorded, [so that a cold start would bring no cell back](unrecorded-time-brings-cells-back.md). Servers then [refused, so as to show no expired cell](expired-cells-shown-while-time-is-unrecorded.md).

**Fix.** Both are deleted. [Horizons](../decisions/horizons.md) came later, and keep such a cell hidden by an edit in the server's own log. To put marks into that log, or to refuse only some reads, would have kept a mechanism that guards nothing.

**Tests.** `RunningTimeTest.whileTheTimeCannotBeRecordedNoExpiredCellIsShownAndAllTablesAreServed` and the two before it were seen to fail.

**Cost.** None. If everything then loses power, the unrecorded time counts as part of that outage, as it did before. [Cluster version 10 cures that](unrecorded-time-was-forgotten.md).

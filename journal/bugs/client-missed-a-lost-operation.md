# A client did not report an operation that was lost

Id: CL6, CL17. Status: fixed.

Found by: an independent test of the client at `67bf8071`.

**How it showed.** A client truncated a table, and then [all disks went back in time](two-old-disks-look-like-a-shorter-log.md#a-client-that-survives). No loss was listed, and that client read the deleted row. It had either used no rows before (CL17), or run over 1,024 operations (CL6).

**Cause.** `Receipts` asked for a confirmation only when a search had found a higher generation. A client with no call open finds the new coordinator at the old address, with no search. And all receipts went in one call, which passed the limit of 16 KB.

**Fix.** The first map, and any map of another generation than the last, is held until the operations are confirmed. Receipts go 256 to a call, which coordinators of version 8 take too.
We chose to hold the map and not the servers' answers, so that a client which has a map never needs a coordinator to read.

**Tests.** `StoreOnOldDisksTest.aClientThatHasUsedNoRowsReportsALostOperation` and `AdminTest.aLossAmongManyReceiptsIsReportedToACoordinatorThatTakesOnlySmallQuestions` were seen to fail. A first test of CL6, on the whole simulated store, never failed, and was dropped.

**Cost.** A client that has run operations waits for one more call to the coordinator before its first map, and after each takeover.
